# Journal

One page for each key design decision: the problem, the options with their numbers, the choice, and what failed. [bugs](bugs) has one page for each bug.

| area | page | the question |
|---|---|---|
| frames | [first-version](first-version.md) | What are later gains measured against? |
| | [figures-of-0.2.0](figures-of-0.2.0.md) | What did that release measure? |
| | [figures-before-0.3.0](figures-before-0.3.0.md) | What did the builds on the way to the next measure? |
| | [figures-before-0.6.0](figures-before-0.6.0.md) | What did the builds before this release measure? |
| | [figures-of-0.6.0](figures-of-0.6.0.md) | What does 0.6.0 gain on 0.5.0, and where does a first picture's time go? |
| | [separate-machines-before-0.3.0](separate-machines-before-0.3.0.md) | And on 100 and 600 machines? |
| | [layout](layout.md) | Blocks alone, cubes, or coarse regions? |
| | [score](score.md) | Which blocks matter, going by 192 bytes of each? |
| | [scheduler](scheduler.md) | How few rules will do, and what does each gain? |
| | [fewer-rays](fewer-rays.md) | How many rays does a pass need, and what do fewer gain? |
| | [one-deadline](one-deadline.md) | What replaces the trial and the drafts, and what ends the cliff? |
| | [crowds](crowds.md) | Where do the worst frames of ten times the users lose their quality? |
| | [shared-frames](shared-frames.md) | How do equal requests share a frame, with true events for each? |
| | [true-timeouts](true-timeouts.md) | When may a frame say that its time ran out? |
| | [stability](stability.md) | Why did it collapse on real processes, and what made it steady? |
| | [admission](admission.md) | When is a frame refused, and what limit is suggested? |
| | [heavy-sketches](heavy-sketches.md) | Why did a lone user's surfaces have holes? |
| | [borrowing](borrowing.md) | How does the whole fleet get behind a close view? |
| | [delivery](delivery.md) | How much time does a PNG need on its way out? |
| | [closed-surfaces](closed-surfaces.md) | How does a surface stay closed between tiers? |
| | [gateway-under-pressure](gateway-under-pressure.md) | How does a gateway keep its deadlines when it is pressed? |
| | [blending](blending.md) | Does blending on other nodes pay? |
| | [pricing](pricing.md) | Which frames get the fleet's time? Plan once, or in waves? |
| | [floors](floors.md) | Does every frame need a coarse pass first? |
| | [previews](previews.md) | How does a first picture come at once, without costing detail? |
| | [overload](overload.md) | What collapses under five times the load, or on a narrow link? |
| | [narrow-links](narrow-links.md) | What is a byte worth, and how is a choked link noticed? |
| | [stragglers](stragglers.md) | Who notices a slow holder, and what is sent again? |
| | [unwanted-work](unwanted-work.md) | What ends the work for a view that nobody waits for? |
| speed | [ray-caster](ray-caster.md) | How are rays cast? |
| | [rounding](rounding.md) | When is single precision not enough? |
| | [fewer-bits](fewer-bits.md) | How few bits of a voxel does a view need, and how are they stored? |
| | [cold-bricks](cold-bricks.md) | How near can a cold block come to its roofline? |
| | [cache-of-parts](cache-of-parts.md) | How does a close view get more than three holders? |
| | [other-fields](other-fields.md) | What holds back thin shells, narrow ranges and turbulence? |
| | [drawing-any-box](drawing-any-box.md) | How are parts and refined leaves ranked and drawn? |
| | [frames-of-a-mesh](frames-of-a-mesh.md) | What kept frames of 100,000 leaves coarse, and which goals for meshes are met? |
| | [sketches-in-a-crowd](sketches-in-a-crowd.md) | What do a crowd's holders spend their time on? |
| | [feedback-in-a-crowd](feedback-in-a-crowd.md) | What do second tries and narrow links cost a busy cluster? |
| | [bad-days](bad-days.md) | What do restarts and repair cost frames? |
| | [starting-a-gateway](starting-a-gateway.md) | How does a gateway start among 3,000 holders? |
| | [error-budget](error-budget.md) | How is the margin of one level shared? |
| | [beams](beams.md) | How much can neighbouring rays share? |
| | [partial-images](partial-images.md) | How are they packed, and how precisely? |
| | [holder-costs](holder-costs.md) | Where did the rest of a holder's time go? |
| | [cold-disks](cold-disks.md) | How are 64 MB bricks read in time? |
| | [reading-ahead](reading-ahead.md) | How does playback keep cold disks busy? |
| | [tiles](tiles.md) | How few bytes does a cold view need? |
| | [fresh-memory](fresh-memory.md) | Where does a large brick get decoded? |
| | [large-bricks](large-bricks.md) | What do blocks of 64 MB cost, and what did the planner get wrong about them? |
| | [views-from-inside](views-from-inside.md) | Why were views from inside large blocks overpriced? |
| | [figures-of-the-parts](figures-of-the-parts.md) | What did each part measure when it was built? |
| | [network](network.md) | How do nodes talk? |
| | [measuring](measuring.md) | How does a holder learn its speed, cores and link? |
| | [gateway-cores](gateway-cores.md) | How many frames can one gateway carry? |
| | [loop-steps](loop-steps.md) | What held up a gateway's loop at full size? |
| | [idle-clusters](idle-clusters.md) | Why was an idle cluster slower at full detail than 0.2.0? |
| | [where-the-time-goes](where-the-time-goes.md) | What does a frame wait for at full size, and how far is it from the limit? |
| | [true-size-with-bits-and-parts](true-size-with-bits-and-parts.md) | What does 0.6.0 give at full size, and why were frames late? |
| | [simulator-at-full-size](simulator-at-full-size.md) | How close does the simulator come to real machines? |
| loaned machines | [part-time-holders](part-time-holders.md) | What happens when a third of the holders leave every night? |
| | [dialling-out](dialling-out.md) | Who dials whom, and how do two holders behind firewalls meet? |
| | [owners](owners.md) | How does a holder give way to its machine's owner? |
| | [copying](copying.md) | How do repair, drains and filling keep the links busy, and yield? |
| | [portable-build](portable-build.md) | How does one file run on any Linux? |
| storage | [store](store.md) | How does a holder keep its blocks? |
| | [placement](placement.md) | Which holders get which blocks? |
| | [index-of-boxes](index-of-boxes.md) | How do blocks, parts, regions and leaves share one index? |
| | [storing-trees](storing-trees.md) | How is a refined timestep made as durable as its blocks? |
| | [regions](regions.md) | Which get the coarse copies, and who builds them? |
| | [catalog](catalog.md) | What goes in etcd, and how does repair avoid races? |
| | [evidence](evidence.md) | What may destroy a copy, and who checks the catalog? |
| | [large-catalogs](large-catalogs.md) | How do twenty fields fit into the catalog and the gateways? |
| | [etcd-versions](etcd-versions.md) | Which etcd may take over a catalog, and what did 3.6 break? |
| | [recovery](recovery.md) | How is a lost catalog rebuilt? |
| | [recovering](recovering.md) | What is enough to trust a catalog after a cold start? |
| | [generations](generations.md) | What proves, after a loss, what was saved and what was deleted? |
| | [sealing](sealing.md) | How does a recovery do without weighing evidence? |
| | [scripted-cases](scripted-cases.md) | Has any scripted fault come back? |
| | [breaking-the-seal](breaking-the-seal.md) | What did an hour of restores and power cuts find? |
| | [hidden-deletions](hidden-deletions.md) | What may a recovered deletion do? |
| | [naming-changes](naming-changes.md) | How does a change name the thing that it changes? |
| | [two-witnesses](two-witnesses.md) | What is one holder's word worth? |
| | [exact-margins](exact-margins.md) | How exactly must margins agree? |
| | [copying-datasets](copying-datasets.md) | How is a sealed dataset copied? |
| | [unknown-is-not-no](unknown-is-not-no.md) | What may a gateway say without the catalog? |
| | [waits](waits.md) | What ends each wait? |
| | [hostile-parts](hostile-parts.md) | What can a hostile holder, hypervisor or page still do? |
| | [final-drains](final-drains.md) | How does a drain outlast a restore? |
| | [late-mounts](late-mounts.md) | How does a holder know that a mount hides its blocks? |
| | [receipts](receipts.md) | How does a holder know that its copy was saved? |
| | [catalog-members](catalog-members.md) | What happens to a member with an old disk? |
| | [deployment](deployment.md) | How do 600 machines get their keys and settings? |
| | [recalls](recalls.md) | How does a deletion reach a gateway that is cut off? |
| | [sessions](sessions.md) | Which gateways must a revocation wait for? |
| | [secrets-without-dates](secrets-without-dates.md) | Which of two admin tokens is the newer, and must anyone know? |
| users | [ingest](ingest.md) | How do volumes get in? |
| | [passing-blocks-on](passing-blocks-on.md) | How does each byte leave the source only once? |
| | [loading](loading.md) | What kept loading from the links' speed? |
| | [sharing-a-gateway](sharing-a-gateway.md) | What may one user take of a gateway? |
| | [exact-expressions](exact-expressions.md) | How do logarithms agree with NumPy, and when is float32 too narrow? |
| | [numbers](numbers.md) | How do values, slices and figures get out? |
| | [reductions](reductions.md) | How does a sum get the same bits from whichever holders answer? |
| | [oblique-projections](oblique-projections.md) | What is a pixel of a projection along any direction? |
| | [fields](fields.md) | Are fields channels of one block, or datasets that follow a lead? |
| | [figures](figures.md) | How are cuts, surfaces and a second field drawn? |
| | [presets-and-keyframes](presets-and-keyframes.md) | Who reads ParaView's presets, and how are requests interpolated? |
| | [assembled-volumes](assembled-volumes.md) | How are ranks' files joined, and spherical grids resampled? |
| | [importers](importers.md) | How does one file give one result by every route? |
| | [one-reader](one-reader.md) | Where are files' conventions interpreted, and at what cost? |
| | [units-and-joining](units-and-joining.md) | What is the one rule for units, for pieces, and for unfinished files? |
| | [refusing-what-is-ambiguous](refusing-what-is-ambiguous.md) | Which axes, coordinates and unwritten parts are not guessed? |
| | [yt-cells](yt-cells.md) | Why does `from_yt` take no covering grid? |
| | [structure-not-values](structure-not-values.md) | What tells a loader that a file is unfinished? |
| | [yt-defaults](yt-defaults.md) | What does `from_yt` do when it is told nothing? |
| | [loading-meshes](loading-meshes.md) | How does a mesh become leaves? |
| | [facts-of-a-mesh](facts-of-a-mesh.md) | Where do a mesh's units, boundaries, gamma and geometry come from? |
| | [proof-of-a-load](proof-of-a-load.md) | How are a load's voxels held to the file's own cells or particles? |
| | [whole-outputs](whole-outputs.md) | When is an output finished, and who loads it? |
| | [numbers-from-leaves](numbers-from-leaves.md) | How are refined datasets read, summed and derived? |
| | [seeing-a-refined-mesh](seeing-a-refined-mesh.md) | How are bits, parts and meshes checked and shown? |
| | [small-spherical-cells](small-spherical-cells.md) | How does a star keep its core? |
| | [periodic-axes](periodic-axes.md) | How do spheres reach across a periodic face? |
| | [faint-bins](faint-bins.md) | What becomes of bins below float32's range? |
| | [viewer-results-and-digits](viewer-results-and-digits.md) | What is a number on the page of, and how many digits does it need? |
| | [viewer-verdict](viewer-verdict.md) | Who says that a picture is current? |
| | [viewer-undo](viewer-undo.md) | How do edits survive other edits, and how are they undone? |
| | [first-picture](first-picture.md) | What does a dataset's name alone show? |
| | [clients](clients.md) | How do clients fail over? |
| | [failing-over](failing-over.md) | And at peak traffic? |
| | [idle-views](idle-views.md) | How does a view that is left alone improve? |
| | [slow-clients](slow-clients.md) | Where does a stale frame wait? |
| | [viewer-from-anywhere](viewer-from-anywhere.md) | How does the viewer cope with proxies and slow links, and draw slices? |
| | [short-manual](short-manual.md) | What left the manual, and where did it go? |
| proof | [checking](checking.md) | How are pictures checked at true size? |
| | [audit](audit.md) | Which promises were found broken? |
| | [promise-check](promise-check.md) | Do the promises hold with default settings, under faults and load? |
| | [upgrading-to-0.4.0](upgrading-to-0.4.0.md) | Does a cluster of 0.3.0 keep everything? |
| | [upgrading-to-0.6.0](upgrading-to-0.6.0.md) | Does a cluster of 0.5.0 keep everything, with nodes killed during the conversion? |
| | [steady-tests](steady-tests.md) | What could make a sound build fail its tests? |
| | [ci](ci.md) | Where did CI's half hour go? |
| | [real-machines](real-machines.md) | What did real networks and power cuts teach? |
| | [hundred-holders](hundred-holders.md) | Do fewer rays hold on 100 machines with cold disks? |
| | [six-hundred-holders](six-hundred-holders.md) | Is the target met at true size, on 600 machines? |
