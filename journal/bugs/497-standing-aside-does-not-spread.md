# Bug 497: standing aside did not reach every shard and machine

An independent check of a record against the promises found it on real processes. All nodes but one were restored from images, and that one returned. With eight nodes of four shards, every node logged `stood_aside`, and up to half of the keys were still read and written in the older history. With 24 nodes of one shard, between 6 and 20 never stood aside.

Since [bug 436](436-older-history-serves.md), a machine that stands aside tells the processes that it knew. But it knew only those whose start it had confirmed by a challenge, and only a group's mates are challenged. So the order never left a set of machines that share their groups.

A machine now remembers which process of each peer it heard last, and tells that too. Every machine hears gossip from its predecessors on the overlay, which connects them all. A shard also tells the other shards of its node, heard or not, since they start together (`machine/identity/rivals.rs`).
A process that starts later is still not told, because a restart is how an operator chooses. No format changed.

The test is the case `497-some-shards-serve-an-older-history`.
