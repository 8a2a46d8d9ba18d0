# Bug 793: lookups at an old snapshot take a node past its memory bound

Status: fixed.

**Found by** an independent test of snapshots.

**How it showed.** 100 records of 60 KB were overwritten under each of 144 snapshots. One `get_many` at the oldest took the leader from 98 MiB to as much as 554, where its bound was 288.

**Cause.** A read asked the disk at once for every layer of the leaf's past that lasts until its revision, which for the oldest snapshot is all of them.

**Fix.** A read goes through the layers from the nearest on, and waits for four at a time, so what has been read passes into the bounded cache. A lookup stops at the first layer that has its key.

That was enough for the case above, but not for its kind. Scans and lookups of absent keys need every layer, and took a node to 484 MiB, since the cache is slow to drop what each try uses again. So the cache also keeps each part without the values that are too new for the snapshot, and later tries use only that.

**Cost.** A scan at a snapshot that lies under many later ones waits for the disk once for every four layers.

**Tests.** Those in `state/leaves/past/read.rs`.
