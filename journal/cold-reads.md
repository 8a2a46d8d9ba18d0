# A cold read is one small trip to the disk

## The problem

Every run of over 40 s passed 10 ms, and [at full size](where-the-time-goes.md) the readers took 9 of the nodes' 52 cores. `tools/measure/age` shows why. In the standard workload 7% of the operations read a record of any age,
and one insert in a hundred is late. So a leaf comes to have 2.5 late records, each in a page of its own, and a cold read took all of those and unpacked the whole leaf. It then pushed another leaf out of the cache.

The floor is what the kernel needs. These are one run each of 2,048 reads from Python, on a busy Xeon, in µs of processor time for a read:

| | 4 KiB | 28 KiB, which is a leaf |
|---|---|---|
| From the system's cache | 2.3 | 10 |
| From the device, waiting for each | 20 | 32 |
| From the device, starting 16 and then waiting | 6.4 | 22 |

So the bytes, the trips and the waits each matter about as much as the unpacking does.

## What we built

| Change | Why |
|---|---|
| **A leaf keeps its upper pages in memory** after its image has gone, up to 4 KiB, or 16 for a segment. The next late write replaces them | A few hundred bytes save a trip, where an image takes 32 KiB to save one. A stack stays at two pages, so late writes cause no reads. They take at most a quarter of the cache |
| **A lookup or a short scan asks for an *excerpt*:** the first rows from a key on. The reader walks to them, and unpacks no others | It needs no index of the leaf, and nothing has to be freed later |
| **A leaf's first page has a directory,** as a segment's has, with parts of 4 KiB, or 8 if they are compressed | A read takes one or two parts. `49cb1986` reads such a page as it would a segment's, so no format changed. Upper pages have none, since that release takes any part of one for all of it |
| **The disk keeps directories in memory,** in up to an eighth of the cache's size | Otherwise a segment takes two trips, and a leaf is read whole |
| **A full cache admits one cold read in 64** | A hot leaf gets in after a few dozen reads, with no history to keep. Counting the reads of each leaf would not do: at 55,000 cold reads a second, every leaf of a young tree is read every few seconds |
| **A reader starts all its excerpts before it waits for any** | It sleeps once for many. A read that has waited for 2 ms gets a thread of its own, so one that hangs holds up no other |
| **The scrub only compares checksums** | It unpacked all that it read. 1,800 replicas may scrub 2.2 GB a second between them, so we think that it was most of the 1 GB a second at full size |
| **A working machine seals 1.5 leaves for each that it makes** | See below |

An excerpt that fails marks its page as damaged, and the older ways of reading then find out which keys that costs. So repair and salvage did not change.

## Figures

Three nodes on 8 cores of a quiet EPYC, at 600,000 operations a second with `--cache-mb 128`, one run of 60 s each. These are the last 20 s. `62ea5b78` was built with LTO, and the new program without.
*From the device* means that the pages were dropped from the system's cache ten times a second. No answer was wrong.

| | Pages for 100 operations | Readers, µs an operation | Protocol threads | Bytes from the device an operation | p99 of the worst 10 s, ms | Failed |
|---|---|---|---|---|---|---|
| `62ea5b78` | 12.1 | 1.73 | 4.44 | | 90 | 0 |
| New | 6.5 | 0.71 | 4.70 | | 87 | 0 |
| `62ea5b78`, from the device | 11.2 | 4.95 | 4.22 | 1,712 | 5,014 | 135,121 |
| New, from the device | 6.5 | 1.81 | 4.51 | 589 | 59 | 0 |

On that host the three protocol threads were 90% busy from the first second, when the p99 was already 50 ms. So these runs say what reads cost, and little about the tail.
A page now costs the readers 11 µs from the system's cache and 28 from the device, against floors of 2.3 and 6.4. The changes were measured only together.

### Five minutes at 900,000 a second: not reached

These had `--shards 2`, and [pinned shards](a-core-for-each-shard.md) in the new program, which again had no LTO. **The host withheld about four cores throughout, and every run was overloaded from its first span,** so they neither show nor rule out the target. No answer was wrong.

| | Served a second | CPU an operation in the first span; the last, µs | Of the last: protocol threads; readers; store | Pages for 100 operations at the end |
|---|---|---|---|---|
| New, 300 s, default cache | 628,000 | 7.8; 12.0 | 8.7; 1.7; 1.1 | 9.8 |
| New, 60 s, from the device, 512 MiB | 645,000 | 7.8; 12.7 | 7.6; 3.8; 0.6 | 8.7 |
| `49cb1986`, the same | **737,000** | 6.9; 11.1 | 6.1; 4.1; 0.5 | 7.0 |

So the old release served more from the device, and we did not find out why. There are two suspects.

- Pinning leaves two cores for all other threads. At this rate the readers need 63,000 × 28 µs, which is 1.8 cores by itself. The old release's readers could take any core.
- The workload has only seven old reads in 100 operations, so some pages were read for requests that then failed, or were read twice. The old release at least cached those.

The next step is to repeat this without steal, with and without pinning. After that, one `io_uring` for the readers would hand the device a batch in one call, and skip the system's cache.

## What was not kept

**Reading the system's cache on the protocol thread** ([the patch](patches/inline-excerpts.patch)). It saves the hand-over, and the readers fell from 0.71 to 0.12 µs an operation. But the protocol threads rose to 4.97, which saturated them:
23,222 requests failed. From the device it gained nothing. It is also unsafe, since on this kernel `RWF_NOWAIT` starts the read that it misses, and so can wait for a stalled device. It would need `cachestat` first.

**Sealing in spite of late writes.** We expected that late uploads keeping leaves from being sealed was a fault. But a segment of a young tree is crowded again by the time that the tree's age has doubled, and a leaf is now as cheap to read as a segment.
The danger is the opposite. A leaf of a tree that is t seconds old gets a late write every 0.4 t seconds, whatever the rate. So by arithmetic most runs ripen together at about 260 s, and one segment a tick in each group is then several times the inflow. Hence the pace.
In the long runs, lucky runs of leaves were sealed from 90 s on, and at most 14 segments a second. We have no long run without the pace.

**Closing bug 27.** A read that is only started needs no thread, but its error can only be learned by waiting for it, and the scrub's direct reads cannot be started so. That still needs `io_uring`.

## What else grows with age

One profile of 30 s, five minutes into a run at 100,000 a second with `--cache-mb 128`. The computer was so crowded that over a third of the requests failed, so only the shares mean anything.

- **The recount costs nothing that shows.** None of its functions reached 0.05% of the samples. At work it reads one leaf a tick.
- **On the protocol thread,** the largest part of a cold read is finding its page's place, at 0.6% of all samples. That map has an entry for every page.
- **Sealing is now the step between the first minute and the fifth.** Once it ran, the store, the layouts and their reads took about 1.5 µs more of 15, and the bytes written doubled. It unpacks every record and packs it again.
- **A late write to a segment still rewrites all its late records,** which are 8 KiB on average, and each segment is sealed again 1.3 times, by arithmetic.

The next design is to seal by joining the leaves' pages as they are stored, since their parts already have a segment's form, and to pack again only the parts that have late records. A second level of upper pages would cut the late writes' bytes to a quarter.

## What is written

Bytes for each record and replica, from each thread's count in `/proc`. These are single runs on a crowded computer, and **nothing here was changed.**

| | Log | Watermark | Store | Pages kept | Written over kept |
|---|---|---|---|---|---|
| 4 KiB values, 10,000 a second | 4,317 | 32 | 7,306 | 4,440 | 2.6 |
| `bench --preload` of 8 million values of 16 bytes | 76 | 20 | 77 | 40 | 4.3 |

On an idle EPYC without steal, three `dd` at once wrote 802 to 899 MB/s each. In one overloaded run of 6 s each, with `--shards 2`, the new program stored 185 MB/s of 4 KiB values and 174 of 64 KiB, and `49cb1986` 194 and 182. That is 21 to 23%.
The protocol threads took 70 to 76% of the processor time, and in a profile of 4 KiB values copying led by far.

Large values cannot reach 40% of `dd` while they are written 2.6 times. By reading, the store's excess is leaves that are saved while they look quiet, and then filled or split and saved again. Leaving an edge for the checkpoint should bring that to about 2.1, at the price of larger checkpoints.
Beyond that a page must refer to values where the log wrote them. A preload's records are logged with their ids, written as leaves, and written again as segments.
