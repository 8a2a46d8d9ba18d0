# One budget for the index's background work

Each leader took 192 pages of a build in each tick, and eight pages of debts, whatever its machine was doing ([796](bugs/796-index-build-does-not-give-way.md), [801](bugs/801-index-stays-behind-on-an-idle-cluster.md)).
Now a machine rests after each page (`cluster/load/budget.rs`). With clients, the rest begins long, shrinks while that does no harm, and grows while requests queue or the thread waits for a core longer than it runs. Copies, sealing, counts and purges are not in this budget yet.

| Option | Verdict |
|---|---|
| Pause while the machine's own requests queue | The machines that take the cores have no requests |
| Have busy leaders tell the others through the roster's leader | It needs a new message, and would slow all machines for one. Not built |
| Go by the share of time spent waiting for a core | A throttled machine hardly waits, however short the cores are. The ratio of waiting to running does not depend on its load |
| Take the groups' rates as the sign of clients | **Built, and wrong.** Entries count in those rates, so a build on 60 crowded nodes gave way to itself after the load had ended, at about 70,000 records a second where `d796e2ab` made 200,000. It goes by groups with edges now, so a load of reads alone is spared only on the machines where it queues |
| Show it in the simulator | Its costs are by message, so a build only tripled the p99 there, from 9 to 24 ms. With the budget that was 11 ms, but its tiny pages made the sort slower than the inserts. The test gives the machine its readings instead |

A follower now also sends a heartbeat as soon as it needs a pause. An older test had passed only by the phase of the ticks.

## What was outside it

With the budget at its slowest, a build on 60 nodes still took about one of their four cores, and the slowest answer came in its first second. These parts went at full speed. We found them by reading, and by the nodes' counters. They were [timed only together](bugs/796-index-build-does-not-give-way.md).

| Part | What it cost | Now |
|---|---|---|
| Cutting the index's range | All groups asked in their first tick: 240 handoffs on 60 nodes, or 1,200 on 300. The first all go through one group, and every machine hears of each | With clients, each cut has a random time, and the cluster's are 25 ms apart on average. On 300 nodes, sending waits 32 s for that, while the groups sort |
| The questions of `set parcel-index` | Every group was asked ten times a second | The pause grows to a second |
| [Keeping abreast](sorted-index-build.md#the-design) | The roster's leader was asked 10,000 times a second, even while all were sorting | A group asks when its reach has changed, ever less often while it waits in vain, and otherwise twice a second |
| Repeats of a query that spans several groups, or is refused | Only the first sending was charged, and a refused query came again in every tick | Each repeat costs a page. After refusals it waits for up to eight ticks, on average |
| **Storing the entries** | Groups that keep abreast all send to the same few. By arithmetic, 600 groups had 150 MB under way for about four leaders, each sender within its own budget | All groups together have about 192 queries under way, and at least one each. A receiver charges each to its own budget, before its own work, and refuses once it owes 16 pages |
| The count of records to go | It was the leader's own, and a new leader sorts again | The group logs it as it falls, from format 11 |

We did not have all machines slow down when gossip says that a leader of edges is congested. On noisy hosts that is nearly always so, and by arithmetic a build of 4 billion records would then take 40 minutes at the least.

## What stands in the way

- **A few groups store all the entries at any moment,** so a larger cluster builds no faster. At a million entries a second for each of about four, 4 billion take a quarter of an hour, and far longer if those machines are pressed. That is arithmetic. The next design has several fronts: each group begins its merge at the same few places in the index, and sends from each in turn.
- **The budget feels no latency.** It goes by queues that have stood for 60 ms and by the wait for a core. So on a crowded computer it is always at its slowest, and elsewhere it cannot tell a p99 of 10 ms from one of 50.
- Only groups with edges are a sign of clients, and sealing, copies, counts and purges are still not in this budget.
- The count of records to go stands still while a new leader sorts again, and is too low in a group that is handed unindexed leaves.
