# Bug 794: shared reads keep a drained node running

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** A client kept sending reads with `any_replica` to a follower that was drained. The node ran on with its records for as long as they came, and each took over half a second.

**Cause.** A replica is not dropped while a read waits at it. One that had left its group still queued reads, and its leader never answers a question from a machine that does not vote.

**Fix.** A replica takes such reads only while it is proven, votes and is listed in the roster. Any other passes them on at once, so they also keep no replica from being rebuilt.

**Cost.** A leaver serves no shared reads during its successor's copy.

**Test.** `reads_that_any_replica_may_serve_do_not_keep_a_leaver_from_dropping_its_replica` in `machine/races/moves.rs`.
