# Bug 506: the build of a large index slows tenfold

Status: fixed. This page is about memory, and [the sorted build](../sorted-index-build.md) ended the slowness.

**Found by** an independent stress test. Over 100 million records, the build fell from 220,000 entries a second to 20,000.

**Cause.** All entries go to one group, and each lands in a cold leaf, which must later be read and written again. The build waits for that. We made no attempt to speed it up.

**A run over 25 million records.** Three nodes of a development build had `--cache-mb 32`, and so a bound of 288 MiB. After `bench --seed 1 --preload 25000000 --value-bytes 16`, we ran `set parcel-index on` beside `bench --rate 500`. The nodes had only the first fix of [bug 480](480-index-build-stands-still.md), and none of [bug 481](481-large-values-pass-the-bound.md).

- 96% of the entries were made in 50 minutes, with peaks of at most 237 MiB.
- 4,518 of 1.6 million requests failed, in two spells. The computer's 32 cores then had a load of 217 to 368, but other spells of such load failed nothing, so that is not shown to be the cause.
- The metadata then fell from 34 to 9 MiB within a minute and a half, presumably as the index was sealed. Two nodes reached 304 and 320 MiB meanwhile, and the build stood still until we ended the run.

In an earlier run, a retention removed two fifths of the records during the build. No request failed in twelve minutes, and the peak was 227 MiB.

**A second run.** A release build of `6e911ce4` had the same set-up, on four cores. The load also read the preloaded records.

- The build took 43 minutes. No request failed, and the peak was 241 MiB, although the computer's load reached 170.
- `set retention 1d --depots 4-200` then expired 17.6 million records. No request failed, but within ten seconds a node took **310 MiB** of its 288.
- The sweep removed about 7,000 entries a second, with the nodes at about 155 MiB. It took 34 minutes, and no request failed.

**Cause of that peak.** A segment that straddles two depots must be read and split before it can expire. Each group read 16 of those at once, of 2 MiB each. The leader's parts were then copies that no cache could drop until they had been written.
A node with a cache of 32 MiB or less also never returned its heap's gaps as it neared its bound, and was measured only ten times a second.

**Fix.** Large reads keep to the memory that is spare (`Pages::request_sized`). While memory is short, the parts of a segment share its pages, as on a full disk. Small nodes are watched as the others are. We did not measure these apart.

**Cost.** A machine that is short of memory reads 8 MiB of whole segments in a tick, and reads a segment again if some of its parts stay.

**Test.** `tests/known-issues/fixed/506-retention-after-an-index-build.py` has few records but as many segments. A node took 304 and 285 MiB in two runs of `6e911ce4`, so only one of those failed. It took 234 and 221 with the fix. `large_reads_take_turns_while_memory_is_short_unless_they_hang` checks the rule for reads exactly.

`tests/known-issues/fixed/506-large-index-builds-slowly.py` showed the slowness. With reads of 3 ms, the build over 1.5 million records took 24.4 s with a cache of 1 MiB, and 6.2 s with 256 MiB. Each node read about 95,000 pages. Over 300,000 records it read under 500, and the cache made no difference.

**Starved groups.** An independent test of the fix found that 64 clients which counted sealed records in one group made a count in a later group of the same node time out. Each tick forgot which reads had waited, and the groups ask in order, so the first took the whole allowance.
Deferred reads now keep their place in a queue, and each tick reserves its allowance for the oldest. The test is `a_large_read_gets_its_turn_behind_a_flood_that_always_asks_first`.
Deferring only while memory is short would have left the starvation for that case. The tick cannot begin the reads itself, since a page may have been freed meanwhile.

**Not shown.** No whole run over 25 million records has ended with the fix. In one, our script set the retention when 60% of the index was built, since `set parcel-index on` had stopped waiting on the crowded computer and exited with 0. No request failed, and the peak was 250 MiB in the first minute and a half of that retention. In another, the whole build took 41 minutes and peaked at 226 MiB. We stopped its retention at about 77%, with a peak of 274 MiB of the 288. In a third, on `ce2608af`, the build took 32 minutes and peaked at 217 MiB. A retention then removed all the records within 75 s, with a peak of 264 MiB, and none of 33 runs of the light load failed. That run did not wait for the index's entries to go. We had no room for three nodes with 100 million, which take about 20 GB.
