# The target: 600 separate machines

## The question

[On 100 machines](hundred-holders.md) the promises held. That run could not show a gateway with 600 peers and its full load, or a volume with eight voxels to a pixel.
One machine cannot either: its 600 holders share 32 cores, and have blocks of 32³ in memory. The last run at true size, of [an earlier scheduler](separate-machines-before-0.3.0.md), had 7 to 21 dB and late frames.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, six sites with a gateway each, and 40 users at ten settled frames a second among stragglers and churn:
is any frame late, refused or holed, and are these aims met? Only a fleet of that size can say.

| run | aim for the headline / median, dB |
|---|---|
| cold disks of 500 MiB/s | 36 / 44, and a first picture within 400 ms (p95) |
| cold disks of 150 MiB/s | 32 / 41 |
| four times the load | 25 |
| a site lost at peak traffic | 28 |

Besides: are the sends that stall for 200 ms held by BBR's probe of the round trip?

Every script is first rehearsed on 12 holders.
