# Every machine routes any key in one step

**The problem.** A machine copied the root and level 2, and at most 128 level-1 nodes that it kept using. Four billion records have
18,662 of those, so an old key nearly always cost a visit to its parent first. An outside review measured 1.3 hops a request on 300
machines, and 244 restarts from the root. On 1,000 machines a cold search took up to 62 forwards, because it began with the built-in fact that
all keys are in group 1, and then preferred any right link to its own copy of the root. The review also showed that every scenario
script passed with right links switched off, and that the counter `moves_right` did not count them.

## Copies as runs

A search needs only a key's home, and neighbouring leaves mostly share one. So level 1 is small if it is kept as runs. The difficulty is the
version. Facts merge key by key and the higher version wins, but every leaf of a run has its own version, and each split raises it.

These options were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Join neighbours that have one home, at the higher of their versions | It hides a later move of the other one |
| Join them at the lower | A late fact then undoes a move, and copies do not converge |
| Each group keeps a logical clock, and announces a whole extent whenever it takes one over | It gives exactly one entry for each extent. But the group must save a version for each extent, and the runs would bypass the parents, which then could not restore them |
| **Count moves in the high bits of the version, and leave the low bits out of copies** | Two neighbours with one home stay apart if their counts differ |

A move now takes the version to the next multiple of 2^20, and a split or a merge adds one. A copy keeps only the count of moves, and one bit that
tells a forwarding fact from an arrival. Dropping the other bits never reverses the order of two versions, so the merge is still commutative,
associative and idempotent. No group saves anything new. A merged leaf has the higher count of its two parts, so expiry shrinks the map.

We first meant to do this only for the facts about leaves. But a month's tree has millions of level-1 nodes too, so every level is kept that way. That left one
mechanism where there had been two: subscriptions, their leases and the cache of level-1 nodes are gone. The price is that `locate` shows runs above the leaf, and not single nodes.

**Size.** By arithmetic a `FactMap` takes over 100 bytes for each fact, which is more than 500 MB for a month at two moves a second. So runs are packed in
blocks of up to 64, with their keys' common prefixes left out. `crates/tree/examples/month_of_moves.rs` gave these figures, in a build without link-time optimisation:

| Moves a second, for 30 days | Runs | Memory | Finding a key | Merging a move | Pages to fetch | Reading and merging a page |
|---|---|---|---|---|---|---|
| 0.5 | 1.3 million | 17 MB | 1.4 µs | 12 µs | 2,450 | 0.42 ms |
| 2 | 5.2 million | 73 MB | 1.9 µs | 14 µs | 9,813 | 0.45 ms |

Pages are fetched one at a time, so by arithmetic a machine that restarts has a month's runs in 10 to 35 s, with round trips of 3 ms. It gets the upper levels first, and descends from those
meanwhile. A reader of blocks that built no keys was no faster (1.6 µs against 1.4), and we did not keep it.

## The search

- It begins with the lowest level that its machine knows for the key. The built-in fact comes last.
- It follows one right link, and then asks the parent before it walks on. It does not wait for a parent that has no known leader (Rule 5).
- A search that overtook a slow handoff used to run out of leads and start again. It now keeps asking the receiver for half a second, and counts that as
  `waits_for_arrival`. We think that this caused the review's 244 restarts, but have shown it only in a script.

## Measured

One idle computer of 32 cores, with eight records a leaf, 2.2 million records, and files in memory. The builds had no link-time optimisation, and each figure is from one run.
"After" also has that day's changes to sockets and replication, so compare the counts and not the CPU.

```sh
tools/measure/scale --nodes 1000 --rate 10000 --clients 2000 --seconds 8 fill load cold
tools/measure/scale --nodes 300 --rate 50000 --clients 3000 --seconds 8 fill load load storm deaf
```

| | Before | After |
|---|---|---|
| 1,000 machines, a sixth rejoined empty: forwards of 600 lookups through those, mean and most | 4.5 and 147 | 1.002 and 2 |
| 1,000 machines under load: hops, mean and most | 1.118 and 9 | 1.099 and 4 |
| There, the cores in use, with 165 and 184 handoffs a second | 17 | **24** |
| 300 machines, two loads in turn: mean hops | 1.080, 1.117 | 1.086, 1.116 |
| There, the most hops | 6, 11 | 4, 4 |
| Forwards for each search | 1.07, 1.07 | 1.01, 1.02 |
| The most relays that one machine sent in a second | 2,817, 3,672 | 21, 21 |

**The mean did not improve at this size.** We had expected it to. This tree has only about 800 level-1 nodes, so the old copies seldom missed. What remains is in the clients:
7.3% of requests are for a key of any age, and the rest are reads and scans that cross the extents which 110 to 210 handoffs a second keep cutting.

**A move now costs every machine something**: one merge, and a look at the same fact from each neighbour. That is nothing at two moves a second. At 184 a second on 1,000 machines
it is probably most of the seven further cores, though we did not profile that run.

## What a client pays

A reply already teaches the client the whole extent, which is never less than a run. A scanner does not dial for an old key, and we kept that. By our count, and not by measurement, a connection with TLS
takes three round trips before the request and about ten segments, where a forward over an open link takes one round trip and two to four. And 9,000 scanners that dialled every leader would
hold 2.7 million connections. So an old key costs a scanner exactly one forward, which makes **1.07 hops** under the standard workload once old data is spread over many machines. Less needs a connection
to the old key's leader, as a proxy has. On 90 machines, with an early build that gathered the edges, two runs of 25 s had 1.035 and 1.037. That flatters it, since the fullest
machine there had eight to nine times the mean, so a scanner's own connections probably reached many of its old keys. A client keeps 16,384 routes, which is one depot's month at 1.2 moves a second in all. A miss costs it one forward.

## What each part contributes

`rightlink hold` can now suspend right links and forwarding facts, as it could posts and relays. This is `tools/measure/scale --nodes 300 --rate 30000 --clients 2000 --seconds 4 --calm 2 fill parts`, in the order in which
it ran. The mean hops rise from run to run whatever is held, as the first and last lines show, so look at the other columns.

| Held | Handoffs | Served a second | Hops, mean and most | Forwarding facts | Right links | Descents | Restarts |
|---|---|---|---|---|---|---|---|
| Nothing | 854 | all | 1.08, 4 | 202 | 0 | 0 | 0 |
| Posts | 409 | all | 1.13, 5 | 297 | 0 | 0 | 0 |
| Relays | 313 | all | 1.14, 4 | 266 | 0 | 0 | 0 |
| Right links | 267 | all | 1.15, 4 | 341 | 0 | 0 | 0 |
| Forwarding facts | 157 | all | 1.15, 8 | 0 | 80 | 223 | 53 |
| Relays, forwarding facts | 151 | all | 1.15, 9 | 0 | 77 | 256 | 72 |
| Those and right links | 115 | all | 1.16, 16 | 0 | 0 | 1,020 | 269 |
| Relays, forwarding facts, posts | 51 | **17,400**, with 4 errors | 1.78, 655 | 0 | 23,151 | 74,237 | 18,102 |
| Nothing | 72 | all | 1.15, 4 | 40 | 0 | 0 | 0 |

No answer was wrong. Under the standard load, 97 to 99 searches in a hundred end with the first group that the copies name. Forwarding facts catch the rest, in the half second that a relay takes. Right links between
groups and descents are a reserve, which a healthy cluster did not use at all: they matter when a forwarding fact has been dropped or a machine has just started. Holding posts or relays for four seconds costs little, because a search corrects the
copies that misled it. The parts stand in for each other, so each `tree-needs-` script takes the others away first.

## The counters

`moves_right` used to count any search that ended to the right of the leaf that it had been sent to, at the group that answered, and a write could count twice. Nearly all of those crossed leaves inside one
group, which costs no message. They are now `moves_inside`, and `moves_right` is only the links between groups. The machine that searches counts both, and only for clients. Since a search is now sent to a run and
not to a leaf, most searches move inside, and that share no longer says how stale the copies are. [figures-before-format-8](figures-before-format-8.md#a-split-storm) had given the old counter as the share that "moved right".
