# Bug 430: A gateway of an earlier release ignores the deadline of a gRPC write

An independent test of the clients found it. With new nodes and a proxy of `ddb46317`, a Python put that was given up still replaced a later one. The old program does not know the field, and dates the write from when it reads it.

## Why it is open

We found no fix outside the old program. A node sees only the proxy's deadline and the write's id. The id's stamp may be a minute old, so it does not tell when the caller gave up.
A client can tell such a gateway by its stamps, which name no run. But refusing to write through it would stop every upgraded client of a cluster that has yet to be upgraded. The bug ends with the upgrade of the last node and proxy.

## Old clients

A later independent test of the clients showed the same with new nodes and proxies, and a client of `ddb46317`. Its Python sends no deadline, so a delayed put cannot be told from a new one. Its command sends one that names no run of the clock, and that came back to life after a reboot of all machines.
We have not tried to mend either. Refusing such writes would stop every program of that release. The case in CI has only the old proxy.
