# What the fixes of the numbered bugs cost

Each bug's own file, listed in [the index](bugs/README.md), says what its fix cost. This page has what they cost together.

## Speed

`tools/measure/targets --rounds 1 busy failover` ran alternately on `61b4a9f`, which has none of the fixes, and on `cf6e2f6`, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Every run is here, in order. No answer was wrong, and no request failed except in the search for the peak. The old build ran without a watermark and the new one with it, as each does by default.
We did not separate that second sync from the other changes.

| | `61b4a9f` | `cf6e2f6` |
|---|---|---|
| Peak of three nodes, pipelined, thousands a second | 1,087, 1,254, 1,175 | 1,000, 1,019, 958 |
| 700,000/s pipelined: median, ms | 5.2, 4.0, 3.9 | 7.7, 5.8, 6.9 |
| The same: p99, ms | 13.5, 9.9, 25 | 61, 73, 868 |
| 9,000 scanners at 150,000/s: median, ms | 4.5, 4.2, 4.0 | 5.6, 4.8, 5.2 |
| The same: p99, ms | 7.7, 6.4, 5.7 | 8.6, 6.8, 7.6 |
| The same: server CPU for an operation, µs | 33, 30, 27 | 36, 31, 34 |
| With TLS at 100,000/s: median, ms | 5.5, 3.9, 3.8 | 5.5, 5.8, 5.2 |
| The same: p99, ms | 340, 17, 9.7 | 111, 53, 38 |
| Longest stall after kill -9, six nodes at 200,000/s, ms | 81, 66, 63 | 295, 80, 77 |
| The same after a freeze, ms | 208, 230, 202 | 213, 545, 323 |

We ran the same comparison again with `4bb2668`, which has nearly all the later fixes too. Again every run is here, no answer was wrong, and requests failed only in the search for the peak.

| | `61b4a9f` | `4bb2668` |
|---|---|---|
| Peak of three nodes, pipelined, thousands a second | 1,069, 1,031, 1,087 | 1,036, 1,016, 965 |
| 700,000/s pipelined: median, ms | 6.2, 4.6, 4.3 | 6.9, 7.6, 6.6 |
| The same: p99, ms | 1,278, 76, 31 | 144, 22, 34 |
| 9,000 scanners at 150,000/s: median, ms | 4.3, 4.5, 4.1 | 4.9, 5.0, 5.2 |
| The same: p99, ms | 6.9, 7.3, 6.3 | 7.4, 7.3, 8.1 |
| The same: server CPU for an operation, µs | 31, 33, 30 | 32, 32, 34 |
| With TLS at 100,000/s: median, ms | 4.4, 10.1, 4.2 | 6.1, 5.0, 7.4 |
| The same: p99, ms | 51, 483, 46 | 795, 11, 172 |
| Longest stall after kill -9, six nodes at 200,000/s, ms | 68, 91, 70 | 108, 98, 84 |
| The same after a freeze, ms | 199, 211, 467 | 219, 207, 237 |

A third comparison, with `6dffc86`, adds the budgets for values, the smaller leaves and the reserve of sessions. Requests again failed only in the search for the peak. The host kept the processors waiting in the first old run and in the first and third new ones.

| | `61b4a9f` | `6dffc86` |
|---|---|---|
| Peak of three nodes, pipelined, thousands a second | 1,093, 1,255, 1,236 | 1,117, 1,131, 966 |
| 700,000/s pipelined: median, ms | 4.5, 4.1, 4.4 | 8.1, 6.0, 6.5 |
| The same: p99, ms | 13, 12, 17 | 54, 13, 69 |
| 9,000 scanners at 150,000/s: median, ms | 4.3, 4.1, 4.3 | 6.0, 5.1, 5.4 |
| The same: p99, ms | 6.5, 6.1, 6.3 | 11.4, 7.7, 8.1 |
| The same: server CPU for an operation, µs | 30, 29, 31 | 37, 33, 35 |
| With TLS at 100,000/s: median, ms | 4.8, 3.8, 3.9 | 6.1, 5.2, 6.6 |
| The same: p99, ms | 34, 35, 53 | 41, 38, 193 |
| Longest stall after kill -9, six nodes at 200,000/s, ms | 72, 59, 62 | 74, 70, 143 |
| The same after a freeze, ms | 214, 292, 199 | 244, 296, 230 |
| The same after a silent cut, ms | 266, 459, 192 | 486, 215, 297 |

The last comparison is with `c7cd14cd`, which has every fix. Requests again failed only in the search for the peak. The host kept the processors waiting in the first old run.

| | `61b4a9f` | `c7cd14cd` |
|---|---|---|
| Peak of three nodes, pipelined, thousands a second | 1,092, 1,180, 1,190 | 1,000, 944, 980 |
| 700,000/s pipelined: median, ms | 4.5, 4.0, 4.1 | 8.2, 7.5, 7.0 |
| The same: p99, ms | 12, 24, 22 | 942, 22, 86 |
| 9,000 scanners at 150,000/s: median, ms | 4.2, 4.3, 4.2 | 5.3, 5.4, 5.4 |
| The same: p99, ms | 6.2, 6.8, 6.1 | 8.3, 8.1, 8.3 |
| The same: server CPU for an operation, µs | 31, 31, 30 | 35, 35, 35 |
| With TLS at 100,000/s: median, ms | 5.1, 4.2, 4.1 | 5.3, 5.3, 5.4 |
| The same: p99, ms | 250, 84, 25 | 324, 24, 96 |
| Longest stall after kill -9, six nodes at 200,000/s, ms | 71, 64, 71 | 76, 80, 70 |
| The same after a freeze, ms | 205, 192, 204 | 311, 217, 205 |
| The same after a silent cut, ms | 310, 208, 339 | 552, 245, 360 |

**By the medians of those runs, the peak is 17% lower.** A scanner waits 1.2 ms longer, a pipelined request 3.4 ms longer, and the stall after a kill is 5 ms longer. In the three earlier comparisons the peak was 15%, 5% and 10% lower.
The p99 of the heavy loads and the stall after a freeze vary so much between runs of one build, the old one included, that these runs do not show what the fixes did to them.

Not measured is the cost of dispersing a light load over several groups (bug 66).
In an overload, a request that is served now waits behind all that its clients have in flight: 1.6 s in one simulated case, where it waited 25 ms (bug 60).
The same fix caused [bug 89](bugs/89-queues-that-outlast-the-timeout.md), which is only partly fixed. Three overloaded nodes on a crowded core serve 2,100 to 7,300 operations a second, averaged over a run, with spells of almost none. They served a steady 6,800.

## Availability

These now wait for a machine to return or for an operator, where they used to serve:

- **A cluster whose running machines have all restarted, while any machine of its roster is still away** (bugs 17 and 79). So after a power cut, one dead machine of 300 keeps all the others waiting for `vouch --roster-only`.
  Among three machines, it is enough that two processes are down at once while the third is dead. A machine that has rebooted and has no watermark counts as away, even if it has its data.
- A group in which one member lost power, or ran on another computer, while another member is down or has lost its disk (bugs 5 and 64). `--trust-watermark` restores the case of the power loss for machines that are never restored from images.
- A member that went down without a token and has rebooted, while another is stopped, however cleanly. That was the second row of the table of reboots. Also a token's owner whose holder has lost its data (bugs 5, 63 and 64).
- A sole voter that reboots while its `--join` names a machine that is silent, or that has lost its disk (bug 7).
- A group in which two members have lost their watermarks, and a cluster of one that has lost its own (bugs 4, 6 and 7).
- Writes, while a cluster that has grown from one machine to three has only one copy (bug 20).
- A recovery whose survivor cannot read a leaf, or holds less than it did (bugs 15 and 16). A replica that a recovery did not read, or that has another history, keeps its disk space until `rightlink remains` (bugs 3 and 17).
- `init`, while a machine that a founder's `--join` names does not answer or is no founder, while another cluster still calls a founder, or if a founder's computer remembers another cluster (bug 38). `--take-from` overrides the last two.
- Puts to a group with a member whose `--cache-mb` has no room for more leaves (bug 71). A dead machine is replaced even if that takes another to its limit, and `drain` refuses if it would.

A group that commits nothing for five seconds is refused (bug 55), and a node whose files are removed stops (bug 21). Each node keeps up to 256 MiB of its disk in reserve (bug 62).
A client whose requests wait in a machine's queue for over half their timeout refuses some unsent, although they might have been served in time. It may also refuse for a few seconds after an overload has ended.
If round trips take over a second and half the timeout, it may fail nearly everything for as long as they do, unless it has nothing in flight to that machine for five seconds (bug 89).
Such a pause ends the limit even if the machine is still slow, so the excess of the next burst times out instead of being refused unsent.
A burst of more than about 14 MiB of values for one group through one machine is partly refused, and once 32 MiB wait at a machine it refuses the large values of every caller (bug 65).
Writes that are unanswered when a client's certificate gets another name end as unknown (bug 94). A clean stop can take 7 s, where it took 3 (bug 63).
A node whose disk is behind refuses writes 64 MiB before its cache has given way as far as it can (bug 65). With swamped disks and a cache of 64 MiB, a median of 3,644 of 12,000 large writes failed, against 3,231 without that reserve.
`init` takes two seconds longer (bug 38), and a machine that joins waits for one more sync (bug 17).
A party has at most 18 MiB of replies under way at a machine, and several parties that hoard can get others' large requests refused. Beside scans that wait for a dead group, the slowest lookup of a healthy range on the same connection took 1.0 s, where it took 23 ms (bug 65).
A client's first four pages from each machine are smaller (bug 69). With TLS it takes a new session for each connection to a proxy (bug 31).
After the loss of a zone, a third zone of one machine is not given a whole copy, so another zone may hold a majority of some groups (bugs 70 and 100).

## Formats and interfaces

- The machines' format is 7. It refuses the directories of format 6, which only builds between releases wrote (bug 102). **There is no rolling upgrade from `61b4a9f`**: its directories are refused untouched, and its data comes over by [backup and restore](../docs/operations.md#upgrading).
- Every node keeps a watermark outside its data directory, and mirrors of three small files inside it.
- Messages and files changed several times under the numbers 6 and 7, so the other builds between `61b4a9f` and this one may not share a cluster or a directory with it.
- A token's message repeats a nonce of its holder, which a new message gives out (bug 5). So a clean stop that leaves a token takes one more round trip, and waits up to six seconds for it.
  If the holder is silent for all that time, the reboot needs `vouch` (bug 63).
- The roster keeps up to 4,096 more terms of the groups that were retired last, which is about 50 KB at most (bug 93). No format changed. A replica that is older than those still waits for `rightlink remains`.
- The client protocol gained fields, among them the caller that a proxy names (bug 48), and lost `commit_wait` (bug 60). On a successful response, `queue_is_full` now says that the queue is long (bug 89).
- `bench` exits with 4 if any request failed, and so does any command that cannot write its output (bug 95). A passing fault at a start exits with 1, and no longer with 2. A leap second in a key is refused.
