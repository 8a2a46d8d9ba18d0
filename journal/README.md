# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. "The starting design" is the plan on paper
that the work began from.

| The tree | |
|---|---|
| [tree-and-copies](tree-and-copies.md) | Copies as maps of facts, and searches that ask each group in turn |
| [one-step-routing](one-step-routing.md) | Every level on every machine, as runs, and what posts, relays and links each contribute |
| [leaves-without-reads](leaves-without-reads.md) | Applying the log without reading the disk |
| [write-ids](write-ids.md) | Remembering clients, not writes |
| [streams](streams.md) | One way to send snapshots, handoffs and repairs in pieces |
| [consensus](consensus.md) | The `raft` crate, with our own timers, reads and snapshots |

| A machine | |
|---|---|
| [log](log.md), [page-store](page-store.md) | Files of our own, against `raft-engine` and `redb` |
| [disk-faults](disk-faults.md) | Failed reads, failed starts, torn sectors and flipped bits, and a file system that draws them |
| [full-disks](full-disks.md) | Keeping room for an election when the disk has none |
| [index](index.md) | Where the bytes written went, and an index that is only appended to |
| [checkpoints](checkpoints.md), [memory](memory.md) | Saving without a pause, and keeping a node within its cache and 256 MiB |
| [leaf-size](leaf-size.md), [compression](compression.md) | What a page should hold |
| [server-threads](server-threads.md), [peer-links](peer-links.md) | Which thread has the sockets, and how machines connect |
| [tls](tls.md) | What TLS costs, and a default that made it collapse |
| [client-retries](client-retries.md) | When a client asks a second machine |
| [strangers](strangers.md) | What a caller with no certificate, or another site's page, can make a machine do |
| [cluster-id](cluster-id.md) | Keeping every client and joining machine to one cluster |
| [grpc](grpc.md) | Any language, and who holds a write's id |

| A cluster that looks after itself | |
|---|---|
| [repair](repair.md), [drain](drain.md), [planner](planner.md) | Replacing, adding and removing machines |
| [slow-machines](slow-machines.md) | Peers judge a machine by its latency, and a faulty disk counts as lost |
| [recovery](recovery.md) | Giving up groups that have lost their majority |
| [two-of-three](two-of-three.md) | Proving a disk after a reboot while a member is silent: tokens and watermarks |
| [incarnations](incarnations.md) | One process for a machine, whatever wakes, is copied or starts without its volume |
| [balance](balance.md), [moving-an-edge](moving-an-edge.md) | Spreading load and data with no master |
| [gathering-edges](gathering-edges.md) | Few, busy leaders in place of an even spread |
| [bulk-load](bulk-load.md) | Giving a range away before it is filled, and hot edges to large machines |
| [backup](backup.md), [versions](versions.md) | A backup made of scans, and two releases in one cluster |
| [watching](watching.md) | Metrics and a console that cost next to nothing |
| [status](status.md) | When `status` may say that all is well, and advice that a simulator can follow |
| [clock-jumps](clock-jumps.md), [no-false-success](no-false-success.md) | Expiry when every clock is wrong, and commands that claim only what they did |
| [expiry](expiry.md), [soak](soak.md) | Dropping old records, and an hour in which nothing may grow |

| Speed | |
|---|---|
| [baseline](baseline.md), [results](results.md) | Where we began, and every run since |
| [following-the-bottleneck](following-the-bottleneck.md) | Step by step, with the ideas that failed |
| [one-box](one-box.md), [eager-updates](eager-updates.md) | What broke on 1,000 machines, and splits that wait for every copy |
| [many-light-nodes](many-light-nodes.md) | Every run of 60, 90 and 1,000 nodes after edges were gathered, and what got slower |
| [sixty-machines](sixty-machines.md), [three-hundred-nodes](three-hundred-nodes.md) | The large runs on separate machines, and where their time went |
| [disaster](disaster.md) | One survey for a thousand machines, and refusals by those that are cut off |
| [failover](failover.md), [unkind-traffic](unkind-traffic.md) | What a failure costs, and traffic that is less kind than the standard |
| [probing](probing.md) | Why overload no longer feeds itself through retries and elections |
| [proxy](proxy.md) | A proxy for each depot: what it saves, what it costs, and what it is trusted with |
| [back-pressure](back-pressure.md) | Refusing an overload in the client, with batches kept whole |
| [follower-reads](follower-reads.md) | One hot depot |
| [fewer-packets](fewer-packets.md) | Asking one follower, sockets that follow the load, and reads that a busy leader sends to its followers |
| [load-generator](load-generator.md), [rivals](rivals.md) | How we measure, and how etcd and PostgreSQL were set up |

| Knowing that it is right | |
|---|---|
| [bugs](bugs.md) | Every bug that was found |
| [simulator](simulator.md), [torture](torture.md), [model-checks](model-checks.md), [separate-machines](separate-machines.md) | The means |
| [checking-histories](checking-histories.md), [checking-a-live-tree](checking-a-live-tree.md) | The two judges |
| [tidying-the-protocol](tidying-the-protocol.md) | Moving code, with the traces as a check |
| [planted-bugs](planted-bugs.md), [replaced-tests](replaced-tests.md) | Whether the tests can fail |
