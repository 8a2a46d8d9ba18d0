# Moving an edge: cut ahead of it

**The problem.** A range is out of service from when one group lets go until the other has taken over. An edge is the busiest range
there is, and the busiest edges move most often.

**Options.** Both were built.

1. *Hand over the live leaves*: the last three of the edge. Last on main at `4925b10`, and removed in `a935d27`.
2. *Cut ahead*: guess where the keys will be in about 0.3 s, split the leaf there, and hand over the part beyond (`9ffd180`). Keys are
   opaque, so the guess reads them as fractions and extends the line through the median key of each quarter second.

**Measured** with `rightlink bench` at 10,000 operations a second for 25 s from an empty cluster, alternately. Syncs were stubbed out,
and the box was shared and overloaded. So the counts mean something, and the latencies do not: p99 was 9 and 16 ms against 15 and 12 ms
in the first pair, and varied thirtyfold between the other runs.

| Workload | Way | Moves | Requests that waited for a move | MB moved | Mean hops |
|---|---|---|---|---|---|
| One depot, 6 machines, two runs | live | 33, 34 | 352, 533 | 1.6, 1.8 | 1.015, 1.016 |
| | ahead | 16, 19 | 1, 3 | 0.2, 0.4 | 1.011, 1.011 |
| Standard, 12 machines | live | 103 | 257 | 3.3 | 1.010 |
| | ahead | 125 | 86 | 2.1 | 1.007 |
| The same, 5% each of stuck, fast and backward clocks | live | 79 | 51 | 2.3 | 1.010 |
| | ahead | 91 | 34 | 2.1 | 1.008 |

The counts include every kind of move. In these runs the second way fell back on the first where it had no guess.

**Chosen:** cutting ahead. Almost nobody waits, and less is copied. We had expected it to lose, since a guess about opaque keys seemed
fragile. But a wrong guess is cheap: too short, and a few live leaves move; too far, and the edge is found and cut again.

**What it costs.** Each cut leaves one leaf part empty, even if the offer is then refused. After two minutes on 30 machines, with 1,500
moves on only 770,000 records, a leaf held 131 records on average. With live leaves, runs of 40 s had about 180. Moves grow rarer as data
grows, so we expect this to fade, but have not measured it.

**Changed after the comparison.** The cut was at first an ordinary split, which names the leaf's version. At full speed a leaf splits
faster than the log commits, so it is now a command that names only the key. And a guess is made only if every median is above the one
before. Writes that stand still or jump about have no "ahead", and their leaves move whole, as hot leaves without writes do.

**Changed when edges were [gathered](gathering-edges.md).** The cut is twice as far ahead, so that clients can be told of it, except at a flooded leader. The pace
is the median of the steps between windows, since keys that are text leap whenever a digit carries.
