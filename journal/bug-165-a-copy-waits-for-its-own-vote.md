# Bug 165: a copy waited for a leader that waited for the copy

The listed seed 76002095 began to fail once other changes had altered its course. After a power cut with one member dead, a group did not serve again. No write was lost.

A follower's resumable copy had read from the old leader at index 391. That machine died. The new leader had applied only 390, so the follower refused to finish the copy from it, and asked again on every tick.
But the leader could commit 391 only with that follower, which could take no entries until its copy had ended. We first took it for a slow copy, since chunks arrived at a steady rate.

A follower now gives its copy up if the leader is unfit and the other replicas that take part are no majority. It then copies afresh from what the leader has.
Giving up whenever a leader is unfit would be simpler, but every new leader is so for a moment, and a copy may have taken many minutes.

The seed is the only test, and a later change may alter its course again. A script that stages the two indexes is still to be written.
