# The gateway's threads

## The problem

A gRPC call cost the nodes about 30 µs, nine tenths of it in the gateway, and [removing its middleware](speed-through-grpc.md) had gained only a fifth. The profile was flat: no function but `memmove` had over 2%.
Small functions that only touch shared state were high in it, such as the drop of a buffer and the runtime's list of tasks. So we suspected memory that passes between cores. One runtime's threads stole each other's tasks,
and the calls of an HTTP/2 connection share one lock.

## What was tried

`h2load` sent `Get` of one key with 1,800 calls in flight, for 2 s, to three nodes on 8 cores. Its answers were not checked. The computer was busy, and the builds had 16 codegen units, except the release's.
The variants took turns. Each row adds to the one before.

| | Thousands of calls a second | The nodes' µs for a call |
|---|---|---|
| `53923e61` | 147, 168, 173 | 37.6, 35.1, 37.6 |
| No middleware | 167, 185, 221 | 33.5, 29.5, 30.4 |
| A runtime for each thread, a boxed future, and buffers of 256 bytes | 178, 179, 245 | 28.9, 26.4, 24.8 |
| **A client for each thread** | **235, 207, 326** | **18.3, 20.3, 20.2** |
| That, with tonic's buffers of 8 KiB | 193, 209, 265 | 22.8, 21.2, 22.8 |

We expected most of the gain from the separate runtimes. But each answer of their one shared client then woke another thread, and the kernel's share rose from a quarter to a third. The boxed future was not measured alone.

## What it costs

- Each thread has its own routes, and its own connection to each leader that it asks. So a gateway has at most eight threads.
- A party's 2,048 operations in flight are now for each thread. What keeps it from overloading a leader is each client's window, and the leader's fair shares.
- One connection is served by one thread. At 20 µs a call, a caller that wants more than 50,000 a second needs several channels.
- We overlooked that each client also kept its own receipts, which [a reading found](reading-of-shards.md#a-promise-that-was-narrowed). They now share them behind a lock. The figures above are from before that.

On a quiet machine, with that lock, it served [1.8 times](figures-of-format-10.md#on-one-machine) the release's calls. The goal was twice.

## Smaller futures

`memmove` and first touches of fresh memory led the profile that was left. An `async fn` keeps its arguments for its whole life, so an operation of 128 bytes made a future of 1,152, and a batch held a thousand of those.
A call now begins when it is made, and its future holds only the channel of its answer. A request also passes the gateway's checks by reference.

The builds took turns on a very busy computer, so only the differences mean anything.

| | Before | After |
|---|---|---|
| The nodes' µs for a `Get` | 31.3, 32.3, 29.1 | 30.5, 27.7, 28.1 |
| µs for a record of `put_many`, with the data in memory | 11.8, 11.7, 10.0, 10.1 | 11.2, 8.2, 9.2, 8.8 |
| The same on the disk, which others were using | 9.9, 12.8, 12.3, 13.8, 12.8 | 12.6, 12.8, 14.6, 11.8, 12.1 |

These gained nothing that the noise let us see, and were not kept:

- **The allocator's settings.** A `Get` cost 29 to 33 µs as it is, 27 to 32 with eight shards of each bin, 28 to 32 with larger caches for each thread, and 30 to 32 with 16 arenas.
- **A deeper pipeline in Python.** With six batches under way and not four, a record took 6.7 to 8.7 µs, but with eight it took 8.1 to 9.9. Eight batches of 500 were slower than four of 1,000.
  Python itself needs 2 to 3 µs a record and the gateway's one thread 4 to 5, and neither is busy for more than half of the time. We suspect that they wait for the nodes in turn, since a party has only 2,048 operations in flight.
