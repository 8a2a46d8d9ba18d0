# Bug 170: the cluster's clock gained, and records expired early

The story `retention` sets every wall clock two minutes ahead. With seed 52711, on a box with a load of 150 on 32 cores, records went up to two seconds before their time.
[The anchor](../clock-jumps.md) should prevent that, but is only as good as the cluster's clock.

## The cause

A turn reads the time once, and then reads its peers' sockets. If the thread loses its core between the two, it finds envelopes that were sent after its `now`. Their readings were taken to hold at `now`,
so the clock gained the difference. Every other machine then jumped forward to it, and nothing ever takes a gain back. The simulator cannot show it, since there an event and its time are one.

The new story `steady-clock` compares stamps with the box's own clock under short faults. In its first 95 s the clock had gained 221, 643 and 920 ms in three runs. At 1%, the clocks would differ by five minutes
after eight hours, and **expiry would stop although no clock is wrong**. A machine that was frozen for long at that moment would have moved the clock by all of it at once.

## Options

| Option | |
|---|---|
| Read the time anew for each envelope, and for the rest of the turn | Written first, and dropped unrun. `Lateness` notes one delay for each poll, so a pause within a turn would go unnoted, and count as the silence of peers |
| Subtract the delay from the envelope's reading | The receiver's clock could then be behind what it has just heard, such as the leap of a recovery |
| **Tell the clock when the envelope was read** | Chosen. It shows the reading at once, and runs on from it only from that moment. It costs one reading of the monotonic clock for each envelope, and changes no seed |

With that the same three runs, at the same time on the same box, gained nothing.

## Tests

The unit test in `base/clock.rs` has the arithmetic. `the_clusters_clock_gains_nothing_when_machines_are_paused` has real processes, and failed in only one run of three without the fix, by 8 ms. `steady-clock` failed in all three.
