# Bug 514: a group of the index is copied slowly after a burst

Status: open. One cause is fixed, and we have not shown that it was the only one.

**Found by** the audit's story `parcels-in-motion`, with seed 902.

**How it showed.** A drain took 78 s, and the story gave up on it. The index's group of 32 MiB was copied twice, in 50 and 27 s, since it was on its way to that very machine when the drain began. `status` said that all was copied, since it adds up the passes.
The computer was crowded. But with a load of about 25 on 32 cores, `b1a6d229` took 28 s for such a drain and `212952ca` took 20 s, with spells of 0.5 MiB/s.

**Cause.** A trace showed that the sender of a snapshot waited for its own pages up to 3,500 times a second, and sent about one leaf each time. Streams of live nodes were many times faster.
A snapshot is written from a copy-on-write view, but read ahead the pages of the *live* nodes. Where leaves have been rewritten since the view was opened, those are the wrong pages, and the right ones were read one at a time. The index changes all its leaves while it catches up.

**Fix.** The read-ahead follows the view (`View::look_ahead`). No format changes.

**Cost.** A poll that waits for a page sorts up to 256 references.

**Tests.** `a_view_shows_the_nodes_as_they_were_however_they_change_meanwhile` checks that the nodes ahead are those that will be visited, and fails if it is given the live ones.
`tests/known-issues/514-index-group-is-copied-slowly.py` times such a drain without the story's faults. It has yet to exceed its limit of 15 s on any program. In one run each of development builds, the drain took 12 s without the fix and 4 s with it, for 27 and 18 MiB.

**Wrong guesses.** We suspected the new proof of a newcomer's disk, the new measure of spare memory, and the throttle.

**What is left.** The story held with the fix, but most runs without it ended their drains in time too. A group whose leaves all change is still fetched up to three times, and a copy to a machine that is being drained still runs to its end.
