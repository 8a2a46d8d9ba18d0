# A redo log for new entries of the index

## The problem

New entries land all over the index. A checkpoint must save every leaf that has changed, and with over 2,048 of those a group saved a leaf again after nearly every entry.
At 150,000 inserts a second on six full cores, [hundreds of thousands of inserts failed](sorted-index-build.md#what-entries-cost-inserts) that did not without the index.

The floor is to log each entry once, put it into one leaf on three replicas, and write each leaf once for many entries.

## The options

Only the last was built.

| | Verdict |
|---|---|
| Save each leaf only once for a checkpoint | A checkpoint is of one moment. Thousands of leaves change again while the others are saved, so they must all be saved in one poll |
| Have all senders sweep the index in step, every two seconds | It needs no new state. But each leaf is still written every two seconds, and the index is that much further behind |
| Keep new entries in the memory of the index's leader, and confirm them once they are in leaves | The senders would have to keep them for as long, and each election would make a debt of that |
| Sorted runs in the replicated state, as in an LSM tree | It was our plan, and its merges are the cheapest. But lookups, handoffs, copies, salvage, expiry and purges must all learn of the runs, and one leaf can have any share of them |
| **Put entries into the leaves as before, and change only how a replica saves those** | No other part needs to know, and nothing that is sent changes |

## The design

It is a fuzzy checkpoint with a redo log, as in ARIES. A node's `changed_at` is the page's sequence number.

- A leaf that has only taken entries is *deferred*. The checkpoint has those entries, in rows of 64 KiB, and the leaf's old row.
- A start stores each entry again if its leaf's row is older. Any other change to a leaf has it saved by the next checkpoint, with all its entries, so a removed entry cannot come back.
- Deferred leaves are saved in passes, evenly over 32 MiB of entries or five minutes. The end of a pass frees the rows from before it. So a start replays at most 1.5 million entries.
- A machine whose disk is full or behind, or whose memory is short, defers no more. It is then held back as before.
- A round of new entries is sent evenly over the time in which the next gathers, and not at once.

**What we nearly got wrong.** A write to a leaf gives up the page above its first, since the next save replaces that. The old row still names the page, so a deferred leaf keeps a claim on it. Without the claim, `a_start_finds_every_entry_whichever_leaves_a_pass_has_saved` fails.
A purge must also wait for the rows, which have the parcel's id. The simulator's test of purges now looks for entries in rows and logs too, and fails without that wait.

We also found that a build never cut leaves ahead with the default settings, which limit a leaf by bytes and not by records.

## Giving way

The log made entries cheaper, but on full cores any cost is too much, and one run in four still failed 183,609 inserts. An entry can wait and an insert cannot. So a group of the index now has an allowance of entries for each tick (`ops/index/intake.rs`).
It halves while clients' requests queue at any member, and otherwise grows by a sixteenth. It is never under 256, so one busy machine cannot stop the index. What is refused stays with its sender, and complete lookups still find it.

## What it gained

These are runs of `tools/measure/index inserts --nodes 6 --rate 150000` in `--release`. Each cluster had six cores of a 32-core EPYC and its files in memory, with three others beside it. Without the index the p99 was 13 to 26 ms, and none failed.

| With the index | Failed | p99, ms | The index's lag at the end |
|---|---|---|---|
| `49cb1986`, with LTO | 26,550; 0 | 4,522; 213 | Not reported |
| Before this work | 973,780; 432,522 | Timeouts | |
| Each entry counts as load | 156,803; 424,433 | Timeouts | |
| With the redo log | 183,609; 0; 0; 142 | 399 to timeouts | Mostly 12 to 21 s |
| **With the allowance too** | **0; 0; 0; 0** | 141; 264; 156; 261 | 20 s |

So no insert fails, but **the p99 is 6 to 15 times that without the index, where the aim is 2.** The lag is the whole length of the run, so at that rate the index does not keep up on those cores.
At 100,000 a second the p99 was 61 and 152 ms, against 19 and 12, and the lag 0.3 and 14 s. At 50,000 it was 13.7 and 11.8 ms against 7.9 and 8.1, which is within the aim, and the lag was under 0.4 s. The second run of each pair follows a build of the first's records.

## A window as well

Thousands of entries can be committed together, and a turn applies them all. So we [had a group log at most 512 at a time](patches/window-of-entries.patch), while further queries wait at its leader. These are two runs of each.

| Inserts a second | p99 with the index, ms | With the window too | The lag, s | With the window too |
|---|---|---|---|---|
| 50,000 | 13.7; 11.8 | 11.2; 11.8 | 0.4; 0.3 | 0.3; 0.3 |
| 100,000 | 61; 152 | 61; 86 | 0.3; 14 | 0.4; 0.3 |
| 150,000 | 141 to 264 | 193; 109 | 20 | 18 |

It seems to help a little, but it doubled the median at 150,000, from 8.5 to 16 ms, and it does not reach the aim. Its runs also had [the spreading of a build](sorted-index-build.md#spreading-the-range-first), which the others at the two higher rates lacked. So it is not in the product.
Its test passes, and without the window sees 3,781 entries applied at once. It has not been tried with slow links, where it bounds a group to 512 entries for each commit.
So bursts are not the main cause of the tail, and **we have not found what is.** A profile showed no long spell in any one function.

## What is left

- The allowance shrinks only once requests have queued for 60 ms, so it cannot keep the tail below that.
- The log saves a leaf once for each 32 MiB of entries. In an index of a trillion, each leaf gets one entry in that time, and each entry then costs the rewriting of a page. That is arithmetic, and we have not run it. Sorted runs in several levels remain the design for that size.
