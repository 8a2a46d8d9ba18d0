# Bug 165: a copy waited for a leader that waited for the copy

The listed seed 76002095 began to fail once other changes had altered its course. After a power cut with one member dead, a group did not serve again. No write was lost.

A follower's resumable copy had read from the old leader at index 391. That machine died. The new leader had applied only 390, so the follower refused to finish the copy from it, and asked again on every tick.
But the leader could commit 391 only with that follower, which could take no entries until its copy had ended. We first took it for a slow copy, since chunks arrived at a steady rate.

A follower now gives its copy up if the leader is unfit and the other replicas that take part are no majority. It then copies afresh from what the leader has.
Giving up whenever a leader is unfit would be simpler, but every new leader is so for a moment, and a copy may have taken many minutes.

Giving up after 40 unfit answers, which take 2 s, was built too, and passes the same tests ([the patch](../patches/count-unfit-leaders.patch)). It needs a threshold, and waits longer.
The better cure would tell the leader that the state which the copy saw is committed. That keeps the copy, so a large group would serve much sooner, but it needs a new message and was built only for [bug 280](280-a-copy-tells-its-leader.md).

Killing the leader during a copy under load is enough, as `a_copy_ends_although_it_has_seen_more_than_the_new_leader_knows_to_be_committed` shows. It fails without either change.
