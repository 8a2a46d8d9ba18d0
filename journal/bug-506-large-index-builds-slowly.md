# Bug 506: the build of a large index slows tenfold

Status: open.

**Found by** an independent stress test. Over 100 million records, the build fell from 220,000 entries a second to 20,000.

**Cause.** All entries go to one group, and each lands in a cold leaf, which must later be read and written again. The build waits for that. We made no attempt to speed it up.

**A run over 25 million records.** Three nodes of a development build had `--cache-mb 32`, and so a bound of 288 MiB. After `bench --seed 1 --preload 25000000 --value-bytes 16`, we ran `set parcel-index on` beside `bench --rate 500`. The nodes had only the first fix of [bug 480](bug-480-index-build-stands-still.md), and none of [bug 481](bug-481-large-values-pass-the-bound.md).

- 96% of the entries were made in 50 minutes, with peaks of at most 237 MiB.
- 4,518 of 1.6 million requests failed, in two spells. The computer's 32 cores then had a load of 217 to 368, but other spells of such load failed nothing, so that is not shown to be the cause.
- The metadata then fell from 34 to 9 MiB within a minute and a half, presumably as the index was sealed. Two nodes reached 304 and 320 MiB meanwhile, and the build stood still until we ended the run.

In an earlier run, a retention removed two fifths of the records during the build. No request failed in twelve minutes, and the peak was 227 MiB. A retention after a whole build, and 100 million records, were not run.
