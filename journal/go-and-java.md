# Libraries for Go and Java

## The problem

Scanners' gateways are written in Go or Java, and had only gRPC. A safe batch took seven fields of the protocol. The engineer who tried it
left out receipts and the difference between refused and unknown, as most would. The Python client had shown what a second copy of the retry
logic costs: 2,000 lines and sixteen bugs of its own. We wanted libraries that install in their language's usual way, have no such logic, and
reach half of the Rust client's rate.

## The options

| Option | For it | Against it |
|---|---|---|
| A thin library over a gateway that does more | It needs nothing else installed | The gateway is what fails, so ids, deadlines, doubt, failover, receipts and the rules for two sites all stay in the library, twice. Two requests in three are forwarded |
| cgo and JNI over a C interface | It has no second process | `go get` cannot build Rust, so the repository would hold a compiled archive for each platform, or users would install a shared library and give up static builds. It needs `unsafe` in three languages |
| The core as WebAssembly | It needs nothing else installed | A compiled file in the repository, an interpreter as a dependency, and sockets, TLS and timers to write twice. The feed and exports need Tokio |
| **The Rust client as a child process** | All logic is written once, requests go straight to leaders, and both libraries have no dependency and no native code | The `rightlink` program must be installed, and each call crosses two pipes |

We began to design the first, as a stream of tagged operations, and gave it up on reading what it would have had to keep. The receipts alone are
550 lines in the core. Only the last was built.

## What it is

`rightlink sidecar` reads calls on its standard input and writes answers on its standard output, on one thread with the client's sockets.
Pipes need no port, name or permission, and the end of the input tells the sidecar that its program has gone, however that ended.

The encoding is numbers and strings of bytes in a fixed order. Protobuf would have given both libraries a dependency and generated code, and
an older sidecar would have ignored a new field in silence. The first message has a version instead.

A second process brings faults of its own. Each has one rule:

| Fault | Rule |
|---|---|
| A write is cancelled, and the next is begun at once | Both cross one pipe in order. The sidecar reads on only when the first has been dropped and shut out |
| The sidecar alone is paused, with a write in the pipe | A call carries its deadline as a time of day, the one clock that all three languages share. One that is read too late is refused unsent. This misses only a date that is set back during such a pause |
| The sidecar is killed | Writes under way are unknown. The next call starts another, whose writes wait one timeout, since the old session's could still land. Its receipts are lost, as at any restart of a client. Views carry their table's id, so they outlast it |
| The sidecar hangs, and with it the timeouts | The library pings it every second, and kills it after a timeout of silence, or ten seconds if that is longer |
| Ctrl-C or systemd signals the whole group | The sidecar ignores that, or a program could not store its last scans |
| The program has `RIGHTLINK_` variables of its own | They are left out of the sidecar's environment, where an unknown one is an error |

What Python's binding and the sidecar would both have had moved into the Rust client: the classes of errors, the feed as whole updates, and
counts and exports at a snapshot of their own.

## What an independent test found

`NewKey` returned nil for an empty parcel or a zero time, and every write and lookup refused nil. But a range takes nil for an open end. So
`DeleteRange` from such a key removed every earlier depot. `NewKey` now returns a key that is too long for any call, and a range delete needs both bounds.
The same test found that a sidecar which was frozen alone held a call without a deadline for ever. Under kills of the sidecar, cancellations and
interrupts, none of 55,000 puts landed after it was refused, or overtook a later one.

## Figures

These are of `tools/measure/libraries --records 1000000`, in a release build on an idle 32-core EPYC, with three nodes on 8 cores and each client, with its
sidecar, on 4 others. They are thousands a second, in turns. Java's include its warming up, and its third run was cut off by the time that we had allowed.

| | Batched puts | Lookups from 32 callers |
|---|---|---|
| Rust | 287, 290, 304 | 56, 65, 63 |
| Go | 261, 335, 358 | 46, 47, 51 |
| Java | 293, 275 | 39, 43 |
| Go with gRPC's stubs alone, and no ids or retries | 300, 336, 356 | 30, 32, 32 |

We chose before we measured, and had guessed that gRPC would be far below half of the Rust client. On three nodes its batches are as fast, and its lookups
are about half. So speed alone would not have ruled the gateway out, and the case for the sidecar is the logic that it saves.
