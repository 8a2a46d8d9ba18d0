# One planner of edges and leads

**Status: built and measured once, and not in the product.** It meets a tenfold step in the simulator, where today's balancing does not. On real nodes it was no clear gain, and it was worse in the
first seconds on 300. The code, with its tests and pages, is [`patches/one-planner.patch`](patches/one-planner.patch).

**The problem.** Each leader [decides for itself](gathering-edges.md) what to give away, for one of eight reasons, and each reason has rules against undoing the others. A light load is gathered on three or four leaders, which
a tenfold step then overwhelms. Followers' work is not counted, and requests and depots are [dispersed by measures that disagree](bug-66-all-edges-in-one-group.md#what-is-still-open).
`sim/tests/sim/surges.rs` shows that the step is not settled in 3 s, with 143 handoffs in those and 66 in the next three, and is expected to fail. No request fails in it. With text keys some do, as below.

## The design

- Each leader that has edges or many requests reports its demand to the roster's leader four times a second. That includes what its group refuses and what its followers serve, but not what a machine's queue refuses
  or a client holds back. Idle groups are known from gossip, so an idle cluster sends nothing new.
- The plan is a pure function of those reports: a local search that lowers one cost. Its terms are the square of each machine's work (a follower has 0.3) times its measured slowness, that of each host's, a constant for each
  group with edges, each pair of machines' excess share of depots and of requests, edges in a group that lacks a member, and edges on full machines.
- A step must gain more than noise could, and must be found again in two to eight successive plans. Nothing is logged. Without a leader of the roster, or before format 8, no edge moves for load.
- A busy lead does not go home. Cold data, interior nodes, bulk loads and the first deal stay with the leaders.
- It deletes `cluster/load/placement`, `bid`, `tenure`, `trickle` and the relief of leads. The handicap lives on as the measured slowness.

## In the simulator

24 machines with the cost model, 100 uneven depots, and 20 s of a light load before ten times as much. A is a batch rate of 1,000 and a step to 20,000 a second. B is 700 and 21,000, with queues of 4,000.
Each cell is one run of one seed, over the 10 s after the step. Keys are text unless the row says otherwise.

| | Failed, A; B | Handoffs after the third second, A; B |
|---|---|---|
| Today | 4,584; 5,895 | 101; 160 |
| The planner, with a fixed unit of one batch rate | 46,034; 9,063 | 119; 86 |
| A light load is divided into smaller units, down to a third of that. Binary keys | 0; 0 | 26; 21 |
| Even an urgent plan must be found twice, steps must gain more, and a machine that gives edges measures no slowness. Binary keys | 0; 0 | 5; 5 |
| The patch as it is | 0; 0 | 5; 34 |

**So planning alone made the step worse, and placing ahead cured it.** By the time that any plan can act, overloaded leaders are losing their leads, which probably hurts because their successors know of no edges.
We did not try the smaller unit in today's balancing. It may give most of this gain in a few lines.

The fourth row's five handoffs were not ordered by the planner: interior nodes follow their edges, and cold runs go to empty machines. The test of bug 66 passes with the planner.

The pure function was also run for 300 machines at 500,000 a second, with no cold data moved. Today's figures are [the earlier ones](gathering-edges.md#measured), whose moves include the time before records expire.

| Retention | Fullest disk over the mean: today; planner | Edges moved a second |
|---|---|---|
| A week | 1.08; 1.08 | 0.03; 0.03 |
| Eight hours | 1.17; 1.18 | 0.40; 0.30 |

## On real nodes

One virtual machine of 32 cores that ran nothing else, with release builds in turn and a fresh cluster for each run. Both runs of each are shown. No answer was wrong. The host kept our processors waiting for 3 to 21 s in
each of today's rounds, and for 10 to 26 s in the planner's, which were longer. Apart from the step, `tools/measure --nodes N --server-cores … -- --preload 1000000 …` gives the same loads, for 8 s on six nodes and 16 s otherwise.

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

## What is left

1. **The second wave of handoffs,** 6 to 10 s after the real step. We have not found its cause. Case B with text keys has a smaller one, of 23 in its fifth second. Log each plan's steps first.
2. **The first seconds on 300 nodes.** We suspect that one plan gathers all the scattered edges at once, and as urgent, which cuts closer to the arriving keys. Only a leader with too much work should hurry.
3. **`goodput::overload_does_not_feed_itself_on_slow_cores` fails** with the patch: 84% of the peak, where it demands 85%. Edges move while all machines share one bottleneck.
   Seed 10579 of `failed-seeds.txt` also fails, with a false alarm of a slow disk, which we did not look into.
4. **Raise `GREATEST_UNIT`,** which was the one clear gain on 300 nodes, after checking it with scanners and on small hosts.
5. **Interior nodes and cold runs** made about 0.7 handoffs a second after the simulated step, so 0.1 needs a change to those too.
6. An edge cannot move for 2.5 s after any has arrived in its group, and a quiet depot in a very busy group is seldom sampled. Nothing reserves room for a lost zone in a cluster whose every machine leads. Bugs 70 and 106 concern the roster's seats, and are untouched.

The patch changes these tests, which need a second reader when it is taken up:

| Test | Change |
|---|---|
| `edges_move_on_to_fill_every_disk_…` | It demands over 40 handoffs in 40 s, and the planner made 27. It gets 80 s, with its other limits checked after each half |
| `edges_gather_on_few_hosts_…` | Up to 9 leaders and not 8, and up to 1.8 batch rates each and not 1.7. That is weaker |
| `dispersed_edges_stay_…` | It counts every offer of an edge, and not only those to a successor |
| `no_leader_is_added_while_all_machines_share_a_bottleneck`, `no_move_for_load_invites_the_move_back` | Deleted with their rules. Tests of the planner demand that it comes to rest |
| Two tests of the gauge | They assert the slowness in place of the strain and of a deleted method |
