# Bug 399: short scans of sealed records passed the memory bound

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** About 4,500 scans a second, of ten records each and with no row limit, took a node to 426 MiB. The bound was 320.

**Cause.** The read-ahead went by the row limit alone, so each scan decoded 256 KiB. What it did not use waited for a second, outside every limit.

**Fix.** The read-ahead ends at the leaf where the scan does. Once 8 MiB of parts wait unclaimed in a shard, it keeps only those that a request is waiting for, so very many long cold scans at once read some leaves twice.
We did not put them into the cache, where they would push out leaves that are in use.

**Test.** `a_scan_has_no_leaf_read_beyond_its_end` and `leaves_that_were_read_ahead_in_vain_take_bounded_memory`.
