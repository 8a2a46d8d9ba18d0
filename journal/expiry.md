# Expiry: drop leaves unread, absorb what is left, and trust no one clock

At Tollgate's rate the records turn over in under eight hours (the starting design's figure). So removing them must cost much
less than writing them, and must leave nothing behind. One design was built. The others below were only reasoned about.

## Choices

- **Whose clock.** The median of a group's three clocks would survive one that is slow, but two that are fast would destroy
  data. We take the earliest, from at least a majority. A slow clock then holds back its groups, and `status` says so.
  A full disk can be put right; a deleted record cannot.
- **Late uploads** that are already too old are acknowledged, and expire with the next passes. Refusing them would need a
  replicated horizon, and would give a scanner an error that it can do nothing about.
- **The leaf at the horizon** is left alone for two passes. Cutting it each time would make every replica write it again, for
  every depot. At a busy depot it has wholly expired by then. Only quiet depots are trimmed key by key.
- **Keys without a date** can sort among expired ones: a small eight-byte integer does. Each leaf therefore carries the span
  of such keys. A mere flag would be inherited by everything that splits off an edge.
- **An empty leaf at the head of an extent stays.** Handing it to the left would cost a handoff for each depot and pass. It
  goes only when nothing else is left of its extent.
- **Finding the left neighbour's home** is an ordinary search. That group decides whether the node fits, so nothing is moved
  that cannot then be merged.

## What went wrong

Interior nodes filled up with pieces of one fact and stopped merging, and mending could apply the wrong cure to a leaf that
had widened. The first is in [bugs.md](bugs/unnumbered.md); the second was found by reading. One test on real processes was itself wrong: it deleted the depots
that its scanners were reading back. They now work beside the deleted range.

## Would the tests notice?

Each of these was put in by hand, and seeds 20 to 219 were run. With none of them, no seed failed.

| Fault | Seeds that failed, of 200 |
|---|---|
| The leader trusts its own clock | 15 |
| Leaves with undated keys are dropped unread | 29 |
| A merge takes the left version plus one | 50 |
| A merge ignores a write that overtook it | 0 |

Because of the last row, `sim/tests/sim/merges.rs` stages that race, and it fails with the fault put in. Wrong clocks are tested
only in the simulator, not on real processes.

## Rehearsals of the soak

Three nodes on one 32-core box that other work kept at a load average of 60 to 100, so **no latency here means anything**.
At 100,000 operations a second the cluster got too little processor time: two runs achieved 55,000 and 66,000, with
millions of timeouts, no wrong answer and a sound tree. At 20,000 there was no error:

| Retention, cache | At | Leaves | Disk (MB) | Memory (MB) |
|---|---|---|---|---|
| 10 years, 64 MB | 25 s, 55 s | 880, 1,875 | 28, 53 | 70, 112 |
| 10 s, 64 MB | 25 s, 55 s | 380, 376 | 23, 24 | 59, 64 |
| 10 s, 8 MB | 25 s, 85 s, 125 s | 382, 390, 383 | 24, 29, 29 | 80, 106, 104 |

Leaves are flat from the first turnover. With the small cache, memory took eight turnovers to level off, and ended higher
than with the large one. We have not found out why. The generator's own memory stays flat, but for the histograms of its report.

`tools/measure/soak soak.csv` runs the hour, and `tools/measure/plot-soak soak.csv soak.png` draws it.
