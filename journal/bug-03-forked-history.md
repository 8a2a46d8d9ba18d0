# Bug 3: a replica with another history kept its wrong leaves, and led

Status: partly fixed

## How it showed

An outside review let a copy from a cluster of one take writes, and then rejoin. Ten acknowledged records vanished, under "All is well".

## Cause

A snapshot sent only the nodes that had changed since the replica's index. Acknowledgments, votes, the proof of a disk, page repair and
followers' reads also went by index, or by index and term. But a disk that has gone back can have other entries at the same index and term.

## Fix

A leader signs the first entry of its term with its process's random number, and each replica keeps a running hash of those entries. All of the
paths above now compare that hash. A replica that differs from its leader and is known to have lost data is emptied and rebuilt. Any other may be
the last true copy, so it is kept, takes no part, and is named by `status`.

## Test

`races::forks` runs two histories from one backup. Without the fix, `an_old_disk_with_another_history_is_rebuilt_whole`,
`a_sound_disk_with_another_history_is_kept_and_takes_no_part` and `a_page_is_not_mended_from_a_replica_with_another_history` each read the
other history's value.

## Cost

Format and protocol: about 12 bytes more in each Raft message and each line of a pulse, and up to 7 KiB in a group's row and in a snapshot.
Availability: a replica that has missed more than 512 terms gets a whole snapshot, and supplies no page until then. A kept replica needs an operator.
While it runs, a mate that reboots cannot prove its disk, since it lacks what that witness has applied.

## Second reading

An independent reader looked for other ways to lose the kept replica, or to use it. Three were real, and each has a test in `races::forks` that failed first.

| Hole | Now | Test |
|---|---|---|
| A kept replica that had been replaced while it was down was dropped on its return | It stays | `a_kept_replica_is_not_dropped_when_another_takes_its_seat` |
| `vouch --accept-loss` went ahead with survivors of two histories, of which it reads the log that looks newest | It refuses while two that are in touch differ | `no_loss_is_accepted_while_the_survivors_have_two_histories` |
| It was read as the older copy of an unreadable leaf | It refuses | `a_kept_replica_is_not_read_as_an_older_copy` |

A replica's status has one more field for this. A paused leader of the other history, in the same term as the group's, served no read.
Reading found no way for the hashes of two honest replicas to differ, and nor did seeds 50000 to 50499 with a panic on any difference. Without the leader's signature, every test of `races::forks` fails.
While a kept replica runs, a newcomer cannot prove its disk either, so that replica must be stopped before it can be replaced.

**Still open:** rosters are compared by edition alone. On real processes, a disk of another history gave the cluster its own `repair-after` (`tests/known-issues/03-*`).
It takes a majority that went back together with its watermarks, which is bug 5. No fix was tried: it needs a hash of history in the roster, and a rule for which history wins.
By reading, such a roster could also retire groups, and a kept replica is still dropped if its group is retired, or overwritten if it has missed more than 512 terms.

A kept replica also holds up a mate that reboots, and so stops a group that was serving (`tests/known-issues/03-other-history-holds-up-a-reboot.py`). Starting the kept machine on an empty directory ended that.
Stopping it and vouching for the mate, as `status` then advised, had not ended it after ten seconds. We did not look for the cause of that.

A further reader found no hole in these three fixes by reading. The test rig now drops packets to machines that it does not have, where it used to panic. The tests still demand what they did.
