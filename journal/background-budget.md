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
