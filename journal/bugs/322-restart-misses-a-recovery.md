# Bug 322: a restart missed a recovery after one rollback

Status: fixed in format 10, by [suspects](../suspects.md). What follows is from before that.

An independent test of replication drained a dead machine of seven, while two more died. It accepted the loss of their group. The three then started behind a partition beside one image, passed their restart check, and served an old value.

Four had stored the change of the electorate, so the three were its laggards, and no write quorum should have existed until one of them had caught up. The drained one counted as caught up.
It is now only struck from the laggards, and the others are still waited for. The leader does that when it completes the change, which works in format 8.

The four that return cannot tell this from a run in which the other three have died, so the only remedy is to refuse the recovery. That is the cost: such a cluster must bring a laggard back, or fork.

## Three more ways to the old value

That first fix still ended the wait if another computer took a laggard's address. A review of it found three stories, and the simulator read the old value in the last two.

| Story | Fix | Test |
|---|---|---|
| One of several laggards is replaced | It is struck like one that is drained, and excuses no other | `quorum-new-computer-excuses-no-laggards-of-a-lost-group`, `a_laggard_that_is_drained_or_replaced_does_not_excuse_the_others` |
| All laggards are replaced, and their group is given up | A computer asks to replace an elector only once every group of its node has shown a leader. A drain has always waited for the groups too | `quorum-new-computers-excuse-no-lost-group` |
| In a cluster of more than 16, members of the lost group ask the image as their collector. It finds a quorum of its old list, and that verdict overtakes the newer roster | A verdict counts only if the collector's roster has the asker's list of electors | `quorum-collector-with-an-earlier-list-confirms-nothing`, `a_quorum_of_an_earlier_list_of_electors_passes_no_restart_check` |

The three scripts and the last test failed before these fixes. The third story needed lost messages: without them, the roster won the race in 20 timings of 20.

We thought of keeping replaced laggards in the roster until they are drained. A cluster of five that had replaced two dead computers in turn could then confirm no revocation, although all its groups were sound.
We also thought of enrolling a computer once its replicas are proven, but the first shard cannot see those of the others.

The cost is that a computer without its watermark no longer counts toward the recovery of its own group. A cluster of five that loses two whole computers of a group must fork, even if new ones take their addresses, as it always had to while those addresses were silent.

## Before `upgrade finalize`

In format 8, removing a machine that was a laggard already excused the others, and we had put that down to the frozen effects of its log entries. But the entry that drops the list can also add one, so the leader now names the remaining laggards again (`Electorate::laggards_to_name`).
In `quorum-drained-laggard-excuses-no-other-in-format-8`, a revocation was confirmed before that. The cost is the same wait as in format 9.

An entry names only one list, though. If two changes had left different laggards, the leader kept the smaller list, and the wait ended once those were removed. `quorum-two-lists-of-laggards-in-format-8` confirmed a revocation in that way.
No entry of format 8 can add a second list, so the leader now leaves the change joint while it would need to. The cost is that such a drain or replacement does not finish until a laggard has returned, or the rest of the smaller list is drained too. There is no write quorum meanwhile in either format.
An independent test of the core saw that wait on real processes, where `ddb46317` finishes each drain. `drain` and `status` named the machines to start or drain, and that ended it.

## What is left

The wait ends once every laggard has been drained or replaced. Otherwise a cluster of three could never again revoke a name after replacing a dead machine.
Those laggards and one image still pass their restart check, since to them it is a power cut in which the other machines have died. `known-322-drained-laggard-and-an-image-miss-a-revocation` shows that, and is expected to fail.
Neither side can tell its two runs apart. For the pair, the third machine has either died in a power cut or gone on without them. For the cluster, the drained machine is either scrapped or about to return.
We tried never giving a drained laggard up. A sound cluster of three that had replaced a dead machine then had no write quorum, and refused a recovery in `quorum-drained-laggard-and-an-image-serve-nothing`. The pair still passed its check.
They serve no group, because each of theirs went on with a member that they cannot reach (`quorum-drained-laggard-and-an-image-serve-nothing`).

Before `upgrade finalize`, a removal still excuses the other laggards if the roster's leader runs `ddb46317`.
