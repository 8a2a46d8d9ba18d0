# Bug 430: A gateway of an earlier release ignores the deadline of a gRPC write

Status: fixed, by [the last section](#the-deadline-is-required). What comes before it describes code that has since been deleted.

An independent test of the clients found it. With new nodes and a proxy of `ddb46317`, a Python put that was given up still replaced a later one. The old program does not know the field, and dates the write from when it reads it.

## Why it is open

We found no fix outside the old program. A node sees only the proxy's deadline and the write's id. The id's stamp may be a minute old, so it does not tell when the caller gave up.
A client can tell such a gateway by its stamps, which name no run. But refusing to write through it would stop every upgraded client of a cluster that has yet to be upgraded. This part ends with the upgrade of the last node and proxy.

## Old clients

A later independent test of the clients showed the same with new nodes and proxies, and a client of `ddb46317`. Its Python sends no deadline, so a delayed put cannot be told from a new one. Its command sends one that names no run of the clock, and that came back to life after a reboot of all machines.

**The command's case is fixed** (`net/clients/shown_clock.rs`). Its connection to a proxy had outlasted the reboot. Each connection now remembers the clocks that it was shown, and gives a deadline without a run that of the latest. If the deadline has passed by an earlier clock that was further ahead, the write is refused and the connection ends. Refusing alone would have refused that client for good, and forgetting the earlier clock would have let its second late write in. On a connection that has had no stamp, the time counts from the greeting. That costs an old client one reconnection.
One order is left: the client sends a lookup and a write on a new connection by its old stamp, and only the write is delayed. The node sees the same bytes as from a client that reckoned the write from the lookup's answer.

**We thought that Python's could not be fixed in a node.** Take two runs. In one, the client sends a put at second 0, the network holds it and its cancellation, the client gives up at 10, and another client's put is confirmed at 11. In the other, the client is idle and sends the put at 12. The node reads the same bytes at 12 in both, since a stamp serves for a minute. It must refuse the first and should serve the second.
A ping before each such write would tell those two apart, at a round trip for each. It fails on the next pair: the put arrives at 9.9, and the ping's answer is held instead, which looks like a client that sent at 9.9 on a slow link. Refusing all such writes would stop every program of that release.

**An independent reader refuted that.** The node need not serve the second run's bytes. If it refuses a stamp as outdated (`ABORTED`), that client fetches another and sends the write anew, until its deadline. One that has given up does not. So a leader could refuse a write without a deadline whenever its key may have changed since its stamp, provided that no attempt with its id was or will be applied.

## The fix for Python

The gateway now works out the deadline that the client did not send (`gateway/src/echo.rs` and `grpc/undated.rs`). A call that follows the answer to an HTTP/2 ping was sent after that ping, so its caller waits at least until the ping's time plus gRPC's timeout. That is the write's deadline. If the connection has been quiet for half of it, the write is refused with `ABORTED`, and a client that still waits sends it anew.
A ping goes ahead of the answer to each health check and `GetStamp`, and of a busy client's batches about every 45 ms. The client checks a machine's health before each retry, so the retry of a write in doubt has nearly all its time. No leader, message or format is involved, so this works before `upgrade finalize`.

| Option that was dropped unbuilt | Why |
|---|---|
| The leader refuses a write whose key may have changed since its stamp | Revisions are no stamps, so a new leader could not tell. A retry after a failover would end as unknown, and forwarding would need format 9 |
| The deadline is the id's stamp plus the timeout | A retry keeps its stamp, so most failovers would leave writes unknown |
| A doubtful put is made only if its key is absent | It would undo a later delete |
| Idle connections are pinged too | That costs an idle machine several packets a second for each scanner |
| Every caller without a `deadline` is treated so | A program of its own may take `ABORTED` as final, and would fail after each quiet spell |

**Cost.** That client's first write after 1.1 s of quiet takes three round trips. Other writes may lose up to half of their attempt's time to quiet.

**What we ran.** With the package of `ddb46317`, the held put replaced the later one before the fix, and not afterwards. That package passes 110 of its own 113 tests against the new program. The other three compare trailers or the schema exactly, and both have grown since. With that package, 20 threads made about 45,000 puts through freezes and kills, with three shards, with and without TLS, and none failed.

**What is left.** An HTTP/2 proxy of a third party answers the pings itself, so a delay before it is not seen.

The test of this fix also found that it refused writes that it should serve, which is [bug 559](559-undated-writes-are-refused.md).

## Knowing the client

The client does not name itself. At first the gateway knew it by a batch from gRPC's Python library that has only writes with ids, and that presents receipts or follows a health check.
An independent test showed that this misses it at times. A proxy restarted while the client was idle, and gRPC reconnected by itself, so no health check came. The cluster had format 7, which has no receipts. The held put then replaced a confirmed one. In format 8 it did not. By its code, the client of `53923e61` presents no receipts in any format.

Such a batch has the same fields as one from a program with its own stubs. We tried dating them all. That stopped the loss, but such a program's batch was then refused after a quiet spell, so we dropped it.

**The connection's first frame tells them apart** (`gateway/src/preface.rs`). Both earlier clients set `grpc.http2.lookahead_bytes` and turn off gRPC's own sizing, so their settings name a window of exactly 1 MiB. gRPC by itself names 4 MiB, or 64 KiB without that sizing. We saw the same with grpcio 1.62, which is the oldest that the package takes, and with 1.71 and 1.86.
Behind a balancer the settings are not the client's, and lack one that gRPC's library always sends. There the first rule still applies.

We repeated the tester's case in format 7 with the packages of `53923e61` and `ddb46317`, each with grpcio 1.62 and 1.86. The held put replaced the confirmed one in all four runs before the change, and in none after it.

## Tests

`tests/known-issues/430-old-gateway-ignores-deadlines.py` has the old proxy. `fixed/430-reboot-revives-an-old-commands-deadline.py` has the old command, and `fixed/430-old-python-names-no-deadline.py` a client that sends no deadline, with and without a health check and receipts. `clients/python/tests/test_undated.py` shows that such clients are still served.

## The deadline is required

Once a cluster had to live only beside `49cb1986`, every gateway and proxy obeyed deadlines, and every supported client of ours sent one. What was left were callers that name none.
Guessing their deadlines took 470 lines, had caused bug 559, and still missed any delay before a balancer.

| Option | Verdict |
|---|---|
| Delete the guessing, and serve such writes | Earlier Python clients would again replace confirmed writes, in silence |
| Keep the guessing | It can never cover a program's own stubs |
| **Refuse a gRPC write with neither a deadline nor a condition** | Chosen. The guide had demanded one, so programs that follow it keep working, and the refusal says what to send |
| Refuse conditional writes without one too | Not done. Such a write cannot replace a record that its caller has not seen |
| Refuse native writes without `not_after` too | Not done. That protocol calls it optional, so programs that follow it would break. Such a write stays unknown for ever, which is still linearizable |

A deadline without its run is refused in both protocols, where each connection used to guess the run. An empty `Deadline` message would otherwise have passed for one.
A put of an add-only role needs a deadline too, although the gateway gives it a condition, since it could otherwise bring back a record that was deleted later.

The YCSB binding, the generator of `tools/compare` and the audit's gRPC clients sent no deadline, and now do. The binding also waits out a write in doubt, since YCSB goes straight on to the thread's next one.
`access/deadlines.rs` has the tests. The cases that ran earlier releases were deleted.
