# Bug 430: A gateway of an earlier release ignores the deadline of a gRPC write

An independent test of the clients found it. With new nodes and a proxy of `ddb46317`, a Python put that was given up still replaced a later one. The old program does not know the field, and dates the write from when it reads it.

## Why it is open

We found no fix outside the old program. A node sees only the proxy's deadline and the write's id. The id's stamp may be a minute old, so it does not tell when the caller gave up.
A client can tell such a gateway by its stamps, which name no run. But refusing to write through it would stop every upgraded client of a cluster that has yet to be upgraded. The bug ends with the upgrade of the last node and proxy.

## Old clients

A later independent test of the clients showed the same with new nodes and proxies, and a client of `ddb46317`. Its Python sends no deadline, so a delayed put cannot be told from a new one. Its command sends one that names no run of the clock, and that came back to life after a reboot of all machines.

**The command's case is fixed** (`net/clients/shown_clock.rs`). Its connection to a proxy had outlasted the reboot. Each connection now remembers the clocks that it was shown, and gives a deadline without a run that of the latest. If the deadline has passed by an earlier clock that was further ahead, the write is refused and the connection ends. Refusing alone would have refused that client for good, and forgetting the earlier clock would have let its second late write in. On a connection that has had no stamp, the time counts from the greeting. That costs an old client one reconnection.
One order is left: the client sends a lookup and a write on a new connection by its old stamp, and only the write is delayed. The node sees the same bytes as from a client that reckoned the write from the lookup's answer.

**We thought that Python's could not be fixed in a node.** Take two runs. In one, the client sends a put at second 0, the network holds it and its cancellation, the client gives up at 10, and another client's put is confirmed at 11. In the other, the client is idle and sends the put at 12. The node reads the same bytes at 12 in both, since a stamp serves for a minute. It must refuse the first and should serve the second.
A ping before each such write would tell those two apart, at a round trip for each. It fails on the next pair: the put arrives at 9.9, and the ping's answer is held instead, which looks like a client that sent at 9.9 on a slow link. Refusing all such writes would stop every program of that release.

**An independent reader refuted that.** The node need not serve the second run's bytes. If it refuses a stamp as outdated (`ABORTED`), that client fetches another and sends the write anew, until its deadline. One that has given up does not. So a leader could refuse a write without a deadline whenever its key may have changed since its stamp, provided that no attempt with its id was or will be applied. We have not tried it.

## Tests

`tests/known-issues/430-old-gateway-ignores-deadlines.py` has the old proxy, and a client that sends no deadline. `fixed/430-reboot-revives-an-old-commands-deadline.py` has the old command.
