# Where the time goes

## The question

[On 600 machines](six-hundred-holders.md) the worst frames had about 30 dB, and we could only guess what they waited for. The next speed work has to be chosen by a measurement.

With 600 holders of one core, 8192³ voxels in cold blocks of 256³, six sites, and 40 users at ten settled frames a second among stragglers and churn:
how far is a frame from what the hardware could do, which phase takes its time, what do its holders do until 90% of them have finished, and why is the last one last?
What changes at four times the load? And the same, briefly, for loading the volume.

One machine cannot say. Its holders share 32 cores and one disk, and a volume that fits has a sixty-fourth of the blocks, so a frame meets few holders.
