# Torture on real processes

**Partitions.** Each node has a network namespace, and the run's own namespace routes between them. A cut is a
`blackhole` routing rule, which needs only `ip`, drops packets silently, and works one way. The clients still reach a
leader that is cut off, which is what exposes a stale read. The namespaces have no names, so nothing is left behind.
Where they cannot be made, the run says that it skips partitions. No proxy was built.

**Disks.** Harm goes only to blocks that are not all zero, since files are allocated far ahead. Half the disk faults set
a trap: a follower sleeps through some writes, the leader forgets them, and those two come back alone. Before the next
disk fault every replica must be proven, and the harmed node must have read all its leaves. `status` alone would not do:
a page counts as damaged only once it has been read.

**Can it fail?** Two bugs were planted by hand, for one run of `--duration 60s --seed 1` each.

| Planted | Seen as |
|---|---|
| Reads skip their quorum round (with `--faults isolate,one-way`) | A lookup missed an acknowledged insert: a counter-example of two lines |
| Every replica starts proven | The same, and a node's own assertion failed |

**First results**, on a 32-core machine with a load average of up to 80. Three of the first four 90-second runs failed, on
damaged pages that were never mended (see `bugs.md`). After that fix those three passed, and so did seeds 11 and 12 for
four minutes each: 2.5 million answers, none wrong. On a history of 13,000 operations recorded this way, and 60 falsified
copies of it, our checker and Porcupine gave the same verdicts (31 illegal).

**An hour.** The first try, at `6e28980`, failed after 15 minutes: a large truncation was mended too slowly, and the checker then took too much
memory (see `bugs.md`). After both fixes, at `7fab770`, we ran that seed and another for 30 minutes each, side by side, on a busy box. That is an hour of
torture, but not one hour on one cluster.

| Seed | Faults, of 15 kinds | Answered | Refused | Unknown | Records read back | Verdict |
|---|---|---|---|---|---|---|
| 20270101 | 423 | 11,451,294 | 476,245 | 50,751 | 2,047,410 | linearizable, tree sound |
| 20270102 | 435 | 11,512,168 | 460,932 | 50,861 | 2,065,542 | linearizable, tree sound |

**Longer.** Since then, on one cluster at a time:

| Seed | Commit | Minutes | Faults | Answered | Verdict |
|---|---|---|---|---|---|
| 20270103 | `4729903` | 40 of 60 | 547 | 15,812,210 | **Failed:** a truncated file was not mended within a minute (see `bugs.md`). The history was linearizable |
| 20270104 | `3089a5d` | 47 | 578 | 18,210,818 | Linearizable, tree sound |
| 20270103, after the fix | `f7d9acf` | **60** | 741 | 23,076,734 | Linearizable, tree sound |
| 20270105 | `552d5b3` | 15 | 284 | 5,771,528 | Linearizable, tree sound |
| 31 | `8d4d4b7` | 12 | 212 | 4,543,232 | Linearizable, tree sound |
| 20270104 | `b74257a` | **60** | 764 | 23,225,649 | Linearizable, tree sound |
| 20270105 | `5e4f83f`, the final commit | 40 | 611 | 15,537,046 | Linearizable, tree sound |
| 20270106, `--hot` | `5e4f83f` | 20 | 370 | 7,505,872 | Linearizable, tree sound |
| 20270107, `--secure` | `5e4f83f` | 20 | 363 | 7,632,098 | Linearizable, tree sound |

The last was run twice, since the virtual machine of the first try was lost, with its log, before we had seen a verdict.

**Limits.** A seed repeats the operations and the deck of faults, but not the timing. `kill -9` loses no unsynced write,
so this is no test of a power cut. There is no slow, hung or full disk here. A run that is itself killed with SIGKILL
leaves its nodes running.
