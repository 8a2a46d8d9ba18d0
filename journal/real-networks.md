# Real networks and certificates (bug 107)

## The problem

Situations that operators of other stores have reported were tried on `53923e61`. None lost a write, but each of these kept callers from a sound cluster.

| Situation | What happened |
|---|---|
| A name has a silent IPv6 address, or a lookup takes 3 s | No command connected, whatever its timeout. A dial had 2 s for the lookup and for each address in turn, and then began afresh |
| Names stop resolving, or a NAT has no hairpin | Every node failed `/livez` at once, since the gateway dialled its own advertised address |
| A renewed certificate allows only `clientAuth` | Every node took it up, and the cluster stopped |
| An intermediate expires | No warning, and the metric gave a year |
| Over 20 gRPC calls expire during a stall | `h2` closed the connection, and left the puts beside them in doubt |
| A name moves to another IP address | The Python client kept the old one for 30 s |
| A Python program forks beside a call | The child could crash or hang |
| SIGHUP | The node ended, and systemd would not restart it |

## Dialling

Links between machines, the proxy and the joiner, `bench` and the Rust client each resolved names in their own way. Three took the first IPv4 address and tried no other.

| Option | Verdict |
|---|---|
| A longer life for a dial | A dead machine then holds requests for longer, and any limit is too short for some resolver |
| Each dialler races its own connections | Four copies, for tokio, for blocking calls and for two event loops |
| Move on to the next address after a failure | A command that asks once has no second try. A refusal from a restarting node would also send its peers to the silent address for 2 s |
| An asynchronous DNS library | It would bypass `nsswitch.conf`, and nodes have no async runtime |
| **One resolver for the process, which returns one address** | Chosen. It probes several side by side, and every dialler stays as simple as it was. A name with one address, or an IP address, is not probed |

A probe connects, hangs up, and waits for the other side to do the same. A mere connection would choose a frozen process, and a greeting would need TLS. It costs two round trips, at most four times a second for each name that is being dialled.
It cannot tell a machine of another cluster from ours. The order is random, so a client that retries gets past one, but a command that asks once may be refused.
`init` must ask all the addresses of a name. It took IPv4's for the ones that must answer, which the case `silent-ipv4` showed to be wrong, and now takes the kind that the resolver found.

## The gateway

Dialling the bound socket would mend the outage of names, but not a filter on the node's own packets to that address. A second port on loopback would be one more thing to guard. Handing requests straight to the machine's thread would be a second way in, beside the checks of the first.
So the gateway gets a pair of Unix sockets, whose other end the listener takes like any connection. Health checks no longer use up ports either.

## Certificates

Verifying the chain as a server's too would have mended the one case. A whole handshake with itself, in memory, also finds a chain or a list of roots that passes the limit of 16 KiB. A client's files are still only verified, since it cannot answer itself.

The earliest date in the files would raise false alarms, for a root that is being retired or a needless certificate in the chain. So each date is tried: it counts if the chain no longer verifies just after it, under the roots that are left.
A control then failed, because the first warning came a second after the start and the cluster had been founded sooner. It now comes at once.

## Cancelled calls

A limit of 200, to match the open calls, would not do: a cancelled call frees its place, so an honest caller can send any number during a stall. `h2` also hands over only one request for each read that has to wait, so its queue grew with the socket's buffer.
Reading now pauses after each 16 KiB until that queue is empty, and the limit is what 16 KiB can hold. Four connections of 50,000 cancelled calls each took 4 MiB, and stayed open.
By reading, the other limits of `h2` 0.4.21 and `hyper` are not reached by a caller that keeps to 200 calls.

## Forks in Python

gRPC skips its fork handlers if any thread is inside it. To refuse every child that was forked beside a call would have broken programs that mostly worked, so a fork waits up to 3 s for the calls, and only then is the child refused.
We had assumed that only calls mattered. But an open scan had the handlers skipped at 8 forks of 8, and one child of 8 crashed just after a scan was dropped, since gRPC serves streams on a thread of its own.
With its option `SingleThreadedUnaryStream`, which it calls experimental, that was none of 120. Beside six reading threads, all of 1,836 workers were served. Only grpcio 1.86 was run.

## Cost

The Python client against one node of a debug build, three runs each, on a machine with six times as much work as cores. No change shows through that noise.

| | Before | After |
|---|---|---|
| A lookup, median | 1.5 to 2.7 ms | 1.0 to 2.5 ms |
| 30,000 small puts | 0.9 to 1.6 s | 1.2 to 1.5 s |
| 600 puts of 60 KB | 0.6 to 1.3 s | 1.0 to 1.4 s |
| Scanning the small ones | 76 to 124 ms | 111 to 116 ms |
| Scanning the large ones | 123 to 178 ms | 138 to 155 ms |

## Tests

The seven cases of `tests/known-issues/fixed/107-*`, `own_authority.rs`, two tests of `frames.rs`, `a_node_and_a_proxy_live_through_sighup` and `test_fork.py` all failed on the program and the package from before these changes.

## Replaced tests

`bench`'s two tests of its own lookups went with that code. The resolver's tests demand the same: a name that does not resolve is not looked up by every dial, and a hung lookup leaves the last address in use. Both scripts of bug 83 are unchanged.
`test_forging_proxy.py` now stops its gRPC servers when it ends, since they had the fork handlers skipped in `test_fork.py`. Its demands are the same.
