# Fewer moves, and a guided build

## The problem

Main seemed slower than `49cb1986`. We timed the two in turn, both with link-time optimisation and under one generator: three nodes of one shard on 8 cores of an EPYC, offered 1,600,000 pipelined operations a second for 6 s.
The host withheld time, so the processor time is the better figure.

| Three runs each | Protocol threads, µs an operation | Thousands served a second | Cores stolen |
|---|---|---|---|
| `49cb1986` | 2.96, 3.06, 3.02 | 990, 917, 953 | 0.4, 1.0, 0.5 |
| `d796e2ab` | 3.30, 3.17, 3.55 | 908, 945, 744 | 0.0, 0.1, 1.9 |

So it was slower by 5 to 10%. No function explained that. We read a profile with call stacks, in which the flat profile's leader, `memmove` at 10 to 13%, has its callers.
A `Request` and a `Response` are each several cache lines long, and each was moved some ten times between its socket and its leaf. The hottest instructions of `Connection::read` were loads from a copy that had just been stored.

## What we changed

These are shares of the protocol threads' samples, in one profile of each build on a busy computer, with no I/O threads. The changes were timed only together.

| Change | Before; after, % |
|---|---|
| A response is encoded where it lies, and its rows are fetched four responses ahead | 8.6; 6.0 |
| A small frame is decoded in the input buffer, and a request with receipts takes the codec's shortcut | 12.0; 10.7 |
| A machine takes the parts out of a request, and builds the query in its allocation. A write looks for a leaf with too many pages only if its group has one | 15.3; 14.3 |
| A logged write is decoded and applied without passing through the far larger `Command` | 2.1; 0.6 for the decoding |
| The answers to one entry or round share one tag for their receipts | 1.4; 0.7 |

On the EPYC with next to no steal, two shards a node were offered 2,000,000 a second for 5 s. **Each row is one run,** without link-time optimisation. A second round had three cores stolen, and is left out.

| | Thousands served a second | Protocol threads, µs | All threads |
|---|---|---|---|
| Before | 1,200 | 4.94 | 5.52 |
| With the changes | 1,248 | 4.73 | 5.34 |
| And guided | **1,427** | 4.10 | 4.72 |
| And the allocator keeps 1,024 small blocks of each size for a thread | 1,357 | 4.30 | 4.98 |
| Guided, with leaves of 64 KiB | 1,406 | 4.12 | 4.79 |

We had expected 15% from the changes, by adding up the shares, and got 4%. Much of what the profile charged to a move was the first touch of memory that another core had written, or that the allocator had just handed out, and that wait only moved to the next reader.
Half of the samples of `Leader::handle_query` are still at its first load from the new query. The last two rows gained nothing, and were not kept.

## Guided builds

The profile is worth three times as much as all those changes, so `tools/package` now makes a guided build. Code that the training does not run is optimised for size, so the training now also has gRPC, a proxy, a restore, the parcel index and large values.

| Option | Verdict |
|---|---|
| A profile in the repository, which needs one build and no further tool | No. Functions are matched by their mangled names, which change with any dependency, and the build would then be unguided without a word |
| Recording one for each package | Chosen. It takes a second build, and the `llvm-profdata` of the compiler's own LLVM. Without that, `tools/package` says so and builds as before |
| The same in the image | Not done, since we cannot run Docker to try it |

These are seconds of user time on a busy computer, for a million records or 200,000 gRPC lookups, in two to four runs each. The guided build was of a later commit. No path is clearly slower.

| The command; the nodes | Unguided | Guided |
|---|---|---|
| Export | 0.5 to 0.6; 0.25 to 0.28 | 0.5 to 0.6; 0.16 to 0.21 |
| Import over the same keys | 16 to 17; 5.2 to 6.1 | 15; 4.9 to 5.4 |
| Backup | 0.4 to 0.5; 0.3 | 0.3 to 0.4; 0.2 to 0.3 |
| Restore | 0.4; 1.6 to 2.0 | 0.3 to 0.4; 1.7 to 2.2 |
| gRPC, the nodes only | 4.3, 4.5 | 4.2, 3.5 |

The import stood out. Over a third of it was in reading binary values: each was decoded twice, and turned into text to be compared with an empty column. It is now decoded once, which we have not timed.

## The first whole run of `tools/package`

All the guided builds above were without link-time optimisation. The first with it, which is what the packages have, did not end. One thread of Rust 1.95's LLVM 22 had spent seven minutes on one crate when we looked, and all of its samples were in one `BasicBlock::splice` under `ControlHeightReductionPass`.
That pass runs only with a profile. With the same profile and `-Cllvm-args=-disable-chr` the build took five minutes, so the script now gives that flag. We did not reduce the case, and do not know what the pass would have gained.
On a crowded computer with 32 cores, the recording build took 9 minutes, the training 80 s, the guided build 5 minutes, `49cb1986` 9 minutes and the packages themselves 90 s.
