# The Python client as a binding of the Rust client

## The problem

The Python client spoke gRPC, and had its own sessions, retries, failover, receipts, checksums and pacing: about 2,000 of its 3,147
lines. Sixteen bugs were its alone, and every new feature had to be written twice. A lookup cost it about 500 µs, and the nodes five times
their usual work, since a gateway stood between.

## What it is now

`crates/python` binds `rightlink-client` with PyO3, as one abi3 module for Python 3.10 and later. The package checks arguments and
describes the calls. What another language would need as well went into the Rust client: `Bulk`, `Feed::into_steps`, which the gateway
now shares, `Client::start`, `close` and `shut_out_dropped_writes`.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who polls a call's future | The Python caller's thread, for both clients. The client's one thread of its own has only sockets and timers | `pyo3-async-runtimes`, or any task that completes an asyncio future. Its threads take the interpreter's lock, which is unsafe while that ends, and a cancellation reaches the task only later, when the next write may have gone out |
| How an event loop is woken | A socket pair, with the tokens of the calls that can get on | A Python thread that calls `call_soon_threadsafe`, which is one more hop for each call |
| Forks | A runtime for each client. Every native object knows its process, and a child neither uses nor drops what it has inherited | One runtime for the process, whose threads a child lacks. Waiting for calls before a fork, as the gRPC client had to, for up to 3 s |
| Where the crate lives | In the workspace, built with `PYO3_NO_PYTHON`, so the lints notice when the Rust client changes | A workspace of its own, whose lock file and calls would go stale unseen |
| Calls of many keys | Single operations, in a window of bytes that follows the time of the answers | A fixed 2,000 at once, which cannot cross a link of 256 kbit/s within their timeout (bug 490) |

None of the options on the right was built. The price is a wheel for each platform, none for Windows, and no way through a balancer that
terminates HTTP/2.

## Figures

These are of a busy computer, with a load average of 125 to 150 on 32 cores, so trust only the ratios. `tools/measure/python --records
100000` ran three times for each, in turns, with three nodes of a debug build and the client on the same four cores. The wheel was a release
build. All are thousands a second. Nothing has been tuned.

| | gRPC | Over Rust | gRPC, asyncio | Over Rust, asyncio |
|---|---|---|---|---|
| Lookups, one caller | 0.68, 0.81, 0.67 | 3.5, 3.1, 3.9 | 0.64, 0.62, 0.63 | 1.5, 2.2, 2.5 |
| Scans of 20 | 0.58, 0.64, 0.65 | 3.5, 1.8, 1.8 | 0.52, 0.50, 0.52 | 1.6, 1.3, 2.6 |
| `put_many` | 41, 39, 42 | 89, 65, 58 | 48, 40, 42 | 57, 69, 70 |
| `get_many` | 80, 75, 71 | 137, 146, 180 | 79, 78, 78 | 156, 144, 134 |

### On an idle computer

These are release builds on an idle 32-core EPYC, with three nodes on 8 cores and the client on 4 others, in turns, with 400,000 records.

| Thousands a second | gRPC | Over Rust | With [the patch](patches/bulk-on-the-clients-thread.patch) |
|---|---|---|---|
| `put_many` | 103, 105, 97 | 280, 278, 302 | 252, 182, 189 |
| `get_many` | 127, 117, 130 | 406, 413, 387 | 239, 207, 200 |
| Lookups, one caller | 1.01, 1.00, 0.98 | 2.7, 2.2, 2.4 | 2.5, 2.2, 2.1 |
| Scans of 20 | 0.88, 0.81, 0.74 | 2.6, 1.9, 2.2 | 2.2, 2.2, 2.0 |

**The patch lost.** A profile on busy cores showed the client's thread stalled on memory that the caller's thread had just written. So we moved the whole of a bulk call
to that one thread, and gave its keys and values shared buffers. It was a third to a half slower. We did not time the two changes apart, and take it that two threads
side by side gain more than they lose.

**Five times for single calls is missed.** In a later sitting, with nodes and client on the same four cores, lookups were 2.4 to 2.65 thousand against 0.96 to 1.01, and scans 2.3 to 2.5
against 0.77 to 0.84. The first trial's ratio of six was of busy cores, where the gRPC client's own work counts for more. The target needs 180 µs a lookup. Python's median is 320 µs, and
that of the Rust load generator, with one client at 1,000 a second, is 380. So the time is in the round trip, with its ReadIndex and the waking of threads, and not in the binding.

A lone blocking caller could drive the sockets itself, and save two of those wakings. We guess that at a fifth of the time, and did not build it, since some other thread would have to take over
between calls.

## What the Rust client lacked

**One reachable address.** We had guessed that it would only be slower there, since any machine forwards. With 300 scripted machines, of which
299 dropped every packet, each new leader cost a request 10 ms. Worse, once the one connection was lost, the given address waited its turn
behind all the others, at 100 ms each, and a put ran out its 5 s. A client is now *confined* from its first failed dial to a machine that a
route named until the first such dial succeeds. It waits for none of those, and its given addresses have turns of their own. The put takes under
50 ms. A setting would have been simpler, but nobody knows that they need it until the stall.

**A relay before a long link.** The old test of a round trip of 1.1 s failed for good. Its relay accepts at once, as a tunnel does, so two round
trips fell into one step of the dial, which had 2 s. After repeated failures such a step now gets up to 6 s.

**Shutting out a cancelled write.** The gRPC client settled an interrupted write's id at once, so that the next write shut it out. The router kept
it open until its attempt was answered or overdue. The binding now has it give up such writes before it takes the next call. That looks at every
operation under way, so other users of the Rust client do not get it unasked.

**The resolver's cache** was one for the process, and a child could have inherited a lookup that no thread would finish. Each process now has its
own. We found that by reading, and took it for the whole fault. Then one child in 150, forked beside threads that made new clients, could reach
no machine by its name. Its lookups all waited for one lock inside the C library, which the parent's first lookup had held. A fork now waits for
lookups, for up to a second. Of 120 programs that fork during their first lookup, 5 had failed, and none did then. That was too few:
one in 3,344 still failed, since the library takes the same lock as a thread that has made a lookup ends. A lookup now counts until its thread has been joined, and none of 6,619 failed. A fork by a C library runs no hook of Python's, and does not wait.

## What we got wrong

- Signals were looked for only after 20 ms without an answer. `list(client.scan())` runs no Python code, and its pages come sooner, so Ctrl-C
  did nothing until the scan had ended. The audit's story of interrupted scans, which had interrupted none, led us to that.
- The window first allowed 0.5 s of queueing on any link, so with a round trip of 3 s it grew by a sixth each time. It also learnt the round trip
  only from small operations, so large records would have crossed a long link one at a time.
- A case of bug 371 expected a put to be refused just after all machines behind a proxy had frozen. That held only because the gRPC client had to
  fetch a stamp first. The Rust client has one from any answer, so its put is passed on, and is rightly unknown. Those clients now begin without one.
- A relay in front of a machine sees only a client's first calls, since the client then learns the real address. The tests' relays stand in front
  of proxies.
