# When a client asks a second machine

*[Probing](probing.md) has since replaced the resending on silence and the second try after 600 ms.*

Three wishes pull against each other. A frozen leader should cost a scanner a fraction of a second, so the
client must ask elsewhere soon. An overloaded cluster must not get extra requests, so it must not. And a range
without a majority should be refused within 2 s, although one machine's "unavailable" proves nothing (it may be
the one that is cut off) and a search can take 1.2 s to say it.

The figures below are counts on a virtual clock, from the tests in `crates/core/src/client/tests/`. The
machines there are scripted, so these are not measurements of a cluster. Each loser is the code as it stands
with one constant changed. The rules were reasoned out first and the losers run afterwards, to see whether each
rule earns its place.

**Silence belongs to a connection, not a request.** A machine that owes answers and has said nothing for 120 ms
is passed over. One that is answering other requests is alive, however slow one of them is.

**That alone is not enough for scanners.** With one request at a time, slow and silent look the same. So the
120 ms rises to twice the delay of the latest served request. Twenty writes to machines that take 800 ms:

| Patience | Requests sent |
|---|---|
| Fixed at 120 ms | 60 |
| Learned, up to 2 s | 22 |

The price: a machine that freezes just after it was slow is noticed later, at worst after 2 s. Patience halves
with each quick answer.

**A slow request on an answering connection gets a second opinion after 600 ms.** A timer longer than a search
would be the natural choice, and is too late:

| Timer | A dead range is refused after |
|---|---|
| 1.5 s | 2.4 s: two searches, one after the other |
| 600 ms | under 2 s: they overlap |

**So short a timer needs a limit.** 150,000 pipelined writes while latency climbs to one second:

| Second opinions | Requests sent |
|---|---|
| Unlimited | 271,048 |
| A tenth of the traffic, after the first 500 | at most 166,500 |

A client with more slow requests than that in a dead range can still wait 2.4 s for some refusals, until the
machines have learned that the range is dead and say so at once.

**Refused or unknown.** A request goes only to a connection whose Hello was answered, so a failed or hanging
dial is known to have sent nothing. It also makes dialing a free test of a silent machine: a frozen process's
kernel accepts the connection, but no Hello comes back, and no write is put at risk.

**Cost.** Operations are found through ordered sets (by time, by awaited event, by connection), never by a scan.
`cargo run --release --example router_cost` drives the router with no sockets. Three runs, on a shared 32-core
computer with a load average of about 20, in nanoseconds a write:

| Clients | In flight in each | Runs |
|---|---|---|
| 1 | 1 | 376, 532, 372 |
| 9,000 | 1 | 467, 426, 431 |
| 1 | 50,000 | 655, 646, 666 |

It has not been profiled. One client is one task, so this caps it at one to two million operations a second,
before encoding and system calls.

**On real processes.** Three nodes from a debug build, on the same computer at a load average of about 40. One
async client kept so many inserts in flight on one depot, and that depot's leader got SIGSTOP. One run each, and
no call failed:

| In flight | 1 | 256 | 4,096 | 16,000 |
|---|---|---|---|---|
| Slowest call | 338 ms | 343 ms | 389 ms | 596 ms |

With two of the three nodes killed, a put was refused after 0.72 s and a get after 0.31 s.
