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

On a quiet machine, with that lock, it served [1.8 times](../docs/performance.md#on-one-machine) the release's calls. The goal was twice.
