# Bug 661: a group stops, or a drain does not end, after a machine has had twins

Status: partly fixed. The two groups no longer stop, and the drain is still open. No answer was wrong, and no acknowledged record was lost. Only the simulator has shown it, in three of 10,000 new seeds on `80153f6c`. There are two causes.

| Seed | What stayed wrong | What `status` advised | After that |
|---|---|---|---|
| 88304880 | The roster's group refused with `MajorityForgot` | `vouch --accept-loss 0` | All 28 records were read back |
| 88306515 | Group 2 did the same | `vouch --accept-loss 2` | Its 17 records were salvaged from m2, and all 72 were read back |
| 88300649 | m1 had no replica, and did not leave | No command until a node had restarted, and then `fork` | m1 left, and all 41 records were read back |

None of them mended itself in two more minutes. Each command took about a second, and the history then passed with no loss excused. The two recoveries needed no `--doubtful`.
[A patch](../patches/steps-after-a-failed-seed.patch) lets a seed go on after its failure, as in `EXP=status,advice,settle,read,history rightlink-sim --seed 88306515 --trace`.

## The two groups: a sound replica is set aside

This is the store's fault. It begins as [bug 567](567-lagging-member-taken-for-another-history.md) does, but the lagging member also loses its replica.

| Step | 88304880 | 88306515 |
|---|---|---|
| One member lags, and has not logged a leap that the others have | m2 | m3 |
| It records new claims for itself and for m1, which are a majority | By 8.07 s | 3.74 s |
| m1 runs on a disk that has the leap but not those claims, and its heartbeat refutes that member | 14.78 s | 7.25 s |
| The member's vote elects the third one, which has the newest log | 16.85 s | 11.58 s |
| The member drops its replica, and begins again with an empty one | 29 ms later | 12 ms later |
| m1 is empty too | It dropped its replica 6 ms earlier | An empty twin had replaced it |

Two of three voters then count as having forgotten, and the leader steps down after a third of a second. In the first seed nobody had vouched, and the machines were trusted by their watermarks.
The trace has no line for keeping a replica or setting it aside, so those two steps come from the code. A refuted replica is kept by `compare_with_vouched`, and `status` did report m3 as having another history.
`can_be_rebuilt` then takes any leader that does not lead in vain for a group that serves without the replica. But this leader had just been elected with that replica's vote, and had no other follower.

`status` says that both machines run on an empty or an old disk, and that writes may be gone. For the lagging member that misleads, since no fault had touched its disk.

### The fix

A kept replica is not set aside beside a leader of its own term that shows no other history. It follows that leader, and the finding is withdrawn. `a_kept_replica_that_only_lags_behind_its_own_leader_is_not_set_aside` in `races/forks/vouched.rs` shows it, and both seeds pass. By then only 88306515 still failed without the fix.

We first demanded a sound majority of the other members in the leader's term. With that, four tests' replicas were never set aside, and the seeds were not examined. We did not trace why.

## The drain: one of two electors is gone

The cluster was founded with two machines. At 0.52 s an empty twin took m1's address, and the original computer was later scrapped with its watermark.
At the end the electorate was still changing from m1 and m2 to a list of seven. That needs both of the old electors, so it cannot end, and a drained machine is removed only once it has left the list.

[The fault model](../../docs/fault-model.md#what-is-refused) has `fork` for the loss of half the watermarks. The simulator knew of that loss, but forks only when a restart is refused, so the seed's failure is partly the judge's.
The store's part is that `status` gives no way out. Every key was served, and it said only that "a restart needs 2 of the 2 machines", with m1 missing although m1 was up. It did not mention the drain. `fork` also worked when we ran it before any restart.

**Wrong guess.** The first reading suspected the scrapped twin of m4. But m4 had left the cluster, and was in neither list.

**Test.** `crates/scenario/scripts/known-661-drain-after-a-founder-is-replaced.txt` shows the drain, and is expected to fail. Changes of the protocol had hidden it in its seed.
