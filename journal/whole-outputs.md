# When is an output finished, and who loads it?

## The problem

yt reads what a file lacks as zeros, and a name says nothing of which run wrote it. So loads saved half-written outputs, spliced histories, and mixed two versions in one timestep.

## When following may load the newest output

| option | result |
|---|---|
| After five quiet seconds | It saved half of a mass in 3 of 3 runs. |
| Only once the next output exists | It is safe, but every run lags by an output, and the manual promises five seconds. |
| Look for a process that has the file open | Not built. It sees only this machine, and the simulation runs on others. |
| **At once, unless it is in HDF5 and has a stretch of its filling** | Absent chunks and holes show most pauses. What HDF5 has filled in advance shows as 16 zeros in a row. A true field of zeros then only waits for the next output. |

Other formats are written in sequence, so an unfinished one cannot be read, or has a hole. RAMSES is the exception, since yt ignores a short read, so its records are counted.

## How parts share a run

| option | result |
|---|---|
| Cut outputs by their leaves, and send a digest with the tree | Not built. Every part would have to read every byte for the digest, and the catalog would need another field. |
| Compare the other parts' saved leaves | Not built. Parts that run at once have saved nothing yet. |
| **Give each part whole timesteps, by their numbers** | No two writers meet in a timestep, and the readers lose all their code for some leaves only. |

The cost is that one output is now read by one machine, on all its cores. A run of fewer outputs than machines leaves some idle.
Two parts could still read two runs. So each compares the latest timestep that another has made ready, before its own and after them, which costs at most two more outputs. The second look came from a tester, who started two parts together. The later one then fails, but only when both have saved.
