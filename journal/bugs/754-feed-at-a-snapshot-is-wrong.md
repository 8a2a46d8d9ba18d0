# Bug 754: a feed at a snapshot stops there in silence

Status: fixed.

**Found by** independent tests of the clients and of snapshots. `client.at(snapshot).changes()` ended as complete without later changes, and found a table that had been made again empty.

**Cause.** The client wrapped every page of a feed in its snapshot, which only backups need. Leaders took every such page for a backup's, and skipped the test of the table's age.

**Fix.** The client refuses a feed at a snapshot unless it is a backup's, as the guide implied. A machine refuses one in a named table.

**Cost.** A program that read a feed at a snapshot must export there instead.

**Test.** `test_a_feed_is_refused_at_a_snapshot` in `clients/python/tests/test_snapshots.py`.
