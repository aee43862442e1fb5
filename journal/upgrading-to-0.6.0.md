# Checking the upgrade to 0.6.0

This release rewrites every pack on every holder. `test_upgrade.py` opens small archives of old disks, with no old node running, no load and no fault.
So it cannot show that [the upgrade steps](../docs/upgrading.md) work, or that a crash in the conversion loses nothing. A model that had not written the code followed the steps, with a script that was not kept.

## A running cluster of 0.5.0

`1649f911` and its Python client filled eight or nine holders, behind two gateways and five catalog members. Each seed drew other shapes and values, about 600 MB of voxels in 13 datasets:

- blocks of 16³ to 256³, with up to three timesteps, and shapes such as 525×284×267, a sheet one voxel thick, and 2×1×3
- signed noise, smooth fields, whole numbers, NaN gaps, and random bits, which include subnormals and NaNs with payloads
- two derived datasets, one that was half uploaded, and one whose name had been deleted and used again

Two further datasets had been deleted, one of them while a holder was down, and a token had been revoked. Before the upgrade, every block was read whole, and as a box at each of the four levels. The uploaded ones were also compared with their arrays.

During the upgrade, 0.5.0's client appended timesteps. Other clients read blocks, drew frames, finished the half upload, deleted one more dataset, and kept asking for what was deleted or revoked.
Nodes got SIGKILL or SIGSTOP at random until no old pack was left, and holders only while they had one. From the fourth run on, a kill waited up to 0.25 s for an `.unfinished` file, and 202 kills left one.

The runs are in the order in which they were made. Faults are given as kills / pauses.

| seed | way | blocks | old packs | holders | gateways | members | also | longest time without a good read |
|---|---|---|---|---|---|---|---|---|
| 1 | `dlvr down`, `dlvr up` | 1,819 | 5,978 | 1 / 0 | 1 / 0 | 0 / 1 | | 24 s |
| 3 | `dlvr down`, and each node started | 2,162 | 5,078 | 1 / 1 | 0 / 1 | 3 / 1 | All killed in their first start. One holder over its disk limit. | 12 s |
| 4 | `keys renew`, and `install` in a random order | 1,516 | 5,072 | 16 / 8 | 3 / 3 | 7 / 5 | One holder emptied | 5 s |
| 2 | The same, with the gateways first | 1,994 | 6,533 | 107 / 61 | 53 / 26 | 98 / 48 | | 44 s |
| 5 | The same, with the holders last | 2,610 | 2,606 | 75 / 46 | 21 / 12 | 44 / 18 | | 57 s |
| 6 | As seed 3 | 2,783 | 4,411 | 72 / 37 | 23 / 22 | 53 / 33 | All killed in their first start | 36 s |
| 7 | As seed 5 | 1,511 | 3,448 | 199 / 87 | 59 / 27 | 96 / 56 | One holder emptied. On ext4, where the others were in memory. | 134 s |

Seeds 1 to 6 went to `576a8541`, and seed 7 to `6d54a439`. A whole cluster had two or three cores, and the later runs had several faults a second, so the last column says little about a real site's outage.
The machines were loopback addresses, and a script stood in for systemd.

**Nothing was lost, and no answer was wrong.**

- Afterwards all the reads gave the same bytes as before, and so did the blocks that were saved meanwhile. They were then repeated with each pair of groups switched off, so that every copy had to answer.
- The 3,048 reads that succeeded during the upgrades were right too. The others got a 503 or no answer. Nothing that was deleted or revoked was served.
- `dlvr verify` passed 400 pixels of each of 380 frames: 77 that 0.5.0 had drawn, 170 from during the upgrades, and 133 from afterwards. Frames in full detail kept their `data`, and differed from 0.5.0's by at most 1 in 255.
- The holder over its limit served its old packs, and converted them once the limit was lifted. 0.5.0 refused a converted folder.

The first two runs prove little about crashes. The conversion was mostly over before the script had begun its faults, so it was made quicker.
Two other attempts ended before any comparison. In one, the script waited 90 s for a member of 0.5.0 to obey SIGTERM while it kept others paused or dead. It now kills such a member, as systemd would.
In the other, 0.5.0 refused as unfinished an array that ends in planes of zeros.

The real packages were tried once, in an emulated Debian 12 with systemd. `install` took a machine with all three roles from 0.5.0 to 0.6.0, and its one small dataset read back the same.

## What the steps lacked

| what happened | cure |
|---|---|
| A dataset that 0.5.0 had deleted while a holder was down came up as hidden, in six of the seven runs. This is by design, but was listed only among the changes to recovery. | It is now part of the check after the upgrade. |
| The page said to wait until each holder logs `all packs are converted`. One that starts with nothing to convert never does. | The page says so. |
| 0.5.0's `dlvr keys renew` takes the new package without a word, and writes its own older `install`. | The steps put the new program on the `PATH` first. |
| New settings were to be made before the upgrade, but 0.5.0 refuses a key that it does not know. | They are made with the installation. |

## Programs of 0.5.0

The examples of 0.5.0's `python.md`, `api.md` and `requests.md` ran on an upgraded cluster, and all worked. Python's ran under the old client, and the commands under both programs.
The commands' figure had 600 pixels in place of 2,000, and the JavaScript stream was written in Python. The old `dlvr synth` failed with `no application protocol`, as the steps say.
With blocks of 128³, `Frame.levels` counted 64 where there are 8 blocks, since it counts parts. That is now in the table of changes.

0.5.0's own tests of the API, the client, the render command, voxels, boxes, appends, presets and late calls ran against the new program: 146 passed and 1 failed.
That one appends after a loss of the catalog, without giving the list of holders. The steps name that change.

## Not tried

Real power cuts, since SIGKILL loses no unsynced write. Separate machines. A disk that is really full. Skipping a release with old nodes running: the steps for 0.4.0 and earlier were moved from the changelog, and not followed again.
