# Bug 499: a returning later disk fenced the restored machines

An independent check of a record against the promises found it on real processes, in 6 runs of 6. Images were taken, and the cluster lost power. Two of three machines were later restored, were vouched for, and took writes. When the third returned, both exited and marked their disks as lost, and no advised command helped.

The first guess was the cause of [bug 498](498-later-machine-taken-for-a-twin.md), with two claims of one number. But a disk that is vouched for claims nothing. There were two other causes.

- **The rosters had not forked.** A group that went back was meant to make an edition because of its new incarnations, and after `vouch` it has none. So the later roster looked merely newer. The roster's leader now also makes an edition when its term has leapt (`machine/identity/roster_sync.rs`), and the machines stand aside if the later disk has an edition of its own.
- **Replicas merged incarnations before they compared histories.** The later disk had the claims from the power cut, which outranked the images. Rosters cannot prevent that if their own group did not go back. A replica now sends its heartbeat before its map, and sends the whole map only to one whose heartbeat it has. If the two have forked, each takes only a claim that the other's present process has made (`replica/identity/incarnation.rs`). The later replica is then kept and reported.

Both directions are needed, because only the replica that has applied more can see a fork. A first version sent no claim at all before a heartbeat had come, and `a_replica_on_a_restored_disk_does_not_vote_again_in_the_newest_term`, which holds back heartbeats, stalled. A process's own claim is now always sent.

No format changed. An exchange of maps can take one more round trip. A kept replica whose map differs gives no report, so a mate that reboots needs `vouch` until `remains` has dealt with it. A replica of an earlier release still sends and takes whole maps.

The tests are `the_claims_of_another_history_fence_nobody`, `rosters_fork_when_images_are_vouched_for`, and the case `484-steps-for-two-histories` with `power-cut`.

## Groups in which no fork shows

An independent test of that fix showed the bug on seven machines, in eight runs of eight, where only a data group had gone back. Both restored machines exited as replaced. If one of them also lost its disk, the advised `--accept-loss` exited with 3. There were three causes.

| Cause | Fix | Test |
|---|---|---|
| In their other groups the images had logged nothing, so they were merely behind. They rightly took the later claims, but `vouch` had made them count as taking part, so the whole process exited | A replica whose term has leapt, and whose log has not, admits its loss and runs on, as it would have without the word | `an_image_that_has_logged_nothing_since_it_was_vouched_for_runs_on_when_a_later_disk_returns` |
| The later disk may have claims and no applied entry of its own. The images were then fenced even in a group in which they had taken writes. We found this by reading | A map from before a leap is another history's if it fences a majority, for processes that are gone | `the_claims_of_a_later_disk_whose_log_shows_no_fork_fence_nobody` |
| Only a leader could tell the later replica that it was to be kept. Without one it could not be saved, and no loss is accepted beside two histories | A heartbeat says how often the sender's log has leapt, and a replica that has forked from a log with more leaps is kept. An empty replica that has taken its claims is rebuilt | `a_later_disk_is_kept_beside_the_last_member_of_a_history_that_was_vouched_for` |

The three tests failed before the fix. On seven real nodes nobody now exits, and obeying `status` ends with every record, also with a lost disk or a power cut as the later disk returns.

Three attempts failed.

- Taking any unknown claim from before a leap for another history broke `rule12-abandoned-claim`. One abandoned replacement then left a sound replica waiting for an operator.
- Keeping the later replica only beside a proven mate left the group stuck on real nodes if all had lost power, since nobody was proven. Its term would not do either, because a word for the later disk raises that too.
- Leaving an empty replica with the later claims made `status` wait for it for ever, and omit its group from `--accept-loss`.

The cost is a tagged field in the heartbeats of groups that have leapt, which earlier releases skip. Groups in which the images took no write still need `--accept-loss`, since two of their three disks have lost data.
If the later disk has a claim for only one of the images and no entry that differs, that machine still exits, and catches up at its next start. That is the abandoned replacement of [bug 63](63-refusal-after-a-clean-stop.md), bit for bit.

## When both sides were vouched for

An independent test of that fix showed two more cases on seven real nodes. Varying its script showed a third.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The later disk was vouched for while the restored machines were stopped. Both then exited as replaced, and obeying the messages dropped 3 to 37 confirmed writes | A map counted as from before a leap by its sender's term, which a word raises with nothing logged | The sender's log decides | `the_claims_of_a_later_disk_that_is_vouched_for_too_fence_nobody` |
| The later history had gone on by a word of its own, and a restored machine exited | Both logs had leapt, and no fork shows until both replicas have applied their leaps | A replica whose log has leapt does not give up its disk for such a map if the sender may lack the leap. It may if it is a term behind, or if the leap is unapplied | `the_claims_of_a_vouched_history_fence_nobody_while_either_leap_is_unapplied` |
| With such a word, and one restored disk lost, the group stayed down whatever `status` advised | A replica was kept only beside a log with more leaps | With equal leaps and no leader, a replica whose history has no majority at hand can be saved. `status` prints `remains` for each, and advises nothing else for that group | `either_of_two_vouched_histories_can_be_saved_if_neither_has_a_majority` |

The three tests failed before the fix. On real nodes, obeying `status` now ends with every record in the first case and the last.

Comparing the numbers of logged leaps alone fixed only the first case. For the last we rejected a tie-break: nothing on the disks says which word came last, so it would often pick the older values. The cost is that the operator must choose. If the later history has more leaps and neither has a leader, it is still the restored replicas that are kept and saved.

Two histories can elect leaders in one term, and Raft then takes their entries for the same. But a leader signs its first entry, so the fork shows once that is applied. `two_vouched_histories_with_one_term_do_not_mix_unnoticed` checks this, and needed no fix.

## After the operator has chosen

An independent test of the operator's tools obeyed `status` and saved one of two vouched histories, beside a member that had lost its disk. In three runs of four the group then stayed down, and `status` gave no command.

The empty replica had the reports of both histories, and is proven only with all that each voter had applied. It forgets a report when that voter restarts, but `remains` drops a replica without a restart. So it caught up for ever, under a leader that could commit nothing.
It now passes over a voter whose heartbeat shows an empty replica (`unmatched_witnesses`), and the group goes on with the history that is left. No loss has to be accepted.

`an_empty_replica_stops_waiting_for_a_history_that_an_operator_has_dropped` failed before that.
