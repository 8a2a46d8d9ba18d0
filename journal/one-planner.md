# One planner of edges and leads

**Status: in the product.** The first version met a tenfold step in the simulator and was no clear gain on real nodes. [The second](#the-second-version) mends the faults that its plans' logs showed.

**The problem.** Each leader [decided for itself](gathering-edges.md) what to give away, for one of eight reasons, and each reason had rules against undoing the others. That is called *today* below. A light load is gathered on three or four leaders, which
a tenfold step then overwhelms. Followers' work is not counted, and requests and depots are [dispersed by measures that disagree](bugs/66-all-edges-in-one-group.md#what-is-still-open).
In `sim/tests/sim/surges.rs` the step was not settled in 3 s, with 143 handoffs in those and 66 in the next three. No request failed in it. With text keys some do, as below.

## The design

- Each leader that has edges or many requests reports its demand to the roster's leader four times a second. That includes what its group refuses and what its followers serve, but not what a machine's queue refuses
  or a client holds back. Idle groups are known from gossip, so an idle cluster sends nothing new.
- The plan is a pure function of those reports: a local search that lowers one cost. Its terms are the square of each machine's work (a follower has 0.3) times its measured slowness, that of each host's, a constant for each
  group with edges, each pair of machines' excess share of depots and of requests, edges in a group that lacks a member, and edges on full machines.
- A step must gain more than noise could, and must be found again in two to eight successive plans. Nothing is logged. Without a leader of the roster, or before format 8, no edge moves for load.
- A busy lead does not go home. Cold data, interior nodes, bulk loads and the first deal stay with the leaders.
- It deletes `cluster/load/placement`, `bid`, `tenure`, `trickle` and the relief of leads. The handicap lives on as the measured slowness.

## The first version in the simulator

24 machines with the cost model, 100 uneven depots, and 20 s of a light load before ten times as much. A is a batch rate of 1,000 and a step to 20,000 a second. B is 700 and 21,000, with queues of 4,000.
Each cell is one run of one seed, over the 10 s after the step. Keys are text unless the row says otherwise.

| | Failed, A; B | Handoffs after the third second, A; B |
|---|---|---|
| Today | 4,584; 5,895 | 101; 160 |
| The planner, with a fixed unit of one batch rate | 46,034; 9,063 | 119; 86 |
| A light load is divided into smaller units, down to a third of that. Binary keys | 0; 0 | 26; 21 |
| Even an urgent plan must be found twice, steps must gain more, and a machine that gives edges measures no slowness. Binary keys | 0; 0 | 5; 5 |
| The first version as it stood | 0; 0 | 5; 34 |

**So planning alone made the step worse, and placing ahead cured it.** By the time that any plan can act, overloaded leaders are losing their leads, which probably hurts because their successors know of no edges.
We did not try the smaller unit in today's balancing. It may give most of this gain in a few lines.

The fourth row's five handoffs were not ordered by the planner: interior nodes follow their edges, and cold runs go to empty machines. The test of bug 66 passes with the planner.

The pure function was also run for 300 machines at 500,000 a second, with no cold data moved. Today's figures are [the earlier ones](gathering-edges.md#measured), whose moves include the time before records expire.

| Retention | Fullest disk over the mean: today; planner | Edges moved a second |
|---|---|---|
| A week | 1.08; 1.08 | 0.03; 0.03 |
| Eight hours | 1.17; 1.18 | 0.40; 0.30 |

## The first version on real nodes

One virtual machine of 32 cores that ran nothing else, with release builds in turn and a fresh cluster for each run. Both runs of each are shown. No answer was wrong. The host kept our processors waiting for 3 to 21 s in
each of today's rounds, and for 10 to 26 s in the planner's, which were longer. Apart from the step, `tools/measure/load --nodes N --server-cores … -- --preload 1000000 …` gives the same loads, for 8 s on six nodes and 16 s otherwise.

| Load | Figure | Today | Planner | Its greatest unit 2.5 times as large |
|---|---|---|---|---|
| 300 nodes on 22 cores, 500,000 a second, 14 pipelined clients | p99 of the first 10 s, ms | 42, 51 | **334, 155** | 162, 211 |
| | p99 afterwards | 42, 32 | 41, 34 | **27, 25** |
| | Median | 23, 21 | 25, 23 | 19, 14 |
| | Groups with over 1% of the load | 18, 22 | 25, 18 | 14, 11 |
| 90 nodes on 20 cores, 150,000 a second, 2,700 scanners | p99 after 10 s, ms | 13, 18 | 16, 19 | |
| | CPU for an operation, µs | 86, 92 | 91, 88 | |
| 6 nodes on 8 cores, 1,000,000 a second at once | Thousands failed | 820, 1,419 | 515, 332 | |
| | Thousands served a second | 848, 817 | 884, 883 | |
| 24 slowed nodes, from 3,600 a second to 36,000 | p99 of the first 10 s, ms | 103, 94 | 88, 89 | |
| | Handoffs in seconds 0 to 3 | 160, 166 | 136, 105 | |
| | 3 to 6 | 69, 71 | 22, 19 | |
| | 6 to 10 | 46, 14 | **118, 176** | |
| | 10 to 20 | 22, 25 | 26, 25 | |

Requests failed only on six nodes. A slowed node's thread sleeps until it has a twentieth of a core, and its batch rate is a twentieth. Its queue kept its full length, and the light load lasted only 14 s.
With that, today's balancing failed nothing either, so these runs do not show the failure that the planner is meant to cure.

None of the aims was reached: 15 ms on 300 nodes, no failure on six, and a step that is settled in 3 s with 0.1 handoffs a second afterwards.

## Wrong guesses

- **A thread that is busy for 90% of the time is not at its capacity.** Batches shrink to fill its time. Sound machines called themselves slow, and were emptied seconds after a step. A busy thread now counts only while other leaders' are at ease.
- **The first report of a surge is of only some groups.** A plan made at once sent more edges to the others, whose rates rose a window later.

## The second version

We logged every plan, step and offer of real nodes: 24 slowed ones under the step, and 90 on a computer with three times as much work as cores. Each run is a single one, and only its counts mean anything.

| What the log showed | Change | What it gave by itself |
|---|---|---|
| The unit stopped growing at one batch rate, so the step divided every group | The unit is a tenth of the load, from 0.3 to 3 batch rates. A load and ten times as much have one layout | No edge moved at the step, where 6 to 130 had |
| The unit followed the peak, so a preload set the layout, and 30 s later everything moved | The unit follows the present load. The peak only lowers what the joining of groups saves | Not measured alone |
| **Only 60 edges of 200 were known.** Writes at an edge inside a bulk load's range were taken for the load's, and kept the range alive for good. Today's balancing has this fault too | A range ends when it is read, or after 10 s | All 200 were known |
| Quiet depots were found one by one for ten seconds, and each find was a reason for more moves | Each depot's first write in a window is sampled, with no weight | All are found in three windows |
| **The second wave, first cause.** A busy group was emptied into a slight one, since that saves a group just as the opposite move does. Its stray writes then made it the slight one | The lighter group moves, and slight groups are looked at first | On 90 nodes, no wave of 100 edges in each second |
| **Second cause.** Reads and late writes trail behind an edge. They were taken to stay where they are, so moving the edge away from them always gained. Depot 1 moved three times in eight seconds | They count as the edge's own, up to as much again | No whole group moved to an idle one |
| Scanners that had fallen behind made 900 edges of 200 depots | Inside a depot, only a leaf that keeps splitting is an edge | Not measured alone |
| The last leaves of an edge that had left were moved as an edge, and fetched back when empty | They are no edge for 2.5 s | 6 moves and 6 merges fewer in 90 simulated seconds |
| In an overload, 36 edges moved to even out what pairs of machines would stop | While most requests meet a backlog, only even work counts, and a step must gain ten times as much | `overload_does_not_feed_itself_on_slow_cores` passes |
| Edges left a full machine for an idle group of the same machines, whose report was older | A group is as full as the newest report of any member | 27 handoffs became 14, with disks as even |
| Edges left a full group for another, whose stay then began again | They go only to groups that are not full | The fullest disk at eight hours' retention: 1.24 to 1.16 |
| An interior node followed each move of its edge, 22 leaves later | It follows two thirds of all its children, and at least 128 | 3 handoffs in the 20 s after the step |
| Busy leaders copied a megabyte four times a second to fill empty machines | Only leaders that are not busy do | Not measured alone |
| All orders of a plan with a large gain were urgent | Only a leader with a backlog, or over five batch rates, hurries | Not measured alone |

**Where every machine leads,** a group costs a fifth as much, and the square of each group's rate is added. So each leader divides its work between its two groups, whose successors differ, and a lost zone's load falls on both survivors.
With that term alone, and groups at their full cost, three machines came to rest at 850, 510 and 670 requests a second.

**A wrong guess.** We took the second wave for an effect of the measured slowness. That was 1.0 in every log.

**The price.** Larger groups fill their disks faster. With eight hours' retention 0.54 edges move each second, where today's moved 0.40, and the fullest disk is the same. With a week's it is 0.04 and 1.09.

## The second version on real nodes

One virtual machine of 32 cores that ran nothing else, with `tools/measure/surge`, release builds in turn and a fresh cluster for each run. Both builds are from before [the windows](windows.md), and the planner's has [the excuse for busy machines](one-judge.md).
Both runs of each are shown, and no answer was wrong. The host kept our processors waiting for 9 and 0.5 s in today's rounds, and for 18 and 24 s in the planner's.
Nodes are slowed twenty times by [a patch](patches/slowed-nodes.patch), with their queues and batch rates to match, and have their files in memory.

| Load | Figure | Today | Planner |
|---|---|---|---|
| 24 slowed nodes, from 3,600 a second to 36,000 after 36 s | Failed | 0, 0 | 0, 0 |
| | Slowest answer after the step, ms | 1,273, 852 | 469, 723 |
| | Handoffs in its first 3 s | 204, 141 | 9, 1 |
| | Handoffs in the next 17 s | 159, 149 | 10, 2 |
| 300 nodes on 22 cores, 500,000 a second, 14 pipelined clients | p99 of the first 10 s, ms | 25, 101 | 19, **307** |
| | p99 of the next 10 s | 22, 27 | 15, 16 |
| | Handoffs in those | 173, 220 | 9, 8 |
| | Groups with over 1% of the load | 16, 15 | 9, 11 |
| 6 nodes on 8 cores, 1,000,000 a second at once, for 10 s | Thousands failed | 1,456, 829 | **286, 408** |
| | Thousands served a second, from the fourth second | 921, 1,012 | 1,068, 1,044 |
| 24 nodes on 8 cores, 60,000 a second from 2,000 scanners | p99, ms | 5.9, 5.2 | 5.4, 7.3 |
| | CPU for an operation, µs | 88, 92 | 79, 85 |
| | Handoffs, with the preload's | 162, 171 | 265, 217 |
| 300 nodes on 28 cores, 3,000 a second, one run | Longest stall while 150 join, and while 30 are drained, ms | | 141; 33 |

The bold 307 came with eight elections in the first three seconds, whose cause we did not find. On six nodes the load is within a tenth of the peak. Most edges begin in one group, which serves about half of the load in the first second, and the backlog from that was not worked off in time.

| Without tests | Lines | Constants | Durations among them |
|---|---|---|---|
| `cluster/load` and `replica/balance`, before; after | 2,726; 2,667 | 94; 112 | 10; 12 |
| `cluster/health`, with the failure detector, the overlay and the cache of leaders | 1,261; 1,276 | 53; 52 | 37; 34 |

So there is one mechanism where there were eight, but it is no smaller, and it has more constants.

## With the windows

A client now holds back what a leader cannot take, so a leader with a backlog reports its capacity and not its demand. A queue that stays above half of its target for a window counts as a backlog.

The step was run once more, with an unoptimised build on a crowded computer: 24 nodes slowed twelve times, from 2,400 a second to 24,000. Nothing failed, no edge moved, the slowest answer took 105 ms, and two interior nodes moved in 20 s.
Six such nodes that were offered 30,000 at once, which is about their peak, failed 57,000 requests in their first ten seconds. The leader of the three busiest depots reported no more than the others, and was relieved in several steps.

So we tried multiplying the rates of a leader that has a backlog. In the simulator, a flood hit a new cluster. Each cell has two seeds, with the slowest answer in seconds and the handoffs from the fourth second to the twelfth.

| Machines, rate | As it is | Times 1.5 | Times 2.5 | No higher threshold in an overload |
|---|---|---|---|---|
| 6, 13,000 | 2.8, 2.7; 23, 32 | 2.7, 2.7; 13, 29 | 2.7, 2.7; 43, 42 | 2.8, 2.7; 23, 32 |
| 6, 16,000 | 3.7, 3.4; 57, 63 | 3.6, 3.3; 82, 79 | 3.4, 3.3; 98, 80 | 3.7, 3.3; 57, 43 |
| 18, 20,000 | 3.4, 3.7; 84, 106 | 3.6, 3.6; 100, 53 | 3.4, 4.2; 97, 103 | 3.4, 3.7; 84, 106 |

Only one run failed requests, 38 of them, at 2.5 times on 18 machines. None of the changes is a clear gain, and none is kept. The slowest answers are probably for keys from before the first cut, which no later plan can move.

## The busiest depot

Its reads already went to its followers once its leader was short of time ([follower-reads](follower-reads.md)). The planner now counts those reads as the group's demand, and a follower's work as 0.3 of its leader's, so other edges leave all three machines.
For 300 machines the plan leaves under 7,200 requests a second beside the depot, at 500,000 and at 2,500,000 in all. In `surges.rs` a depot steps to 1.2 times what one leader can serve, and no request fails. Stripes were not built.

## What is left

[sudden-load](sudden-load.md) has since dealt with the flood, the hidden demand and the 2.5 s.

- **A flood on a young cluster.** The first plan needs three windows of writes to know the edges, and the keys follow half a second later.
- A leader's true demand could be told from how fast its requests' remaining time shrinks, since that shows their wait in the client. We did not try it.
- When a load stops, groups report that at different times, and one plan of 48 moves was made for nothing.
- An idle machine is taken to be sound until three others have proved slow, so a saturated leader's edges may try a few equally slow machines in turn.
- An edge cannot move for 2.5 s after any has arrived in its group.
- Every idle group offers a cold run in each window while some machine is nearly empty, and most of those offers are declined.
- [Bug 70](bugs/70-repair-doubles-up-in-a-zone.md) concerns the roster's seats, and is untouched.

## Replaced tests

| Test | Change |
|---|---|
| `edges_move_on_to_fill_every_disk_…` | It demanded over 40 handoffs in 40 s, many of them of interior nodes. It now has 80 s and demands 8, **which is weaker**, with binary keys. Its limits on forwards for each handoff and on the disks are the same, and are checked twice |
| `edges_gather_on_few_hosts_…` | Up to 12 leaders and not 8. The load grows 16 times and not 3.3, and a leader may have 5.5 batch rates and not 1.7 |
| `disks_stay_even_with_a_retention_of_eight_hours` | Under 0.65 moves a second and not 0.5, **which is weaker** |
| `machines_that_inherit_a_dead_leaders_groups_…` | It counted only what machines serve, with a limit of 1.17 times the mean where doing nothing gives 1.25. It now counts followers' work too: 1.08, where doing nothing gives at least 1.12 |
| `no_search_restarts_from_the_root_while_every_disk_is_slow` | Its first load is lighter, so that the second must move edges. Its demands are the same |
| `dispersed_edges_stay_…` | It counts every offer of an edge, and not only those to a successor |
| `a_node_follows_its_edge_once_the_edge_has_settled` | It asserts the new rule |
| `no_leader_is_added_while_all_machines_share_a_bottleneck`, `no_move_for_load_invites_the_move_back` | Deleted with their rules. Tests of the planner demand that it comes to rest |
| Two tests of the gauge | They assert the slowness in place of the strain and of a deleted method |
