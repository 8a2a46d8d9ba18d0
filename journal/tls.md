# TLS, and what it costs

TLS had to go round 9,000 clients without slowing a cluster that does not use it. [docs/security.md](../docs/security.md) says what it gives.

## The cost

Three nodes on 8 cores and the generator on 8 others, with `tools/measure/load [--secure]`. The standard workload for 6 s, in three alternating runs. The box's
other 16 cores were busy, so trust the CPU more than the tails.

| | Server CPU an operation, µs | p50, ms | p99, ms |
|---|---|---|---|
| 400,000/s on 16 pipelined clients | 10.5, 10.8, 10.7 | 3.6, 3.7, 3.4 | 9.8, 31, 6.8 |
| with TLS | 11.5, 11.5, 11.8 | 3.8, 3.9, 3.9 | 6.7, 27, 6.6 |
| 100,000/s from 3,000 clients | 38.0, 40.5, 41.7 | 2.5, 2.6, 2.7 | 4.5, 15, 4.8 |
| with TLS | 48.3, 47.8, 45.0 | 3.0, 2.9, 2.8 | **40, 38, 57** |

So it is 8% more CPU for pipelined clients, and 18% for single ones, whose tail is also much worse. We take that tail to be handshakes: in a young
cluster the edges move, and hundreds of clients then dial a new leader at once. We did not prove it, or run long enough to see whether it settles.
In an earlier set of three, one pipelined run with TLS fell to 182,000/s with errors. The plain runs next to it had a p99 of 156 and 230 ms, so we
blame the box, but did not find the cause.

Single runs, the same way:

| | |
|---|---|
| 100,000/s from 9,000 clients, with TLS | no errors, 52 µs, p99 113 ms |
| The busiest machine is killed, with 3,000 clients | longest stall 114 ms with TLS, 42 ms without |
| 300 clients at 20,000/s that all reconnect every second | p99 342 ms, and 326 ms while another address opens 9,000 handshakes a second at one node |
| A minute of torture, seed 1 | every promise held; 21,798 of the standard requests failed, and 21,050 without TLS |

**With TLS off,** the commits before and after (`f384f0a`, `87f59d5`) took 9.9, 10.2, 10.1, 10.3, 11.3, 10.0 µs and 10.2, 10.3, 10.4, 10.6, 10.5, 6.9 µs
in six pipelined pairs. The medians are 2% apart, which this box cannot tell from nothing. The path gained a branch for each request, and a few for
each read and write.

## What failed: the libraries' default curve

The first version passed every test, and then served 511 to 702 operations a second of the 100,000 from 3,000 clients. A handshake took so long that
clients gave up on it and dialled again, so the machines did little else. Under torture, 136,246 and 161,477 of 240,000 requests failed. A profile showed P-384.

| | Server CPU a handshake, over 5,000 |
|---|---|
| The defaults of `rcgen` and `rustls` | 4.1 ms |
| P-256 keys | 1.1 ms |
| X25519 listed first | 1.2 ms: a wrong guess, as `rustls` ranks P-384 higher in whatever order they are listed |
| P-384 not listed | 0.39 ms |

A machine now also begins the newest of an address's handshakes first, so that in a long line its work goes to callers who are still waiting. That came
together with more handshake threads, and we did not measure it alone. The generator needed more threads too: two cannot shake hands for 3,000 scanners.

## Choices

None of the alternatives here was built.

- **TLS is a filter on bytes** (`access::Session`), and not a kind of socket. The server, the client and the generator each have their own buffers and
  their own way of waiting, and keep them.
- **The door does every caller's handshake,** the gateway's too. So there is one set of limits, and nobody without a certificate reaches HTTP.
- **A connection holds a pass** that another thread can void, which shuts the socket down. The threads that serve clients never look at a list.
- **Names are revoked, in the roster.** It already reaches every machine and every disk. Lists of serial numbers would have to be copied by hand.
- **Sessions are not resumed.** A client mostly dials a machine that it has not met, where resuming cannot help. That was [changed later](reconnection.md).
- **A session's id is hashed with its owner's name** at the door. Nothing below knows of identities.

## What the attacks found

| Attack | What gave way | Now |
|---|---|---|
| One identity floods a machine with requests | A client with one request in flight was refused as overloaded too | Only those with more than four are |
| `status` just after a restart | Machines turned it away until they had heard who is revoked | They keep it waiting |
| Connecting in the last second of a certificate | The handshake let in what had just been cut off | The pass checks too |

Two more were found by reading. Each health check opened two connections, without any limit. And a scanner that invented 200,000 sessions could have
raised a group's floor above everyone's stamps, so that other clients' writes ended as forgotten. That one has only a unit test.

With the hashing of sessions, the wait for the roster, the check of a peer's role and the share of connections each disabled, the test of each failed.
