# The scrub checked the page cache, and not the disk

**Found by** a model testing the storage.

**How it showed.** A block's three copies were spoiled in turn below ext4, five scrub periods apart. The scrubs found none, and after reboots the block was gone.

**Cause.** `Store::verify` used buffered reads. On a holder with more memory than data, the scrub itself kept every pack cached. Drains, `check_copies`, repeated uploads and the dropping of spares all rest on that call.

**Fix.** It opens the pack with `O_DIRECT`, for the table too. So do the choice between twins at a start, and the sample of files that shows a dead disk. Evicting the pages first was not chosen: the kernel skips those that are in use, and frames would lose their cache. It serves only where a file system refuses direct I/O.

**What failed.** At first each block of a batch was checked by itself, with its pack's table. Another model measured a drain of 64 MB in blocks of 32, at 8 ms a seek: 40 s in place of 2. A batch now sweeps each pack once.

**Cost.** Each check now takes the disk's time, in reads of 64 KiB to 2 MiB. The scrub no longer pushes frames' data out of the cache.

**Limit.** The file system's own records, such as directory entries, still come from the kernel's cache. So do the bytes on ZFS before 2.3, which ignores the flag. A drain counts other holders' copies of blocks that are on no record without reading them. The last two were [ended later](../two-witnesses.md).

**Test.** `DeviceTest.VerifyingFindsDamageThatThePageCacheHides`, and `DirectReadTest.VerifyingACachedCopyReadsTheDevice`, which counts the bytes that come from a real device.
