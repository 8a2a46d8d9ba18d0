# A sudden load

## The problem

Three nodes on 8 cores, offered 600,000 operations a second with no warm-up, had a p99 of 114 ms where `53923e61` had 20 ([short-turns](short-turns.md)). Six failed hundreds of thousands of 1,000,000 a second,
and a tenfold overload of twelve was served seconds late ([windows](windows.md#what-is-left)).

Timelines showed that it was worse than that. One run in six at 600,000 failed 723,000 requests. Each stall began with the first plan, and the slowest answer then grew by 200 ms in every 200 ms.

## Handoffs held each other up

- A cut ahead of an edge needs three windows in which its keys rose. A new load has not had them, so each edge moved with up to a megabyte of its busiest leaves.
- All the runs of a plan were let go at once, but a receiver takes one giver's payloads in turn.
- The receiver kept only 32 first pieces that came before their turn. The others were sent again after 200 ms. By reading, later ones had taken their places by then, so about one handoff ended in each 200 ms.

Now **a run waits for its turn before it is let go,** while it is still served (`handoff/offer.rs`). One that needs several pieces travels alone, and others up to 32 at a time. A spot takes at most 32 KiB of leaves with it, or else one leaf.
Orders and offers no longer wait for ticks.

## The first plan was late and wrong

We logged every plan of six real nodes. These changes were not measured apart.

| What the log showed | Change |
|---|---|
| The plan at 0.3 s moved the preload's dead edges, since samples count for two seconds | A place loses its share once five samples that it should have had are missing |
| The real edges were known after three windows, and moved at 1.3 s | A depot's end is an edge after one window with eight writes |
| A group that had been idle reported nothing in its first busy window, and was sent more | A step shows at once if two windows together are twice the rate. The end of a stall is not |
| A group that had taken an edge could give none for 2.5 s, and counted arrivals twice | The samples tell how much of an arriving spot has come. The other spots stay free to move |
| The swamped leader reported its capacity, and was relieved in three plans | A leader with a backlog and twice the mean rate counts double, and one plan is enough |
| That leader reported no backlog, since its queue had to be long in every turn of a window | It must have been long for 125 ms more than it was short. A wait in the sockets still does not count |
| A hurried cut was 310 ms ahead | 125 ms |

The first useful plan now comes 0.3 to 0.5 s after the load. The samples are also kept in order, and keys are copied only for an edge that moves. The end of a window then took a group 0.46 ms at the median, and 1.0 at the 90th percentile, on a busy computer. Earlier profiles had 2.4 to 5 ms for a machine's two groups.

We did not make a load find its edges spread already. The generator begins 0.1 s after its preload, so no plan has the time, and the first deal divides records and not edges.

## On a quiet computer

A 32-core EPYC, with fresh clusters, a million records, 14 pipelined clients and builds with 16 codegen units. The first two columns took turns, and so did the last two. No answer was wrong.
The last column has all of the above but the 125 ms of backlog, and let only one piece's worth of runs travel together. It also has half an hour of other changes, with one shard to a node.

| | `53923e61` | `7f1aaccd` | Handoffs alone, `0d81d695` | With the planner's changes |
|---|---|---|---|---|
| 3 nodes, 600,000/s: p99, ms | 45, 26, 39, 28, 18, 37 | 77, **5,014**, 379, 121, 63, 131 | 11, 10, 16 | Lost from the output. One run's slowest answer took 39 |
| The same with two shards each, which is the default there | | | | **66, 467, 47** |
| 6 nodes, 1,000,000/s: thousands failed | 316, 490, 337 | 1,447, 2,929, 3,292 | 260, 82, 0 | 0, 0, 0, 0 |
| Seconds until the first backlog was gone | | | over 8, 6.5, 4.5 | 3.5, 3, 5, 6 |

The host withheld 22 s of processor time in the round with 467, and the 6 nodes' answers then stayed at 0.6 to 1 s. The generator was up to half a second late at 1,000,000.
So nothing fails, but **six nodes are not settled in 3 s.** The keys from before the first cut stay with the swamped leader, and the cluster has little to spare. Edges went on moving for up to 10 s.
We do not know why two shards are worse. They take 11 µs for an operation and not 9.5, which is 6.7 of the 8 cores.

## Handoffs afterwards

From the eleventh second to the twentieth, those six nodes moved no edge, and **2.8 interior nodes a second.** Each follows its edge once, when 128 leaves have been written there, and no request waits for it. The target of 0.1 is missed.
Waiting longer would only put those handoffs off. Moving runs of interior nodes might cut them tenfold, but a quiet depot's neighbours have other homes. We did not try it.

The tenfold step of 24 [slowed nodes](patches/slowed-nodes.patch) failed nothing in two runs. After 33 s of light load, on a busy computer, it moved no edge and 3 interior nodes in 16 s, and the slowest answer took 100 ms.
After only 16 s, on the quiet one, it had 122 handoffs in 20 s and 287 ms. We think that groups were joined when the preload's peak was forgotten, as the other run's log shows at 30 s.

## A tenfold overload

Twelve nodes on two cores. Logs of the windows showed thousands of requests in flight for each client and group, before any answer had told of a queue. A new window had 1,024 places, and doubled for each 100 ms of the silence that this caused.
The generator also queued an operation by a guess at its key, which is mostly wrong in an overload, so it waited again in the router. It now looks at the real key.

| p99 of what was served, ms | Busy computer, 10 clients | The same, 20 clients | Quiet, 20 clients |
|---|---|---|---|
| Before | 4,686, 2,671 | | 1,466 |
| The generator's real keys | 1,417 | | |
| Besides: no doubling in silence | 729, 379 | | |
| Or first windows of 128 | 348 | | |
| Or both; with 256 | 449; 332 | | |
| Or the first size divided by the windows in use, **kept** | 528 | 1,024 | 1,114, 1,958, 1,589 |
| With that, no doubling for 0.5 s after any answer tells of a wait of 40 ms, **kept** | | 461, 590, **2,671, 2,802** | not run |

First windows of 128 that doubled in 200 ms failed four of the client's tests, such as that of a link which slows to 3 s. The two rules that we kept change little for a client of one leader.
The quiet runs served 346,000 to 397,000 a second, and were normal 0.4 s after the overload. The last two runs of the final code served only 135,000, while the computer had a load of 180.
**The limit of 500 ms is not shown to be met,** and the final code needs a quiet run.
Even in the steady state the slowest answers take 400 ms, of which the machine reports a quarter. A turn of 2,048 requests is long on a sixth of a core, and a request needs several. Bounding turns by time is the next thing to try.

## Shards

The planner takes shards for machines, so a heavy load is led by all of them. It adds a little for work on shards of one node, counts pairs of nodes and not of machines, and divides a light load as for so many nodes.
In its tests three nodes of four shards lead 100,000 a second with three or four shards, and 2,000,000 with all twelve.

## Stripes

[This patch](patches/stripes.patch) has the generator's clients store depot 1 as several depots, by a hash of the key, and merge their scans. Twelve nodes, slowed twelve times, were offered 150,000 a second of the standard mix on that depot alone.
One stripe is the product as it is, with reads from followers.

| Stripes | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Thousands served a second, quiet computer, over all 12 s | 32 | 47 | 72 | 93 |
| Busy computer, the last 6 s. No answer was wrong | 31 | | 76 | |

Each is one run, and the first row's count of wrong answers was not kept. Four stripes serve 2.3 times as much on four times the machines, since each scan asks them all.
**They are not in the product.** One group on hosts of four cores served 470,000 a second, and the busiest depot needs 425,000. That is a thin margin, and stripes are the way to widen it.
But roles, retention, range deletes, the feed, the parcel index, backups and every client would have to know a depot's stripes, and a scan would need all their groups.
A customer gets more than this gain, with no such cost, by giving each hall of a large depot a number of its own.

## An overload in `status`

Seed 93000441 refused a put as overload, and `status` said nothing. It now has a note for half a minute. It is no *problem*, since a bulk load is slowed down in that way.
That seed no longer takes the same course, so `a_backlog_that_lasts_is_refused_as_overload` checks the note.

Two seeds failed with the first change alone, and took other courses after the second. In sharded seed 54 the roster's group logged entries for ever, which was a fault of shards and is mended.
In 76002095 a leader with a hung store refused a put while a follower seems to have been overrun. The simulator's check has since come to count such followers.

## Tests

`many_runs_for_one_receiver_…` stalls for 208 ms without the turns. In `a_flood_that_follows_other_work_…` one machine still has every write after a second, without the first two changes to the samples.
`overload_does_not_feed_itself_on_slow_cores` passes with 10 of the seeds 0 to 11. With 3 and 5, up to 25 handoffs fall into the start of the overload, and the goodput is then 76 and 82% of the peak. That has [since been mended](at-the-limit.md#moves-just-before-an-overload).

## Replaced tests

| Test | Change |
|---|---|
| The simulated operator's check that `status` admits a failed request | A refusal as overload now passes if the keys are long and `status` has the note, **which is weaker** |
| `a_step_shows_in_full_after_two_windows_…` | It demands the step after one |
| The tests of the reserve of sessions | See [bug 48](bugs/48-invented-sessions.md#a-larger-share-for-a-proxy) |
