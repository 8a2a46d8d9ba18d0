# Bugs 326 and 327: a dead member was removed too late

An independent test of recoveries gave one machine of five a new disk, and drained another that was dead. The roster's group had to shrink to three. Its leader always tried to remove a sound member first, which would have left no majority, so the drain never ended (326).

An independent test of replication cut a spare's power just after it had been promoted in place of a dead disk. The group then had four voters, of which one had lost its data and one might be an image. So the two that had run all along waited for `vouch` (327). Seed 99308327 had met the same.

Of several leavers, one that is silent or unproven is now removed first (`replica/raft/membership.rs`). That fixes bug 326. Its test is `drain-beside-a-new-disk-in-a-cluster-of-five`, which failed before.

## Bug 327

We first tried removing such a leaver before its successor was promoted, so that the group passed through two voters in place of four. We reasoned that either needs both sound members.
That was wrong, and caused [a worse hang](451-repair-passes-through-two-voters.md), so we undid it.

The leader cannot choose the order by the case, since a lost disk and a killed process are equally silent. Swapping the two in one entry is unsafe, because the old and the new majority need not meet.
Joint consensus would change the log's format and the elections, and would not help before `upgrade finalize`.

The fault was not in the order, but in the proof of the newcomer's disk. That counted the voters which may have forgotten, and allowed one, because two were a majority a moment ago.
But these two never were: the newcomer was no voter then. Every majority of the old three, of the four, and of the new three has one of the members that ran all along.

So among an even number of voters, a disk is now proven by the voters that are proven themselves, if no majority lacks them (`replica/identity/proven_half.rs`). That is checked for the newest membership that is applied, for each that any log has after it, and for each that can have come before it.
The one before either lacked the last voter, or had one more that the roster still lists as leaving. The leaver need not answer, so the group also serves if that machine is dead for good.
A vote or an acknowledgment that the newcomer gave it earlier cannot count, since the leaver needs one of the two, and learns the new incarnation from it first.

The model in `crates/model` does not have this rule. No format changed. If one of the two that stay reboots in place of the newcomer, the group still waits for `vouch`, as it would without the repair.

The tests are the three scripts `repair-newcomer-reboots-*`, which were all refused before the fix. `member-returns-after-a-second-kill-in-a-repair`, the test of bug 451, still passes.

Since a script hits only one moment, we also played the stories of both bugs with every delay from 0 to 250 ms, in steps of 10 and with six timings each. All passed.
In 360 further stories under load, a voter was wiped, restored, rolled back or replaced in the middle of a move, while another was cut off. None gave a wrong answer or lost a write. Fourteen ended with the replaced process still leading, and passed once it was stopped.
