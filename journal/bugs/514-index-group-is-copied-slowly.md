# Bug 514: a group of the index is copied slowly after a burst

Status: fixed

**Found by** the audit's story `parcels-in-motion`, with seed 902.

**How it showed.** A drain took 78 s, and the story gave up on it. The index's group of 32 MiB was copied twice, in 50 and 27 s, since it was on its way to that very machine when the drain began. `status` said that all was copied, since it adds up the passes.
The computer was crowded. But with a load of about 25 on 32 cores, `b1a6d229` took 28 s for such a drain and `212952ca` took 20 s, with spells of 0.5 MiB/s.

**Cause.** A trace showed that the sender of a snapshot waited for its own pages up to 3,500 times a second, and sent about one leaf each time. Streams of live nodes were many times faster.
A snapshot is written from a copy-on-write view, but read ahead the pages of the *live* nodes. Where leaves have been rewritten since the view was opened, those are the wrong pages, and the right ones were read one at a time. The index changes all its leaves while it catches up.

**Fix.** The read-ahead follows the view (`View::look_ahead`). No format changes.

**Cost.** A poll that waits for a page sorts up to 256 references.

**Tests.** `a_view_shows_the_nodes_as_they_were_however_they_change_meanwhile` checks that the nodes ahead are those that will be visited, and fails if it is given the live ones.
A timed drain after a burst never exceeded its limit of 15 s on any program. In one run each of development builds, it took 12 s without the fix and 4 s with it, for 27 and 18 MiB.

**What the operator is told.** `status`, the console and `drain` cut the sum of the passes down to the group's size, and so called a copy complete throughout every pass after the first. They now count each further pass as another whole group, which is the most that it can be: "40 MiB of 64 MiB copied". `a_copy_that_fetches_changed_leaves_again_is_not_called_complete` checks that.

**Wrong guesses.** We suspected the new proof of a newcomer's disk, the new measure of spare memory, and the throttle.

**The second cause.** A copy read two pages at a time, however small they were, so that clients' reads never queued behind many. With leaves of 32 records and 1 ms for each read, a group moved at 0.7 MiB/s at rest, and at 0.4 MiB/s under 3,000 inserts a second. It now reads eight at a time if they have at most 16 KiB.
`tests/known-issues/fixed/514-index-group-is-copied-slowly.py` replaces the timed drain and has its limit. With 3 ms for each read, its drain took 27 s. On a crowded computer it took 46 s without this change and 11 s with it, in one run each.

**What is left.** A group whose leaves all change is still fetched up to three times, and a copy to a machine that is being drained still runs to its end.
