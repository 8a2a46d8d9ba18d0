# A proxy for each depot

**The problem.** A scanner has one request under way, so each request is a packet in, a packet out and often a wake-up. An outside review measured 23 to 28 µs of the
servers' CPU for an operation from 9,000 such connections, and 52 to 60 µs with TLS, against 7.7 µs when requests were pipelined. On its 40 virtual machines, a host's
network was full at 100,000 to 160,000 TCP segments a second. The busiest depot alone has 85,000 requests a second, and they all go to one leader.

**What we built.** `rightlink proxy` is a machine's listener, I/O threads and gateway in front of one `Router`. Its decisions are a state machine with no I/O
(`protocol/src/proxy/`), which the simulator runs too. [The manual](../docs/operations.md#proxies) describes it for operators.

## Decisions

These alternatives were weighed on paper. Only those with figures were built.

**How a client stays with its proxies.** The greeting could say "I am a proxy", and clients could then ignore routes. Every client in every language would have to learn that.
Instead the proxy sends no routes, which needs no change to the protocol or to any client. The price is that `rightlink locate` must ask a machine.

**Who enforces a scanner's role.** The proxy could pass each caller's certificate on for the machines to judge. But it ends the caller's TLS, so a stolen proxy could name
anyone, and the machines would learn nothing that they could trust. So the proxy checks the caller, and the machines check the proxy, which has a role of its own that
names its depots. The cheapest way would have been to give a proxy a machine's certificate, as the gateway has. That would put the key to the whole cluster in 200 depots.

**Write ids.** A machine hashes each session with its caller's name, so that no caller can use up another's ids. A retry must get the same hash on every route, so the
proxy does the hashing and the machine does not repeat it. A stolen proxy can therefore use up the ids of a session that it has seen or guesses. Hashing the key's
depot in as well, at the machine, would close that. It would also give a client one session for each depot that it writes to, and one for each write if its keys are
random. We left it, and [security.md](../docs/security.md#proxies) says so.

**Revocations.** The proxy polls for the list through its router, four times a second. A machine that is cut off refuses to answer, and a proxy whose list is five seconds old
passes nothing on. The same poll binds the proxy to its cluster and is its readiness check, so there is one mechanism for all three.
The choice of machine was later found [faulty](bugs/unnumbered.md#found-by-an-independent-reading-of-the-proxy), and polls now go to the members of the roster's group in turn.

**Failures.** A scanner takes the proxy's answer for that of one attempt, and the proxy may have made several. `FORGOTTEN` is the trap: a client that hears it about its only attempt
may send the write again under a new id. The proxy passes it on only if it made one attempt too, and otherwise says `UNKNOWN`.

**Gathering.** A request leaves at once if its machine owes the proxy nothing, and otherwise waits for at most `--gather`. A fixed beat would have held a lone client to 1,000
requests a second. These are single runs of 6 s on a busy development machine: three nodes on three cores, two proxies with one thread each, 2,000 scanners with TLS and
40,000 operations a second. Its p99 varied from 5 to 135 ms between like runs, so only the median is given.

| | Requests in a write | Median, ms | Proxies' CPU an operation, µs | Servers' |
|---|---|---|---|---|
| No proxy | 1 | 3.2 | | 51 |
| `--gather 0s` | 1.6 | 1.7 | 31 | 58 |
| 0.5 ms | 3.9 | 2.0 | 31 | 57 |
| 1 ms | 5.5 | 1.9 | 28 | 51 |
| 2 ms | 4.9 | 1.6 | 26 | 53 |
| 4 ms | 4.2 | 1.5 | 23 | 54 |

On loopback, with data in memory, the answers come back within a millisecond and release the next batch, so a longer wait changes nothing. We had expected the servers' CPU to
fall. At this light load it did not, and the median fell instead: a machine makes a crowd of connections wait for its beat, and two proxies are no crowd.

**Threads.** A proxy first had fixed I/O threads, and then took over the machine's rule of using them only when one thread is busy. That one thread was woken for every request: 43 µs an
operation at 12,500 a second. Napping between turns, as an I/O thread does, made it 25 µs and added 0.5 ms to the median. At 37,500 a second, in two runs each on the busy machine:

| | Proxy's CPU, µs | Servers' | Median, ms |
|---|---|---|---|
| One thread, napping | 19, 21 | 33, 31 | 4.2 |
| Four I/O threads | 31, 33 | 40, 43 | 2.8, 3.0 |
| The same, and the proxy's own thread naps too (`756e99b`) | 27, 27 | 37, 35 | 4.0, 3.9 |

The last was dropped, since a proxy that needs its threads is already short of time against a p99 of 10 ms. It is a close call, and was not tried on a quiet machine.

## What it gives

Three nodes on 8 cores of a quiet 32-core EPYC, with its disk. The proxies and the generator shared the other 24 cores. There were 9,000 scanners with TLS, for 10 s after a preload of
2 million records, three times each. The build had no link-time optimisation. No answer was wrong.

| Offered | Proxies | Served | Failed | p99, ms | Servers' CPU an operation, µs | Proxies' |
|---|---|---|---|---|---|---|
| 150,000 | none | all | 0 | 76, 309, 664 | 44 to 46 | |
| 150,000 | 4 | all | 0 | 7.9, 14, 19 | 28 to 31 | 47 to 48 |
| 300,000 | none | 223,000 to 266,000 | 7 to 23% | timeouts | 27 to 32 | |
| 300,000 | 6 | all | 0 | 16, 55, 60 | 16 to 17 | 33 |
| 500,000 | 6 | 393,000 to 435,000 | 8 to 19% | timeouts | 12 | 25 to 28 |
| 500,000 | 14 | 329,000 to 370,000 | 19 to 33% | timeouts | 15 | 34 to 38 |

**The target of 500,000 a second at a p99 of 10 ms was missed.** The servers then used five of their eight cores, and the proxies 11 to 13 of the 24 that they shared with the generator.
So those 24 may have been the limit, but we did not measure the generator's share. Proxies cut the servers' cost by a third to a half and add to the total, as they only move the connections elsewhere.
Fewer, busier proxies are cheaper on both sides.

On the development machine, with 600 scanners on two proxies at 25,000 a second, no request failed when a process was killed or frozen. The longest stalls were:

| Process | Killed, ms | Frozen, ms |
|---|---|---|
| A proxy, whose 300 scanners then shake hands with the other | 122, 131, 147 and once 863, which we could not explain | 238, 254 |
| The busiest node, behind proxies | 24 | 233 |
| The same, with no proxies | 64 | 277 |

With 36 nodes and four proxies, old keys no longer cost a forward: 1.000 to 1.003 hops, against 1.052 without.

## How it was tested

`sim/tests/sim/proxies.rs` kills, freezes and cuts off proxies while machines fail behind them, and checks the history. We broke the proxy in two ways to see it fail. A proxy that
gave writes ids of its own made a read stale in the first seed. One that reported `UNKNOWN` as `BUSY` passed all 24 seeds, and only the scripted test for that case caught it.
The first version of the test for a waking proxy could not fail: its two writes touched in simulated time, so the checker took them for concurrent.

`rightlink-torture --proxies 2 --secure` does the same to real processes. Its first run, of 60 s with 38 faults of proxies and 24 of nodes, was linearizable.

Reading the code again found one fault before any test did. A connection to a machine was closed beyond 64 MiB unsent, and nothing kept the proxy from taking in more than that.
A thousand large puts would have closed it at every retry. The proxy now refuses values beyond 64 MiB in flight.

## Measuring it

`rightlink bench --by-depot --cluster PROXY,PROXY…` starts each depot's scanners on one proxy, or on a few if the depot is busy. With `--shard I/N` it also
deals whole depots to the generators, in equal loads. Its hops count the machines that were asked behind the proxy.

```sh
tools/measure/load --secure --proxies 8 --proxy-cores 8-19 --client-cores 20-31 -- --rate 500000 --clients 9000
target/release/rightlink-torture --proxies 2 --secure
```

With TLS a proxy took 20 to 50 µs of CPU an operation, before the fixes that followed `61b4a9f`. Hence the advice of three cores for 85,000 a second.
