# Bug 490: large calls failed over a slow link

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** At 1 Mbit/s, a `put_many` of 1.7 MB left 6,000 of 15,000 puts unknown, and a `get_many` was refused. At 256 kbit/s an import of 2.4 MB exited with 4. At 128 to 384 kbit/s between a proxy and the cluster, Python's `where` for 600 scans of 1 KB was refused in six runs of six, and so were up to three puts of another client.
Every error was true. Scans, exports, feeds and backups got through.

**Cause.** Those fit their pages to the link. A batch had up to 256 KiB whatever the link, and four were sent at once. gRPC's ping waited behind them, so the connection was dropped. `import` sent a megabyte at once, and a page of `where` had no size that its caller could set.

**Fix.** Python's batches begin at 2 KiB, double while they are quick, and shrink so that all that is under way takes a quarter of a second (`_pace.py`). The window of `import` and `restore` grows likewise, and is halved by a write that takes a second. `where` has a `max_bytes`, which Python and the router fit as for a scan.
A refusal is slow too, and would have had a dead range refuse a large `put_many` twenty records at a time. So a refused batch is followed by a full one.

**Cost.** A new Python client takes about seven round trips to reach full batches, and each stretch of an import four. A cluster that takes over half a second to answer also gets small batches. We did not measure either.

**Test.** `tests/known-issues/fixed/490-slow-link-fails-large-calls.py`.

**One large value** cannot be divided, and at 256 kbit/s gRPC's ping timed out behind 64 KiB. A longer wait for every ping would slow every failover. So only the retry of one write of over 8 KiB that is in doubt takes the connection with [long timers](526-long-link.md). The first attempt is still lost, and the value crosses the link at least twice.

**What the fix broke.** An independent test showed that Python took a slow cluster for a slow link: with syncs of 300 ms, its batches stayed at 2 KiB, and `put_many` took nine times as long. The time of a call of the smallest size now counts as the cluster's own, as `test_pace.py` shows. `import` and `restore` still keep to their smallest window while each write takes over a second.

**The Go example** had the same mistake, as an independent test found. It asked for a mebibyte in three seconds, and could not list a depot at 512 kbit/s. Its streams now begin at 8 KiB, and double or halve by how long they take. The test is in `clients/go/client_test.go`.
