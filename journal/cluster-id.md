# Keeping to one cluster

## The problem

An outside review showed three ways in which two clusters meet at one address, as they do when a host is moved or an IP address is used again.

- Operators' commands never checked whose machine answered. `set retention` on an old cluster went to a reused address, and emptied the new cluster.
- An empty machine whose `--join` named only a new cluster was taken in by the old one, which still called its address.
- The Rust client compared ids in the greeting. But a connection made while a machine was waiting stayed open after it had entered another cluster, and a scan
  ended early with exit code 0. The Python client and gRPC compared nothing.

Machines already refused a greeting that named another cluster. Only `bench` and peers ever named one.

## What we built

One rule, which the server enforces: **a connection is served only by the cluster that the machine named in its greeting, and a greeting that names another
is refused.** Clients hold a `Binding`, which is the id that they were given or the first that they heard, and put it in every greeting. A command has one
binding for all its clients and threads, so no command has a check of its own. gRPC and HTTP have no greeting, and carry the id in a header instead.

## Choices

These were settled by reasoning. None was measured, and the cost to a request is a test of one bit.

**A connection that was greeted by a waiting machine.**

| Option | Why not |
|---|---|
| A waiting machine refuses every client that names a cluster | `status` could no longer tell an empty machine from a dead one. And a client that has no id yet may get one from another machine a moment later |
| Clients drop such connections | Every client in every language would have to get it right |
| Close them all on entering a cluster | Requests that an I/O thread has already read would still be served |
| **Mark them in their `ClientId`. The machine's thread refuses their requests, and the connection closes after the reply** | Chosen: the thread that enters the cluster is the one that decides, so there is no window |

**Addresses that span two clusters.** The client used to compare the first 16 addresses for 100 ms, so a slow machine made it a race. Waiting for every
address would add the whole timeout to each command while one machine is frozen. It now asks all, and waits up to a second while the silent ones could outnumber
those that agree, and 100 ms after that. A slow minority of another cluster can therefore go unreported, but it is then refused like any other stranger. If no address
answers within that second, the client takes the first cluster that it hears later. Only giving the id closes that gap.

**A joining machine.** It used to follow any cluster that called and listed its address, which is how a machine with no seeds returns after losing its disk.
That stays, but only for a machine with neither seeds nor an id. The price: a machine that has lost its disk, and whose seeds are all gone, now waits, and logs the
`--cluster-id` that would let it in.

**Plain gRPC.** Requiring the header would break every existing caller, so a call without it is served. The Python package learns the id from the health check that
it already makes before it trusts a machine.

## What we got wrong

A test of the server, `it_founds_only_a_cluster_that_lists_it_and_keeps_its_connections`, asserted the third fault as a feature. It now asserts the opposite.
