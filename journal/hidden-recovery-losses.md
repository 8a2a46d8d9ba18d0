# The writes that the audit's `hidden-recovery` stories lost

In eleven runs at `d796e2ab`, each of the two stories once lost confirmed writes outside the ranges that its recovery named: two writes in one run, and one in the other.
All were confirmed within 4 ms of the moment when the story began to kill every node. One machine then came back with an empty disk, and another as an image of the whole
computer, which was believed by `--trust-watermark` or by a `vouch`.

| Run | Empty | Image | Groups that had both, and served again without a recovery |
|---|---|---|---|
| `--trust-watermark` | node 0 | node 1 | 6, 14 and 21, each under a leader on its third member |
| `vouch` | node 0 | node 3 | 2, whose term leapt at the vouch, under a leader on its third member |

So each run had a group of which two members forgot and one of the two was believed. Its third member led, and had every write that had reached it. A write that
only the other two had synced is then gone, and in a group's last 200 ms no witness has its receipt. That is the fault model's "Both copies of a write are rolled back".
The logs do not say which group had which depot's edge, so the last link is inferred: no other group lost two copies, and no earlier write is missing.

The story now kills the machine whose disk it will spoil a second before the others. Every write then reaches a disk that is kept, and the judge excuses none.

A recovery that follows such a `vouch` does not name the vouched group's ranges. The operator has attested that the disk is no old copy, and the recovery speaks only
of the groups that it gives up.
