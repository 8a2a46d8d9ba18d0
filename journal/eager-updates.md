# Splits that wait for every copy

**The question.** Updating hundreds of copies eagerly is said to cut throughput by orders of magnitude, and the whole design rests on that. So we built it:
`e96cc35`, removed by the next commit.

**The variant.** A leaf that has split takes no writes until it is posted. The post leaves at once, not at the next tick. The parent's home sends it to every
machine that holds a copy, and answers when all have acknowledged. We made it as good as we could: reads go on, no lock is taken along the path, and a post still
carries all the splits since the last.

**Measured** with `tools/measure/scale --seconds 6 storm peak`: one hot edge, and 2,000 clients that enter at every machine, so that every machine holds the hot node. The
storm offers 5,000 operations a second, and the peak more than can be taken. One run each, on 16 cores of a busy box, which is too few for 1,000 nodes.

| Machines | Messages for each split in the storm, lazy | eager | From the busiest machine, a second, lazy | eager | Peak operations a second, lazy | eager |
|---|---|---|---|---|---|---|
| 30 | 2.3 | 73 | 36 | 7,173 | 63,931 | 55,966 |
| 100 | 6.7 | 199 | 52 | 15,766 | 58,572 | 64,791 |
| 300 | 19 | 406 | 91 | 24,321 | 59,118 | 35,887 |
| 1,000 | 104 | 1,214 | 158 | 35,628 | 3,428 | 1,936 |

Eager's counts include the acknowledgments, also for the busiest machine, which receives them. At 1,000 the lazy storm was served in full, and the eager one at
half its rate, with 2,579 timeouts.

**What we got wrong.** We expected a hundredfold loss of throughput, and found none at 100 machines and 40% at 300. Batching rescues the eager variant too: while a
leaf waits, writes gather, and the next split cuts it into many at once. On loopback a round of acknowledgments is also as quick as it can be. The orders of magnitude
are in the load on the parent's home, which is 200 to 300 times as great.

**Why lazy stays.** Those messages, and what no healthy run shows: an eager split waits for the slowest of all the copies, so one frozen machine anywhere stops the
hot edge until it is taken for dead. The script `brief-fan-out` freezes half of them, and the lazy tree goes on.
