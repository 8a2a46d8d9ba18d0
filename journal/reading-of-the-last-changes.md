# A reading of the changes since `e06e3247`

A reader who wrote none of them read the changes to the source, and looked for lost data and wrong answers first, then for races between
threads, panics and unbounded memory. No loss and no wrong value was found. Two faults in the checking of other groups' receipts were
shown in the simulator and mended, as was one in the client's queue. The rest was only read, unless a run is named.

## Shown and mended

The tests of the first two are in [`dead_ranges/receipts.rs`](../crates/sim/tests/sim/dead_ranges/receipts.rs). They are of one class: a replica
shares what it learns from one caller's receipt with all its callers.

**Bug 300. One false receipt had sound callers refused as `rolled back`.** A caller presents group A's present hash to group B, with an index that A has yet
to reach. A said that it lacked this, and B remembered that. Once A had reached the index, B refused everyone who presented a true receipt of A,
until A had another leader or B took more keys. The Python client presents the receipts of the last groups that answered it, so it would have met this at once.

A leader now vouches for any receipt of its own term, since nothing of that term can have been lost. The end of an earlier term is fixed, so those refusals can be
remembered. Remembering only the exact index would not do, because an idle group gives that very receipt to everyone.

**Bug 301. Invented receipts of a dead group stopped a healthy range.** 256 of them took all of a replica's places for two seconds at a time. A caller with a sound
receipt of a live group then waited for a second and was refused as busy. No request now waits for a check once it is 500 ms old. The price is that such a request,
or one that has waited as long for an election, is served unchecked, as it is when the former group is silent.

The same bound covers a wait that begins again with every arrival of keys. The test of that passed without the mend too, so it shows no fault.

**A queued request could outlast its timeout.** Once an operation from another queue kept its place in time, the queue's next expiry went by that one, and
overlooked the head. A head with a timeout of 100 ms could then wait for 5 s, if nothing else woke the client. The expiry goes by the head again.

## What held

| Change | What was asked |
|---|---|
| The return of page space | Spare space is always free space, since both are freed and taken together. Only whole sectors inside a free stretch are punched. A page is freed only after its commit and its last reader, when new pages could already overwrite it. Nothing about it is stored, so a crash costs only space |
| Staged segments (bug 282) | An entry of another span is still removed before its replacement comes. But then the node was reshaped after the pass's oldest state, so the next pass brings it whole |
| A copy tells its leader what is committed (bug 280) | The leader commits only a prefix with the same hash as one that some replica has applied. A copy of format 7 tells nothing |
| A fork beside a drained machine (bug 281) | That machine runs with `--leave-cluster`, so it serves nothing, and its history is compared before it is passed over |
| Held writes (bug 55) | A held write is in no log, its deadline is checked at each look, and a leader that resigns refuses it. Writes may overtake it, which the protocol allows |
| Receipts of retired and lost groups | An ending is taken after the last key has left, so no receipt lies beyond it. An accepted loss is never forgotten. A machine that asks itself goes through the same message |
| The format gate | `CheckReceipt` needs the roster's format 8, `FetchPart` a copy that is not volatile, and heartbeats drop their tagged fields by themselves |
| Ids of departed connections | A proxy answers abandoned requests too, so the count of owed replies comes to zero |
| Shards' budgets and probation | Bytes are counted before their request is posted. Only its own shard writes a flag of probation |
| Calls that begin at once | `get`, `put` and the other documented calls still begin when they are polled. Only `pass_on` begins sooner |

The page file keeps 8 MiB of spare space, so small tests seldom punch a hole. For one trial it was made to give back all spare space at once.
The disk's 128 tests passed, and so did 40 s of torture on five nodes, which sealed no segment. With the mends above, the seeds 99500000..99500120 passed.

## Suspected, and not shown

- After a restart the page file knows of no spare space. Holes that had not gone back by then stay until new pages fill them or the disk runs short.
- A copy is given up whenever its leader is unfit, even one that has been deposed and does not know it. That costs the copy's time, and no data.
- A caller that invents a receipt still raises the alarm of a rollback, and can now do so through any group.

## The generator

Latency still counts from the time at which a request was due, and every answer is still checked. Three changes make figures better without making the nodes
faster, so a comparison must use one generator on both sides.

- It keeps a beat from 12,000 requests a second in all, and no longer for each thread. The nodes then spend less on waking it.
- With TLS, its scanners make their spare connections before the measurement. The figures therefore leave out those handshakes.
- A thread that has 256 sockets ready runs no timers until it has caught up. An answer that comes after its timeout may then count as slow and not as failed.
  So `errors` of zero means little beside a slowest answer that exceeds the timeout.
