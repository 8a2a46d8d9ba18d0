# Bug 499: a returning later disk fenced the restored machines

An independent check of a record against the promises found it on real processes, in 6 runs of 6. Images were taken, and the cluster lost power. Two of three machines were later restored, were vouched for, and took writes. When the third returned, both exited and marked their disks as lost, and no advised command helped.

The first guess was the cause of [bug 498](bug-498-later-machine-taken-for-a-twin.md), with two claims of one number. But a disk that is vouched for claims nothing. There were two other causes.

- **The rosters had not forked.** A group that went back was meant to make an edition because of its new incarnations, and after `vouch` it has none. So the later roster looked merely newer. The roster's leader now also makes an edition when its term has leapt (`machine/identity/roster_sync.rs`), and the machines stand aside if the later disk has an edition of its own.
- **Replicas merged incarnations before they compared histories.** The later disk had the claims from the power cut, which outranked the images. Rosters cannot prevent that if their own group did not go back. A replica now sends its heartbeat before its map, and sends the whole map only to one whose heartbeat it has. If the two have forked, each takes only a claim that the other's present process has made (`replica/identity/incarnation.rs`). The later replica is then kept and reported.

Both directions are needed, because only the replica that has applied more can see a fork. A first version sent no claim at all before a heartbeat had come, and `a_replica_on_a_restored_disk_does_not_vote_again_in_the_newest_term`, which holds back heartbeats, stalled. A process's own claim is now always sent.

No format changed. An exchange of maps can take one more round trip. A kept replica whose map differs gives no report, so a mate that reboots needs `vouch` until `remains` has dealt with it. A replica of an earlier release still sends and takes whole maps.

The tests are `the_claims_of_another_history_fence_nobody`, `rosters_fork_when_images_are_vouched_for`, and the case `484-steps-for-two-histories` with `power-cut`.

## What is left

An independent test of the fix showed the bug on seven machines, in eight runs of eight, where only a data group had gone back and the rosters never forked. Both restored machines exited as replaced. No record was lost once they were started again and `status` was obeyed. If one of them also lost its disk, the advised `--accept-loss` exited with 3. We have tried no fix, and CI has no test of it.
