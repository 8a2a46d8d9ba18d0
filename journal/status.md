# When `status` may say that all is well

`status` used to ask one question of each group: has it a leader? An outside review showed clusters in which every group had one, `status` said
"All is well", and a range was served by nobody or by two groups. It also showed a command that was run for two machines of three, after which
`status` offered nothing. The console and the alerts knew no more than `status`.

## Proving that the ranges cover every key once

A machine may hold millions of leaves, so whatever it reports must have a fixed size. And a census is no snapshot: machines answer at different
moments, and the review counted 10 to 20 handoffs a second on 300 machines. So nearly every census of a large cluster catches some range on both sides of a move, or on neither.

| Option | Verdict |
|---|---|
| Each leader lists its ranges | Not built. The list grows with every handoff |
| One checksum for each group, summed | Not built. A sum that telescopes shows a tiling exactly, but any one move spoils it, and a busy cluster always has one |
| The same, corrected by a running checksum of what each pair of groups has handed over | Not built. It is exact in one look, but it adds to the replicated state, and the report grows with a group's partners |
| The same sum in 128 buckets, and several looks | Chosen. A move spoils two buckets for one look, and a gap spoils the same two for ever |

A range adds the hash of its high key and subtracts that of its low key (`core/src/base/coverage.rs`). That costs two hashes when a leaf comes or goes, and nothing for an
insert. The census is satisfied once it has seen each bucket balance, in any look, so noise can delay its verdict but can hardly hide a gap. By arithmetic, a false
alarm needs one bucket to be spoilt in ten looks running. With 2 moves caught in each look that is one census in 10^13, with 10 it is one in 2 million, and with 30 it is one in 150.

The other troubles turned out to have the same shape: each is normal for a moment, and wrong if the very same one lasts. So there is one list of anomalies, and one rule for believing them
(`census/src/anomaly.rs`). We had first meant each leader to time its open handoffs. But a restart would have reset that clock, and the rule needs none.

Prometheus cannot add the checksums itself, since it scrapes machines many seconds apart. The roster's leader exports the verdict of a census instead.

## Advice as a value

The advice was text, so nothing could follow it but a person. It is now an enum, which the text is made from, and the simulator has an operator who knows
nothing else. The advice depends only on the cluster's present state. That is why it survives a command that was run in part: the old code counted a replica
that was catching up neither as sound nor as in need of help, and so took its group for hopeless.

The seeds' two older uses of `vouch` stay. One vouches at random moments, and the other does so within 300 ms of a power cut and demands service 1.5 s later. Both
know more than an operator could, but neither waits to be asked, so each tests something that the operator does not.

## What we got wrong

- **We thought that coverage, handoffs and unreadable leaves were the whole list.** In the operator's first 1,500 seeds, six had a scan refused while `status` listed nothing. In the one that we
  traced, a partition ran between two sets of machines that shared no group. Machines now report the groups that they cannot reach.
- **That arithmetic took moves to be independent.** In seed 1302, a tree of a few leaves had 79 handoffs in 2.3 s, and one bucket was off in ten looks running. A gap leaves its bucket off by
  the same amount every time, and a leaf that is now missed and now counted twice does not. So a bucket whose imbalance changes now needs 30 looks.
- **The first command for an unreadable leaf named one leaf.** Writes go on in such a leaf, and it goes on splitting, so the operator was still deleting pieces after a minute. It now names a whole run.
- **The first check for false alarms let no time pass between looks.** It failed 5 seeds of 400, on an election or a commit that was under way at that instant. The check was
  wrong, was never committed, and now pauses as `status` does.
- **The operator first asked `status` again only after a request had failed.** In seed 3969 a handoff of 100-byte pieces took over 8 s, outlasted a scan, and ended just before that
  `status` did, which was then rightly content. The operator now also runs `status` while a request is overdue, and there it does report that handoff. A request that fails
  with no admission at either time is still a violation.
- **A test hung all three disks of a group, and expected a leader that commits nothing.** It got elections without end, because each machine tries to hand over what it leads. The anomaly needs
  followers that lead nothing.

## The runs

While it and the store were changing, the operator was in 7,000 seeds, over six versions, and about one seed in five has an incident. Eleven of them failed on `status`: the six of the partition,
and seeds 1302, 2023, 2384, 2463 and 3969. The last 1,500 had no such failure. Each test in `sim/tests/sim/status.rs` fails if the census believes no anomaly.

## What it cannot see

A page that nobody has read since it was damaged, a hung disk that nothing has been written to, and a partition that no request has had to cross. And a leaf that becomes
unreadable on all three replicas *after* its group has let go of it is reported as a stuck handoff, but no command frees its keys.
