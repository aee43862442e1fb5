# Where the facts of a mesh come from

## The problem

yt opens any output that it recognises, and has a default for whatever the file lacks: 1 cm, 1 g and 1 s, a gamma of 5/3, periodic faces, a Cartesian grid. Nothing in a dataset tells a default from a fact.
The loader had lists of the codes for which a default was known to be wrong. Each tester who tried another code found another wrong answer: a ball of PLUTO became a square, and Nyx's times were 39 decades off.

## The choice

The lists are turned round. `yt_frontends.py` says what each frontend's files do state, from the source of yt 4.1.4 and 4.4.2, and a frontend that it lacks states nothing. A test fails if yt ships one that the table does not know.
Where a file has the fact and yt misreads it, `yt_corrections.py` sets it between yt's reading of the header and its making of units, coordinates and grids. So derived fields are right too, and not only the cells' places.

| question | chosen | not chosen |
|---|---|---|
| How is a correction applied? | The loader chooses the class as `yt.load` does, and hooks two methods of that one object. A dataset that the user has opened is opened again, with their options and fields, only if it needs a correction. | Changing the dataset afterwards is too late for units and coordinates. A subclass registers itself with yt, and changes the user's own `yt.load`. |
| How are the user's scales set? | All of yt's units are multiplied by the same ratios. | `units_override` is refused by Gadget and Tipsy, and leaves a plotfile's unit of velocity as it was. |
| Does `--length-units pc` label code units? | It is refused, and names `--code-units`. | Labelling would silently change what the same command did before, which was to convert from cm. |
| Which fields need gamma or mu? | yt's field detector runs on a dataset that notes which attributes are read. | A list of names misses users' own fields, and `pressure` needs gamma only if it is not stored. |
| Which fields need the scales? | Those whose functions refer to one of yt's physical constants. | Running the detector with two sets of scales would be exact, but it draws random numbers and makes its own cell sizes. |
| What if the boundaries are unknown? | A warning, open faces, and a refusal of the fields whose values would depend on them. | Refusing the load would stop every plain load of Athena++, for a fact that pictures and sums over the box never use. A third state in the catalog, with which a sphere across a face is refused, needs a new format. |
| What of a Gadget snapshot without units? | Named by its path, it keeps code units. Opened by the user, it keeps the usual units that `yt.load` gave it, with a warning. That is still a presumption, and a known issue. | Code units for both was built first. But particles load only through `from_yt`, and programs that open a snapshot and compare the integral with grams then broke, a tester's check of smoothed masses among them. |
| What is a count? | A field without units that has the name of an amount, or only whole numbers. The loader asks. | Asking for every field without units would stop all mass fractions, and every field that yt does not know. |

## What went wrong

- unyt finds the system "code" by a hash of the registry, which changes whenever a prefixed unit is first used. MPI-AMRVAC and Gadget then raised `KeyError`. The case for MPI-AMRVAC accepted that as a refusal, so only its message showed it. The system is now made when it is needed.
- Giving Nyx's density its units made it 7e-41 g/cm³ for each Msun/Mpc³, below float32. So Nyx keeps its own units.
- Particles' offsets were at first refused in periodic boxes. That broke a load that had been right, so they are wrapped.

## What it costs

A plotfile of an AMReX code that yt does not know, and files of PLUTO and Chombo, were labelled cgs and now have code units. The numbers are the same, and `--code-units cm,g,s` gives the former labels.
