# Receipts: detecting the faults that cannot be prevented

## The problem

Two faults gave old values in silence. In [bug 5](bugs/05-restored-image.md), both copies of a write go back to images, which is bit for bit a power cut before the write.
In [bug 17](bugs/17-retired-majority-takes-writes.md), two members run on after their loss was accepted. In both, the members must serve, because they cannot tell the run from a harmless one.
Only someone outside the group can know better. [The design](../docs/design/identity.md#receipts) gives that knowledge to clients and to three other machines.

## Options

| Option | Verdict |
|---|---|
| Each write waits for an outside witness | Not built. A group that has its majority must serve although it reaches nobody else |
| A receipt is a term and an index | A group that has gone back soon has higher ones. The planted bug `ReceiptIgnoresHistory` compares indexes, and is caught |
| A receipt is an index and the hash of the history | Chosen. Replicas kept that hash already |
| Only clients keep receipts | Built first. It does nothing for a client that started later, and every command is such a client |
| A client's receipt stops the group | Not built. One client that lies could stop any group |
| Three electors keep receipts too, and a replica without a mark must have what they name | Chosen. No write waits for them |

Withholding the proof is not enough. An unproven replica may vote, and could elect the member that missed the write, which would overwrite the last copy when that returned.
So it also votes for no log that is older than a receipt (`VoteIgnoresWitnesses`).

Witnesses get the receipt of the last entry that has commands. With the last entry of any kind, the loss of nothing but an election would be reported as lost data.

## What the first version of the witnesses got wrong

| Fault | Fix | Test |
|---|---|---|
| Each receipt was sent once. A witness that was cut off during a group's last write never learned of it | Once the group is idle, the leader repeats the receipt until each witness confirms it. A busy group asks for no confirmation, which would double the messages | `receipts-witnesses-that-missed-the-last-write`, which fails with `ReceiptIsSentOnce` |
| A witness objected only when it was sent a receipt with another hash. If it was silent during the restart, an idle group served old values with no alarm | Each leader asks each witness until it answers, and sends it nothing before. The witness no longer compares anything | `receipts-witnesses-of-an-idle-group`. With `DeposedLeaderReportsLoss`, `receipts-witnesses-of-a-deposed-leader` shows the false alarm that asking could cause |
| Learners were exempt, so that a dead witness would not delay a repair. But an image of a learner can be vouched for, and a learner votes when asked | Only a learner that started without a watermark skips the wait, and it too heeds the answers that it has | `an_image_from_before_a_promotion_waits_for_the_witnesses_although_it_is_vouched_for` read the old value |
| `fork` took two images for a sound majority, and ended as unfinished when they did not serve | It gives that group up | `receipts-witnesses-in-a-fork` ended so |

The learner's test passed without its fix in its first two forms. In the second, the image had heard of a longer log before it was vouched for, and waited for that.

## A range that leaves a rolled-back group

[The check of the promises](promises-with-shards.md) found that a client which had seen a lost write was served the older value once the balancer had moved the key, because a group ignored all receipts but its own.

| Option | Verdict |
|---|---|
| A handoff carries the giver's history, and the receiver compares | Not built. A range may pass through many groups, so each would keep the history of every other. And a receipt from beyond the end of that history may be a lost one or merely a later one |
| The client asks the former group itself | Not built. It needs a new request in three clients, and the Python client has no routes from which to see a move |
| A group that has raised the alert gives nothing away | Not built. The range may leave before any client has come back, and one client's lie would stop a group's moves |
| **Whichever group serves a request has all its receipts checked by their groups** | Chosen. It needs no change to the clients' protocol, and so covers gRPC callers and the cursors of the change feed too |

A replica keeps each answer until it next takes over a range or installs a snapshot. An answer about the other group's present term covers all receipts of that term, so a caller whose index rises with each request causes one question.
Requests wait for at most 250 ms, and are then served, since a dead group must not stop another.

The Rust client notes the former group when a reply changes a route, and repeats a read that was served without that group's receipt. Done for every move, that would cost each scanner of a depot a question whenever its edge moved.
Each gRPC call presents three groups' receipts, too, so scattered reads would have made every leader connect to every other. A router therefore leaves out another group's receipt if that group has answered it with the same hash in the last second.
**That assumes that two machines cannot be restored from images, start, elect a leader and give a range away within one second.** We did not measure the cost with or without that rule.

| Test | Fails with |
|---|---|
| `receipts-range-leaves-a-rolled-back-group`, in which the range moves twice. Its bare request was the known issue's test | `ForgetFormerGroup`: the old value is read |
| `receipts-checked-before-the-range-came`, which also shows that a silent group refuses nobody | `ForeignReceiptIsCheckedOnce` |
| `receipts-rolled-back-group-retires`, in which a drain removes the former group | `RetiredGroupIsNotChecked`: the old value is read |

At first a removed group's receipts were ignored, since nobody was left to ask. But the roster already keeps the [ending](bugs/93-old-copy-of-a-retired-group.md) of each retired group's log, to compare returning replicas with it, and a receipt names a prefix as they do.
A group reports its ending once it is sealed, and serves nothing after that, so no honest receipt lies beyond it. The check needs no message and no new state. It passes a receipt from a term that the ending has forgotten, and any receipt of a group whose loss was accepted.

That still served the older value if the former group was silent, if a Rust client had no route for the key any more, or if a Python client had been answered by three other groups since. [Those cases were narrowed later](bugs/05-moved-keys.md).
In return for the check, a caller that presents a lost receipt with every request, as the Python client may, is now refused by every group until it is restarted.

## What the tests show

| Case of the fault model | Who notices | Simulator | Real processes |
|---|---|---|---|
| 1, two images | Witnesses: the group refuses, and `status` says that it has lost data | `receipts-witnesses-give-images-away` | `receipts.rs`, on six nodes |
| 1, an image and a false `vouch` | Witnesses: the group refuses, and has the write again when its holder returns | `receipts-witnesses-outrank-a-vouch` | |
| 1, with the witnesses cut off | The leader, later, which raises the alert | `receipts-witnesses-of-an-idle-group`, `receipts-witnesses-that-come-late` | |
| 1, with no witness | Clients and proxies that saw the write get `ROLLED_BACK` | `receipts-two-images` | `receipts.rs`, `test_receipts.py` |
| 1, a false `vouch` or a trusted image, with no witness | The same | `receipts-false-vouch-without-witnesses`, `receipts-trusted-image-without-witnesses` | |
| 1, and the write's holder returns too late | `status`, which has the operator save its records | `receipts-kept-replica-is-saved` | |
| 2, when the partition ends | `status`, which reports what the old members acknowledged | `what_a_retired_majority_acknowledges_behind_a_partition_is_kept_and_reported` | |
| 2 | Clients that know of the recovery are refused | `receipts-majority-that-runs-on` | `fixed/17-recovery-number-is-refused.py` |

Two tests on real processes are still expected to fail. `05-two-images-are-believed.py` is case 1 on three machines, which have no witness. `17-retired-majority-answers.py partition` is case 2.
Both read with a new command, which has no receipt.

The simulator fails any run in which a machine calls a group rolled back, or a live group refuses a recovery's number. Seeds 0..150 had 19,080 faults and no violation.

## What it costs

The computer was far too busy for timing, so we counted instructions, with `crates/sim/examples/operation_cost.rs` under `cachegrind`. It runs 30% puts and 70% lookups on one group of nine machines, at 10,000 a second.
Each figure is the difference between 60,000 and 10,000 operations, for one operation. It includes the client's router, all replicas and the simulator itself, so only the differences mean much.

| Build | Seed 1 | Seed 2 | Seed 3 | Added |
|---|---|---|---|---|
| The parent of `c526e838` | 52,002 | 51,962 | 52,065 | |
| `c526e838`, with clients' receipts | 53,008 | 53,007 | 53,123 | 1,040 |
| `f49dc6e6`, patched to give no receipts | 54,183 | 54,195 | 54,253 | |
| The same, with clients' receipts | 54,357 | 54,374 | 54,425 | 175 |
| The same, with witnesses too | 54,561 | 54,420 | 54,545 | 120 |

So giving and keeping a receipt takes only 175 of the 1,040 instructions. About 500 are in `memcpy`, probably because requests, answers and the simulator's events grew and are moved by value. That is where to look for a gain.
About 100 seem to be the simulator's check for false alarms. The simulator encodes no client's frames, so the figures leave out about 18 bytes in each response.

The witnesses' cost goes by time and not by load: at most 15 messages a second from a busy group, and one log record each 800 ms at a witness. Each election adds three questions and their answers.

Real processes showed nothing through the noise. We ran three clusters of nine nodes side by side, at 5,000 operations a second each, and took the nodes' CPU time for one operation:

| Run | No receipts | Clients' receipts | Witnesses too |
|---|---|---|---|
| 1 | 197 µs | 191 µs | 188 µs |
| 2 | 161 µs | 160 µs | 157 µs |
| 3 | 174 µs | 180 µs | 178 µs |

In five further runs the computer's load passed 250, and all three clusters failed a third to two thirds of their requests. Before that we ran the three in turn, five times at 20,000 a second, while the load fell from 200 to 70.
They took 58 to 85, 56 to 90 and 57 to 141 µs, and eight of those fifteen runs had failed requests. Witnesses looked dear in the last three rounds, which is why we then ran them side by side. No run had a wrong answer.

We have not measured a large cluster, in which a busy leader keeps up to three more connections for each group.

## Replaced tests

The witnesses' messages shift the simulator's random timing, and three tests with a fixed seed then failed. We ran each on other seeds, with witnesses and without.

| Test | Before | Seeds that failed, without witnesses and with | Now |
|---|---|---|---|
| `a_busy_edge_soon_goes_round_a_small_cluster` | After exactly 12 s, the fullest machine has under 1.3 times the mean. But that figure swings between 1.0 and 1.6 with each round of the edge | 6 of 12, and 6 of 12 | It is under 1.2 at some second of the first 11. All 24 runs pass. It fails if balancing stops after 5 s. It no longer bounds the figure at 12 s |
| `nothing_is_copied_when_every_disk_is_full` | Four reports make exactly four editions of the roster. But reports that arrive together share one | 4 of 12, and 0 of 12 | They make at most four, and the machines, groups, settings and extensions must be exactly as expected |
| `balance_follows_the_busy_depot_and_data_stays_even` | One run keeps three figures under their limits | 5 of 48, and 9 of 48. The mean peak of the load was 2.61 and 2.58 | The same limits hold for the mean of seeds 0 to 2. It fails if balancing stops when the busy depot changes |

The last is more lenient toward a single run: seed 0 has a load of 3.53 times the mean in one second, against a limit of 3.12, and seed 1 has 1.36 times the mean of the data, against 1.3.
The balancer exceeded those limits without witnesses too, and 48 seeds are too few to tell whether it now does so more often.
