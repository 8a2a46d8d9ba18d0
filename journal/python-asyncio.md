# One Python client, with two ways of waiting

## The problem

Programs on asyncio had no client. The blocking one holds rules that took several bugs to get right: when a write is in doubt, when its id is settled, and which receipts to show. A second copy would drift.
And `put_many` and `get_many` were [1.6 and 3.4 times](speed-through-grpc.md) as fast as in `53923e61`, where the goals were 3 and 5.

## The options

| | Verdict |
|---|---|
| The blocking client on `asyncio.to_thread` | Not built. A cancelled write would go on retrying, and could overwrite a later one |
| An asyncio client, which the blocking one runs on a hidden loop | Not built. All that was learnt about forks and signals would have to be learnt again for `grpc.aio` |
| **Coroutines that await only a small interface, `Io`** | Chosen. One implementation uses `grpc.aio`. The other drives them on the caller's thread with no loop, and hands each gRPC call to a thread as before |

The blocking driver can hold several coroutines at once. So batches now overlap, while every retry is still decided on the caller's thread and ends with Ctrl-C.
The window slides in order, so a batch that waits for a dead range bounds the ids that groups must remember.

## What each change gains

These are thousands of records a second, from `tools/measure/python --records 100000` against one build on a busy computer. Each figure is one run, and each row adds to the one before.

| The client | `put_many` | `get_many` |
|---|---|---|
| That of `53923e61` | 59 | 32 |
| Four calls of 500 at once, and a wait for all | 103 | 140 |
| A sliding window of those | 115 | 139 |
| Few passes over a batch, and four calls of 1,000 | 150, 167 | 154, 181 |

We expected the window to give most. But every look at a protobuf field makes a Python object, and a batch was copied once and looked through about ten times. Sending it as it was built, and keeping errors apart from results,
took the calling thread from 6.0 to 3.9 µs a put, and from 3.9 to 2.0 a lookup. Calls of 1,000 then took the whole process from 7.0 to 5.6 µs a put, and from 4.6 to 3.8 a lookup. Sixteen calls of 250 were the worst, at 10.8 and 6.6.
Eight of 1,000 were 14 to 22% faster than four in one run, but take twice as much of a caller's share of a gateway's memory.

Building each batch of puts only when its turn comes gave 140, 111, 151 and 143, against 116, 123, 137 and 166. That is no gain. It stays, since it keeps no second copy of all the records, and holds up an event loop for less time.

## Against the release

Each side ran its own program and client, with 16 codegen units, on a 32-core EPYC. The new side was `829fca81`. Its host was busy in the first two rounds, in which the cores waited for 25 s and for 5 to 8 s, against under 1 s in the third.

| | `53923e61` | Now | Ratio of the medians; of the third round |
|---|---|---|---|
| `put_many` of 100,000 | 21, 30; 31, 31; 35, 39 | 73, 92; 108, 97; 102, 106 | 3.2; **2.8** |
| `get_many` | 11, 16; 17, 18; 19, 20 | 94, 113; 102, 119; 115, 118 | 6.6; **6.0** |
| `put_many` of 2,000 | 26; 28; 30 | 60; 51; 60 | 2.1; 2.0 |
| `get_many` | 17; 22; 21 | 91; 84; 82 | 4.0; 3.9 |
| `put_many` of 4,000 values of 16,000 bytes | 2.5; 2.8; 3.3 | 3.2; 4.5; 5.1 | 1.6; 1.5 |
| `get_many` | 7.3; 7.9; 8.2 | 14; 17; 15 | 1.9; 1.9 |
| asyncio's `put_many` of 100,000 | | 82; 101; 104 | |
| `get_many` | | 103; 108; 106 | |

We go by the calm round, so `get_many` meets its goal and `put_many` just misses. Filling in four fields of an id for each put is the next cost to remove, by one id for a whole batch in the schema.
A single `get` costs no more than it did: 450 and 476 µs of the process's time, against 491 and 531.

## What went wrong

Of 5,000 tasks that each made a `put` on a new client, 4,216 failed. Each probed the machines by itself, and they all timed out inside gRPC. Now 200 calls are under way, which is what a connection carries.
The others wait in the client, where running out of time is a plain refusal. None then failed, and they took 4.5 s, or 2.6 s on a client that was in use. So single calls from asyncio reach only about 2,000 a second.

## Checks

The audit's stories `python` and `python-workers` held on Python 3.11, and on 3.10 with gRPC 1.62. They use the blocking client, and no story uses the other yet. The tests of asyncio, interruptions and forks were also run on 3.10 and 3.13.

## Replaced tests

- The test of the retry budget, and three tests of sessions, call the same code through the driver, with the same assertions.
- The test that interrupts a scan at each call now covers the two files to which that code moved.
- On Python 3.10 alone, the tests that interrupt at every moment skip the resumption of a coroutine. An exception from a profiling hook there bypasses `finally`, even in a generator of three lines. 3.11 and 3.13 run every moment.
