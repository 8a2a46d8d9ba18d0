# gRPC, and who holds a write's id

**The problem.** Callers in other languages need the store's promises without porting the router. The gateway on each machine is an ordinary Rust
client, which already retries safely. But the gateway can die too, and then the caller must retry through another.

## The id

Weighed on paper; only the last was built.

1. The gateway gives each write an id. That is safe until the gateway dies, which is when a retry is needed.
2. The caller sends a random token, and the gateway makes a session of it and adds a stamp. A second gateway would add a newer stamp, and a group that had
   forgotten the first attempt would apply the write again. It would also cost a session for each write.
3. The caller holds the whole id, stamp included, and the router sends it untouched. A caller that sends none gets the first option.

We wanted `GetStamp` to take no key. But a machine gives a stamp only with an answer that a group has served, since one that is cut off may have fallen behind.
So it takes a key of the caller's choice, whose group the caller needs anyway.

Protobuf reads a forgotten field as zero. All callers who forgot the session would share one, and their writes would be acknowledged as each other's repeats.
So an id with a zero in it is invalid.

Two of the Python tests kill or freeze machines under retried writes. With the ids left out, both fail: the first value comes back.

## Refused or unknown

A caller's own library says `UNAVAILABLE` for a broken connection, so that code cannot also mean that nothing was changed. We could have refused with a code
that no library makes up, such as `FAILED_PRECONDITION`, but proxies and retry policies would then take a dead range for the caller's fault. So the codes are the
usual ones, and the promise is a trailer. Its absence means unknown, which is the safe way to be wrong.

gRPC also does not say whether a failed call was ever sent. The Python client therefore checks a machine's health before it first trusts it with a write.
Otherwise a write to a cluster that is down would end as unknown.

Python's blocking streams have no timeout for one message, so a frozen machine would hold a scan for ever. Each stream instead has a deadline of 2.5 s, and a long
scan opens the next from its cursor. That throws away what was read ahead, so the window is 1 MiB.

`examples/rightlink.py` spoke the native protocol, and no test ran it. Python users now have the package, and `tools/audit/recorder/client.go` shows the native protocol.
So it went.

## Threads

One runtime with four threads and one client, against four runtimes with a thread and a client each (b5bf8db). Three machines on 8 cores of a very busy box, two runs
of 5 s each. The figures are the gateway's threads alone, in µs an operation.

| Offered | One runtime | One for each thread |
|---|---|---|
| 20,000/s | 133, 108 | 110, 108 |
| 60,000/s | 32 (fell behind), 57 | 32, 56 |
| 120,000/s | 34 (fell behind), 37 | 30 (fell behind), 36 |

We expected wake-ups across threads to matter. Any gain is smaller than the noise, so the simpler one stayed. It also lets one connection use several threads.

## Wrong guesses

- **That the gateway was what stopped at 55,000 a second.** No thread of it was a third busy. The load generator's profile showed glibc's allocator, and with mimalloc,
  which `rightlink bench` has, the same servers reached 100,000. The generator is the one that measured etcd and PostgreSQL: see [rivals](rivals.md).
- **That a limit on a request's bytes bounds its memory.** Twenty unfinished batches of 1 MB, all empty operations, held 1,352 MiB. Tonic decodes a message and then waits
  for the stream to end. We first read the request whole and lowered the limit to 1 MiB, which only shortened the spike and broke the test of half-sent requests.
  A batch is now counted before it is decoded.

## YCSB

A record has ten fields, and an update writes one. Keeping a record as one value would need a read before each update, and two updates could undo each other, since
there are no transactions. So each field is a key. A read is then a scan of ten rows, and an insert is a batch of ten.
