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

## The Rust client's choices at `e06e3247`

These were part of the protocol's reference, though no other client need follow them.

| Event | Reaction |
|---|---|
| The connection closes | Send four requests for each group to another machine at once: one that is connected, or else a replica. The rest follow, the oldest first, when one is answered or after 1 s. Dial again after 20 ms, backing off to 500 ms. If several closed and none is left, dial only the leader, at once |
| A machine owes answers and has said nothing at all for 120 ms | Probe. Ask again whenever the silence has doubled |
| A machine has been serving, but slowly | Raise its 120 ms to twice its latest delay, up to 2 s |
| A first attempt has had no answer for 600 ms, and is the only one that later answers on its connection have overtaken | Ask another machine too, if the budget has a token to spare. A write asks by a `locate` first, and follows if that succeeds |
| A request has had no answer for 1.5 s | Send it again, if the budget allows. While answers to earlier requests keep coming, and none but `OVERLOADED` to a later one, its turn has not come: count from the last of those |
| Part of a response arrives | The machine is not silent. If that response has been arriving for 120 ms, count the 1.5 s of its requests from now, and set `max_bytes` in later scans to what the link carries in half a second. It begins at 16 KiB for each machine, and doubles with each full page that comes quickly |
| A report of progress arrives | The machine is not silent. Count the 1.5 s of its requests from now. After either kind of progress, raise its 120 ms to twice the gap before it |
| `BUSY` | Try another machine after 2 ms, backing off to 80 ms, until the deadline, as the budget allows |
| `UNAVAILABLE` | Ask another machine at once. Refuse when three have said so; after 650 ms, when two have; after 1.85 s, when one has and 650 ms have passed since; with nobody else to ask, 300 ms after one has. After 650 ms a write asks by a `locate`, so that it can still be refused in time |
| `may_be_cut_off` | Do not count such a machine while any other has spoken since the operation began, even by a `pong`. Otherwise count five as one, and wait the 1.85 s for a dial that hangs. For ten seconds, prefer any other for forwarding |
| A response has `on_probation` | The machine is slow, or lately was. For two minutes, prefer any other for whatever it does not lead |
| The machine has queued the handshake | Thousands are dialing. For two seconds, dial no other machine for a request: use a connection that you have, or wait. Keep the dial for four |
| No machine can be reached | Keep dialing until the deadline, since the cluster may be restarting |

An operation has at most three attempts open, not counting those older than 1.5 s. Shorten each backoff by a
random amount, so that clients that failed together do not return together.

### Probe, do not resend

A silent machine may be dead, or only overloaded. If every client then sent its requests again through other machines, those
would forward them to the same leader, and the overload would feed itself. So leave the requests where they are, **keep the
connection, and go on sending that machine the requests of the groups that it leads.** Meanwhile ask two questions:

- Send the silent machine a `ping`.
- Send another machine a *probe*: a `locate` for one waiting key of each group that the silent one leads, and one for all its other
  requests together. During an election the answer comes as soon as there is a new leader.

If the silent one is a proxy, which serves without teaching routes, probe only 50 ms after the ping. A proxy that is at work for you, and has heard from the cluster within 300 ms, answers a ping with a report of progress too.

After a probe is answered, give the silent machine a *grace* of as long again as the probe took, but at least 10 ms and at most its 120.

| What you learn | What to do |
|---|---|
| The route names another leader of the group | Send that group's requests to it, at once |
| It names the same leader, which answers the ping | Nothing. The leader is only slow |
| It names the same leader or says `UNAVAILABLE`, and the grace ends with no `pong` | You cannot reach that machine. Retry its requests through others, and send it nothing more until it speaks |
| The route names another group | The key has moved. Probe again, with another waiting key of the group |
| Any probe is answered, and the grace ends in silence | Retry elsewhere the requests that the machine does not lead, by the routes as they now are. Do the same if a ping is still unanswered when it is time to ask again |
| No `pong` has come after two more seconds | Close the connection, and dial again |

### The retry budget

Keep one bucket of tokens for the whole client. Each retry costs one, and waits if there is none.

- It starts with ten. Each new operation adds a tenth, up to ten and a tenth of the operations in flight. An empty bucket allows one retry every 50 ms.
- A retry that succeeds earns two tokens, unless an earlier attempt is still open at a machine that is answering. So a queue is worked off in a few round trips once a fault has passed.
  It earns only one if its operation has been refused as `OVERLOADED`, and any request was while the retry was under way. Otherwise the retries that a full queue happens to take would pay for ever more.
- Turns are shared out by key, so that a range which keeps failing cannot starve the others. The waiting keys form a binary trie, and each fork alternates between its sides. For one key, the fewest attempts go first.
  The two tokens of a success go to the waiting operations with the nearest keys.
- Retries for a range that seems to be down share only every second turn while others wait, and leave the last ten tokens alone while none does. They are those that follow an `UNAVAILABLE` without `may_be_cut_off`,
  and those of operations that are set aside and a second old.
- Pings and probes are free. So are attempts that repeat no work: after a closed connection, to a newly named leader, and for a second opinion on `UNAVAILABLE`.

### When a range is down

The operations for such a range can last until their deadlines, and must not keep the others waiting. So the Rust client *sets aside* an operation that has
been answered `UNAVAILABLE`, or that is a second old and has met an unreachable machine or any failure but `OVERLOADED`. The operation goes on as before, but no longer
counts against its window or a proxy's bounds. At most 32,768 operations are set aside, with 32 MiB of values.
Beyond that, an operation ends at the first `UNAVAILABLE` without `may_be_cut_off`: as refused, or as unknown if it is a write in doubt.

### When the cluster is overloaded

A machine answers `OVERLOADED` in three cases: its queue would outlast the request's deadline; 65,536 requests are waiting and the connection has more than four
unanswered; or the key's group has more writes or reads under way than it can hold. Another machine would only forward the request to the same place, where it is judged by the same rules.

These refusals are a last resort, because one costs the machine and the network nearly as much as an answer. A client should refuse its own excess, unsent.
The Rust client and the proxy keep a *window* and a *queue* for each group, and one pair for the keys to which they have no route (`flow/`).

**The window** limits the operations in flight. One counts until it ends or an attempt of it fails, or, if it has no route, until a later one is served. It never exceeds `max_in_flight`, 16,384 by default.
It begins at a sixteenth of that divided by the number of windows in use (at most by eight), or at all of it while the client knows no route, and doubles for each 100 ms in which answers are overdue.
If a request left with `n` in flight and was served after the time `d`, then `8 + n × a / d` requests *fit* into a time `a`.

| The answer | The window |
|---|---|
| A success whose `queue_millis`, `q`, is not zero | Moves by one from what is in use towards what fits, with `a = 1.25 × max(d − q, d / 3) + 20 ms` |
| Any other success | Grows by one, up to twice what is in use and to what fits into three quarters of the timeout. If `d` is more than that, it falls there at once |
| `OVERLOADED` with `queue_is_full` | Falls to what is in flight. For 300 ms after any `OVERLOADED`, it grows by only one in a round trip |

So a slow link or disk cuts no window, unless a round trip takes three quarters of the timeout. If every success on a connection has come too late for half a second, and no request there has the time that they take,
the client closes it. The operations that waited there end: as unknown, if they are writes.

**The queue** refuses an operation that has less time left than answers are taking. It *overflows* if it would take more than a timeout to serve, after growing as it does for two more.

| When | The queue |
|---|---|
| It does not overflow | Sends the oldest first |
| It overflows | Sends the newest first |
| Two of the caller's queues have overflowed for 100 ms, and it asks in all for half as much again as is served | Sends nothing older than 100 ms, and counts as having overflowed if it holds such |
| It has overflowed for 100 ms, and such a queue of the caller's has let an operation expire | Refuses what has waited for 20 ms, every 30 ms, unless the number of unfinished operations stays level. This ends after a second without a refusal |

An `OVERLOADED` is retried twice, from the retry budget. In a *lasting overload* it is final. That begins when such answers have kept coming for one group for a second, with no gap of 300 ms, and ends at the first such gap.
