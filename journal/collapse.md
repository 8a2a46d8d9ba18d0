# Why a return did not end a collapse

When one of three busy nodes froze or was cut off, the others shed up to millions of requests, and went on after its return. [Earlier work](returns.md) had made copies give way to requests, and had not found the cause.

We ran `tools/measure/failover` with three nodes of one core, a cache of 256 MiB, files in memory and 9,000 scanners on 14 connections. Beside it we read each node's counters, processor time and received bytes every second.
The computer's other cores were compiling, so the traces show causes, and each is one run. [The last section but one](#measurements) has the comparison.

## The control

With one node dead from the start, two carried 500,000 requests a second for nine seconds. Then the records outgrew the cache, and waits passed 2 s within twelve more. After a minute they could just carry 370,000.
So the documented runs, at 528,000 with one fault after another, asked the survivors for more than they had. At 430,000 a freeze and a cut of 5 s failed nothing, even before these changes.

**The bug was that the overload outlived the fault.** The node that had returned sat at 5 to 20% of its core and led nothing, for up to 40 s, while the others shed a fifth of the load.

## Causes

| What the trace showed | Cause | Change |
|---|---|---|
| The copy ran at 10 MiB/s, and the node fell further behind, from 625 to 662 MiB in 15 s | It gave way for "at most 30 s" of a backlog. But a calm of 20 ms began a new backlog, and clients' windows make one all the time | A backlog has an age, which calm wears down. A voter's copy gives way for 2 s of it. A queue of 3 ms, which any busy machine has, no longer counts |
| After an absence of 5 s, no group was whole 8 s later | The first 16 MiB of all six groups gave way together | A snapshot never gives way. It is short, and costs less than the log would have |
| Found by reading, and shown in a unit test: windows of 32 KiB in place of 1 MiB | The receiver took the sender's throttle for a slow link. The sender read 4 MiB ahead whatever the window | A sender that has held back times the link itself, and reads ahead only what it has room for. No message changed |
| The survivors' caches fell from 255 MB to 135 for the whole absence | Each of six replicas kept 8 MiB of log for a member that it had outrun | Such a member no longer counts. The caches were back at 255 once the longer log had been given up |
| Each survivor forwarded 2,000 to 5,000 reads a second | A follower gave up on a cold page after 50 ms, and the equally swamped leader read it again | It waits up to 500 ms if both are busy. Next to none were then forwarded |
| The node had caught up after 2.5 s, and led after 5.5. In a long copy it led nothing until the end | It was held until 2.5 s after its last group. Then the planner first spread edges between the survivors, and a leader that runs late hands over no lead | If its peers are congested it is held only while accused. A leader that stood in for it gives the lead back after 200 ms. It led after 2.5 s |
| The first group was whole after 8 s, and the first lead moved after 26 | Groups were copied in the order of their numbers, and it would lead the last two | The groups that it would lead go first. It led after 6 s, on a computer that was too busy for a fair comparison |

In the simulator, a machine that resumed also answered thousands of old questions about reads at once, and stalled the others for 400 ms. Leaders now ask no silent follower while the rest are a majority.

There, at 90% of the survivors' limit, a machine that had been killed, frozen or cut off for 5 s used to lead after 2 to 4 s, and after a freeze not within 10. It now leads within 2 s in all six cases, and the slowest request takes 0.2 to 0.6 s.

## Wrong guesses

- **The client.** We first looked for repeated requests and forwards after the election. There were a few dozen.
- **The planner,** which the earlier entry suspected. It moved next to nothing in the spells of shedding.
- **That the copy itself was dear.** A profile of the survivors during a crawling copy showed no function of it among the first forty.
- **That the windows were the main cause.** With only they and the caches mended, a cut of 55 s still shed 2.5 million requests, against 2.4 million.

## What we did not build

- **Giving any group's lead to the member that has returned.** After a short absence all groups are ready at once, and each leader would see an idle machine.
- **A shorter hold for all.** A machine that freezes every five seconds would get its leads back in an idle cluster too, where nothing is gained.

## Measurements

`e04f9ff2` and `dbeb02b0`, which also has some other work on speed, took turns on a 32-core EPYC. Four clusters ran at once, on eight cores each, and one to five cores were stolen. These are the millions of requests that were shed.

| Case | Before | After |
|---|---|---|
| 360,000/s, frozen for 30 s, and 22 s more | 5.0, 2.2, 2.4 | 0.47, 0.61, 0.74 |
| The same at 400,000/s | 7.2, 4.4, 4.3 | 2.1, 2.8, 2.1 |
| The same at 440,000/s | 8.5, 5.7, 5.4 | 4.5, 4.5, 4.2 |
| 500,000/s, frozen twice for 5 s | 4.8, 2.5, 2.7 | 2.0, 2.0, 2.2 |
| 440,000/s, killed and then frozen for 5 s each | 2.0, 1.0, 0.98 | 1.3, **1.2, 1.0** |

In the 22 s after a long freeze, the old build finished no group's copy, and the new one two to four.

**We chose the rates badly.** All were at or over the survivors' limit on that computer: even at 360,000, waits passed a second before the return in every run. So these runs show less shedding in an overload, and no gain in the last case. **They do not show that nothing fails at 90% of that limit.**
That has been seen only in the simulator, and in two single runs on the shared computer: a freeze and a cut of 5 s at 430,000 a second, with a slowest request of 324 ms, and a kill of 18 s at 390,000 with a cache of 96 MiB, with 371 ms. The old build passed the first too.

## What is left

- **Survivors that are over their limit still shed,** at least until the first groups have been copied, and the copy itself can tip those that are just at it.
- **A long copy is bound by its floor of 40 MiB/s at the receiver,** which had used only a fifth of its core. Sending stored pages as they are would make it cheaper for the survivors.
- **A deficit falls on the busiest group alone,** since one client's windows grow to equal sizes. A quarter of a second of the whole load showed as waits of 1.6 s.
- **The planner spreads edges as soon as a group is whole,** often over a hundred in a second, before the leads have come back.
- **The stall of 5 s in a zone's cut at full size** did not show with 45 nodes, three proxies and TLS on one computer. The slowest request took 789 ms.
- No test covers the order of the copies, the patience with cold pages, or that snapshots do not give way. We wrote one for the last, which passed without the change.
- No real run was longer than 55 s of absence.
