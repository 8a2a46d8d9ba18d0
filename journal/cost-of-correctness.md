# What the fixes of the numbered bugs cost

Each bug's own file, listed in [the index](README.md#the-numbered-bugs), says what its fix cost. This page has what they cost together.

## Speed

`tools/targets --rounds 1 busy failover` ran alternately on `61b4a9f`, which has none of the fixes, and on `cf6e2f6`, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Every run is here, in order. No answer was wrong, and no request failed except in the search for the peak. The old build ran without a watermark and the new one with it, as each does by default.
We did not separate that second sync from the other changes. The fixes that came after `cf6e2f6` are not measured.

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

So the peak is about 15% lower, a scanner waits about a millisecond longer, and 700,000 a second is no longer served near a p99 of 10 ms. The worst failovers were longer too, and we have not found out why.
The failover after a silent cut was not measured, since that machine lacked `nft`.

## Availability

These now wait for a machine to return or for an operator, where they used to serve:

- A group in which one member lost power, or ran on another computer, while another member is down (bugs 5 and 64). `--trust-watermark` restores the first case for machines that are never restored from images.
- A group in which two members have lost their watermarks, and a cluster of one that has lost its own (bugs 4, 6 and 7).
- Machines that restart, are no more than half of the cluster, and reach none that kept running (bugs 17 and 79).
- Writes, while a cluster that has grown from one machine to three has only one copy (bug 20).
- A recovery whose survivor cannot read a leaf, or holds less than it did (bugs 15 and 16). A replica that a recovery did not read keeps its disk space until `rightlink remains` (bug 17).
- `init`, while a machine that a founder's `--join` names does not answer (bug 38).

A group that commits nothing for five seconds is refused (bug 55), and a node whose files are removed stops (bug 21).

## Formats and interfaces

- The machines' format is 6. **There is no rolling upgrade from `61b4a9f`**: its directories are refused untouched, and its data comes over by [backup and restore](../docs/operations.md#from-format-5-or-earlier).
- Every node keeps a watermark outside its data directory, and mirrors of three small files inside it.
- The client protocol gained fields, and lost none.
- `bench` exits with 4 if any request failed. A passing fault at a start exits with 1, and no longer with 2. A leap second in a key is refused.
