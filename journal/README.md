# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. "The starting design" is the plan on paper
that the work began from.

| The tree | |
|---|---|
| [tree-and-copies](tree-and-copies.md) | Copies as maps of facts, and searches that ask each group in turn |
| [one-step-routing](one-step-routing.md) | Every level on every machine, as runs, and what posts, relays and links each contribute |
| [leaves-without-reads](leaves-without-reads.md) | Applying the log without reading the disk |
| [write-ids](write-ids.md) | Remembering clients, not writes |
| [sessions-by-way](sessions-by-way.md) | One session for all depots, doubting a revoked proxy, and one logged write |
| [revisions](revisions.md) | A counter for each group, and conditions that the leader judges |
| [atomic-writes](atomic-writes.md) | One log entry for the keys of a partition, which no handoff divides, and why writes across groups are left out |
| [feed-at-a-snapshot](feed-at-a-snapshot.md) | Deleted keys without tombstones, increments that are consistent points, and rewinding |
| [purge](purge.md) | Erasing a deleted value from every machine's files, without knowing where it has been |
| [change-feed](change-feed.md) | A scan that filters by revision, with all state in the reader's cursor |
| [many-extents](many-extents.md) | Asking whole groups, so that counts, backups and feeds cost the same after months of moves |
| [longer-stays](longer-stays.md) | Edges stay until a machine is ahead by a share of a month's data, and the busiest stay put |
| [counts-and-exports](counts-and-exports.md) | One read for counts and for cuts, and CSV that is exact |
| [filters](filters.md) | A plain page with rows dropped from it, and a text that is only ever a list of comparisons |
| [snapshots](snapshots.md) | History beside each leaf, only while a snapshot is open, and pins in place of holds |
| [parcel-index](parcel-index.md) | Each leader indexes its own group, and a lookup asks every group for the rest |
| [lookups-at-scale](lookups-at-scale.md) | Lookups by parcel share one round, or go by a watermark and say how stale they are |
| [a-flood-of-lookups](a-flood-of-lookups.md) | The windows and queues that shed an overload of lookups by parcel and of large reads |
| [sorted-index-build](sorted-index-build.md) | The parcel index is built by an external sort, and what its entries cost inserts |
| [ten-times-the-size](ten-times-the-size.md) | What grows with ten times the machines, the extents or the index |
| [redo-log-of-entries](redo-log-of-entries.md) | New entries of the parcel index are saved without their leaves, and give way to inserts |
| [tables](tables.md) | Prefixes after the parcel index, where a range is ended, and rights by name |
| [keys-that-are-text](keys-that-are-text.md), [false-figures](false-figures.md) | One rule for text against scans; recounting leaves, and other figures that were false |
| [what-is-left-of-lost-data](what-is-left-of-lost-data.md) | The cases that the first fixes of lost data left, and what became of each |
| [a-partial-answer-taken-for-a-wrong-one](a-partial-answer-taken-for-a-wrong-one.md) | Why a lookup of 375 pages failed a check once |
| [declared-operations](declared-operations.md) | Each operation declares itself once, and failures have typed reasons |
| [layout-and-travel](layout-and-travel.md) | One module for the layout of keys, and one trait for the state that follows a range |
| [streams](streams.md) | One way to send snapshots, handoffs and repairs in pieces |
| [consensus](consensus.md) | The `raft` crate, with our own timers, reads and snapshots |

| A machine | |
|---|---|
| [log](log.md), [page-store](page-store.md) | Files of our own, against `raft-engine` and `redb` |
| [disk-faults](disk-faults.md) | Failed reads, failed starts, torn sectors and flipped bits, and a file system that draws them |
| [one-wait-for-the-disk](one-wait-for-the-disk.md) | Writing the log and the watermark at once, with a copy of the frame |
| [write-path-disk](write-path-disk.md) | The watermark's sync leaves a write's path, the log is written ahead, and the store keeps pace with large values |
| [full-disks](full-disks.md) | Keeping room for an election when the disk has none |
| [index](index.md) | Where the bytes written went, and an index that is only appended to |
| [checkpoints](checkpoints.md), [memory](memory.md) | Saving without a pause, and keeping a node within its cache and 256 MiB |
| [leaf-size](leaf-size.md), [compression](compression.md) | What a page should hold |
| [segments](segments.md) | Sealing cold leaves, so that they cost no memory |
| [cold-reads](cold-reads.md) | Reading a record that is not in memory in one small trip |
| [segments-off-the-thread](segments-off-the-thread.md) | Laying out, copying and checking segments on the disk's threads, and direct writes |
| [after-a-bulk-load](after-a-bulk-load.md) | Memory, disk and long turns in a bulk load, and bug 266 |
| [cost-of-an-operation](cost-of-an-operation.md) | Counting instructions, and what frames, sessions and searches cost |
| [bulk-loading](bulk-loading.md) | Sorting an import, and batches for vacant ranges |
| [speed-through-grpc](speed-through-grpc.md) | Larger batches from Python, and a gateway without layers |
| [python-asyncio](python-asyncio.md) | One Python client with two ways of waiting, and what a batch costs it |
| [go-and-java](go-and-java.md) | Libraries that run the Rust client as a child process, and why not over gRPC or cgo |
| [arrow-and-parquet](arrow-and-parquet.md) | One layout of columns for both formats, from the smallest crates that write them |
| [python-over-rust](python-over-rust.md) | The Python client as a binding of the Rust client, and a client that can reach only one address |
| [build-time](build-time.md) | What LTO gains and costs, and which tests `./test` leaves to CI |
| [installing](installing.md) | Packages, a StatefulSet that keeps the mark, and what two cores showed |
| [gateway-threads](gateway-threads.md) | A gRPC connection stays on one thread, which has its own client |
| [server-threads](server-threads.md), [peer-links](peer-links.md) | Which thread has the sockets, and how machines connect |
| [a-core-for-each-shard](a-core-for-each-shard.md) | Pinning and connections that follow their requests, which lost; one cache for all shards; guided builds |
| [short-turns](short-turns.md), [more-cores](more-cores.md) | Naps, long turns and pinning, and shards: several protocol threads in one node |
| [machine-thread](machine-thread.md) | Messages before long work, lent rows, and what limits TLS scanners and proxies |
| [pipelined-tail](pipelined-tail.md) | The tail at 900,000 a second: the generator, the number of shards, and cold reads |
| [tls-scanners](tls-scanners.md) | The tail of 9,000 scanners with TLS: the generator's wake-ups, who dials, and what limits proxies on one box |
| [placing-ahead](placing-ahead.md) | Edges are placed when a bulk load ends; who dials in a sudden load; how many I/O threads a crowd gets |
| [suspected-regressions](suspected-regressions.md) | A kill, 24 and 300 nodes and a bulk load beside the release; what grows in a client behind a proxy |
| [reconnection](reconnection.md) | Why thousands of TLS clients that dialled at once dialled again and again |
| [tls](tls.md), [damaged-tls-record](damaged-tls-record.md) | What TLS costs, a default that made it collapse, and a record that stopped a node |
| [client-retries](client-retries.md) | When a client asks a second machine |
| [strangers](strangers.md) | What a caller with no certificate, or another site's page, can make a machine do |
| [cluster-id](cluster-id.md), [naming-the-cluster](naming-the-cluster.md) | Keeping every client and joining machine to one cluster, and refusing callers that name none |
| [import-input](import-input.md) | Reading files as users save them, and refusing to guess |
| [grpc](grpc.md) | Any language, and who holds a write's id |

| A cluster that looks after itself | |
|---|---|
| [repair](repair.md), [drain](drain.md), [planner](planner.md) | Replacing, adding and removing machines |
| [resumable-repair](resumable-repair.md) | Copying a group in passes from two replicas, at a rate that follows latency |
| [slow-machines](slow-machines.md) | Peers judge a machine by its latency, and a faulty disk counts as lost |
| [grey-failures](grey-failures.md) | Links are judged by what TCP resends, and probation ends with an exam |
| [recovery](recovery.md) | Giving up groups that have lost their majority |
| [merges](merges.md) | Merging after a recovery by revisions and cutoffs, and leaving doubts to the operator |
| [merges-beside-other-features](merges-beside-other-features.md) | What an independent test of merges, holds and revisions broke, and what held |
| [fork](fork.md) | Why a recovery needs a quorum, and how fewer survivors make a new cluster |
| [reading-of-identity](reading-of-identity.md) | What an independent reading of quorums, forks, receipts and the upgrade found, and what it could not break |
| [reading-of-shards](reading-of-shards.md) | What a reading of shards, layouts, quiescence and the audit trail suspects, and what held |
| [reading-of-the-last-changes](reading-of-the-last-changes.md) | What a reading of page space, copies, receipts of other groups, held writes and the generator found, and what held |
| [restart-quorums](restart-quorums.md), [suspects](suspects.md) | Why a restart needs a majority of the machines, and one more after a reboot |
| [revocations](revocations.md) | When `cert revoke` may say that it has succeeded, and how the list outlives a cluster |
| [two-of-three](two-of-three.md) | Proving a disk after a reboot while a member is silent: tokens and watermarks |
| [two-proofs](two-proofs.md) | Deleting tokens, a `vouch` that covers only a reboot, and claims that tie |
| [receipts](receipts.md) | Clients and outside witnesses that notice a rollback or a missed recovery, and what they cost |
| [incarnations](incarnations.md) | One process for a machine, whatever wakes, is copied or starts without its volume |
| [balance](balance.md), [moving-an-edge](moving-an-edge.md) | Spreading load and data with no master |
| [gathering-edges](gathering-edges.md) | Few, busy leaders in place of an even spread |
| [one-judge](one-judge.md) | A busy machine is not a slow one, and only the failure detector times silence |
| [one-planner](one-planner.md) | One cost and one planner in place of eight reasons to move an edge |
| [sudden-load](sudden-load.md) | Handoffs that held each other up, a quicker first plan, smaller first windows, and a trial of stripes |
| [at-the-limit](at-the-limit.md) | The first seconds of an overload, no optional moves under strain, a busy depot that keeps its followers, and the price of steal time |
| [bulk-load](bulk-load.md) | Giving a range away before it is filled, and hot edges to large machines |
| [backup](backup.md), [versions](versions.md) | A backup made of scans, and two releases in one cluster |
| [continued backups](continued-backups.md) | Links from the change feed, points in time, S3, shares and pruning |
| [rolling-upgrade](rolling-upgrade.md) | The written format as cluster state, and checks against the last release itself |
| [one-release-to-live-beside](one-release-to-live-beside.md) | Refusing formats 7 and 8, which come over in two upgrades |
| [failure-domains](failure-domains.md) | Zones and hosts as hard constraints on placement |
| [room](room.md) | Seats and ranges in proportion to each machine's capacity |
| [may-reboot](may-reboot.md), [set-aside](set-aside.md) | A gate for patching, and rebuilding a replica without judging it |
| [watching](watching.md) | Metrics and a console that cost next to nothing |
| [status](status.md) | When `status` may say that all is well, and advice that a simulator can follow |
| [clock-jumps](clock-jumps.md), [no-false-success](no-false-success.md) | Expiry when every clock is wrong, and commands that claim only what they did |
| [expiry](expiry.md), [soak](soak.md) | Dropping old records, and an hour in which nothing may grow |
| [late-commands](late-commands.md) | Deadlines on the cluster's clock and tickets, so that no command takes effect after a later one |
| [deadlines-of-any-machine](deadlines-of-any-machine.md) | A run names its machine, which is asked for the time, and a suspension voids the runs before it |
| [attacks-on-deadlines-and-revocations](attacks-on-deadlines-and-revocations.md) | Three faults that a tester found in deadlines and revocations, and what held |
| [expired-puts](expired-puts.md) | Refusing a put that retention would remove at once |
| [audit-trail](audit-trail.md) | A record of who did what, which every machine keeps and which needs no group |
| [right-to-erase](right-to-erase.md) | Range deletes as a right that the caller and its proxy must both have |
| [status-out-of-reach](status-out-of-reach.md) | What `status` says when it gets the roster and reaches no machine |

| Speed | |
|---|---|
| [baseline](baseline.md), [results](results.md) | Where we began, and every run since |
| [one-commit-measured](one-commit-measured.md) | The commands behind the published figures, and what nearly misled us |
| [figures-of-format-10](figures-of-format-10.md) | The figures of a dozen builds, which were published until one commit was measured |
| [last-measurements](last-measurements.md) | Every run behind the figures of format 8, beside the release, the first version and the rivals |
| [figures-before-format-8](figures-before-format-8.md) | The first targets, and which of them the builds up to `61b4a9f` met |
| [following-the-bottleneck](following-the-bottleneck.md) | Step by step, with the ideas that failed |
| [one-box](one-box.md), [eager-updates](eager-updates.md) | What broke on 1,000 machines, and splits that wait for every copy |
| [many-light-nodes](many-light-nodes.md) | Every run of 60, 90 and 1,000 nodes after edges were gathered, and what got slower |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, phase by phase, beside what the hardware allows |
| [the-time-at-format-10](the-time-at-format-10.md) | The same for `d796e2ab`, and whether its tail was a regression |
| [the-time-at-format-11](the-time-at-format-11.md) | The same after the work on the cost of a request, beside `d796e2ab` on the same hosts |
| [sixty-machines](sixty-machines.md), [three-hundred-nodes](three-hundred-nodes.md), [peak-on-separate-machines](peak-on-separate-machines.md), [the-target-on-separate-machines](the-target-on-separate-machines.md) | The large runs on separate machines, and where their time went |
| [returns](returns.md) | Why a machine's return cost more than its death |
| [disaster](disaster.md) | One survey for a thousand machines, and refusals by those that are cut off |
| [failover](failover.md), [unkind-traffic](unkind-traffic.md) | What a failure costs, and traffic that is less kind than the standard |
| [scouts](scouts.md) | Why a kill near the peak cost more than a freeze, and what a client forwards meanwhile |
| [quiescence](quiescence.md) | A quarter of the heartbeats for idle machines, by a clock that runs slowly |
| [crowded-box](crowded-box.md) | Growth, drains and 1,000 nodes under load: idle machines took the cores from busy ones (bug 202) |
| [probing](probing.md) | Why overload no longer feeds itself through retries and elections |
| [proxy](proxy.md) | A proxy for each depot: what it saves, what it costs, and what it is trusted with |
| [back-pressure](back-pressure.md) | Refusing an overload in the client, with batches kept whole |
| [admission](admission.md) | One queue shares a machine's time among callers, and why memory has no single permit |
| [fair-shares](fair-shares.md) | Sharing a proxy's connections and a machine's memory among callers |
| [windows](windows.md) | Staying with a proxy; one window and one queue for each leader |
| [follower-reads](follower-reads.md) | One hot depot |
| [fewer-moves](fewer-moves.md) | What moving requests and responses cost, and guided builds in the packages |
| [turns-at-the-disk](turns-at-the-disk.md) | Why the logs of a node's shards take turns to commit |
| [second-thread](second-thread.md) | Followers apply their entries on a second thread, and queued requests stay in place |
| [a-steady-tail](a-steady-tail.md) | What an aged store does to the tail: purges of the heap, upkeep, cold reads and pinning |
| [the-packaged-build](the-packaged-build.md) | The guided build beside the last release: the peak, scanners, and five minutes at 600,000 a second |
| [collapse](collapse.md) | Why a machine's return did not end the survivors' overload |
| [bulk-speed](bulk-speed.md) | Imports, restores and large values beside the release |
| [what-holds-the-rate-down](what-holds-the-rate-down.md) | The peak, five minutes of load, and the next designs |
| [fewer-packets](fewer-packets.md) | Asking one follower, sockets that follow the load, and reads that a busy leader sends to its followers |
| [load-generator](load-generator.md), [rivals](rivals.md) | How we measure, and how etcd and PostgreSQL were set up |

| Knowing that it is right | |
|---|---|
| [bugs](bugs/unnumbered.md) | Every bug that was found up to `61b4a9f`. The later ones are [below](bugs/README.md) |
| [outside-checks](outside-checks.md), [promises-to-60e59e1e](promises-to-60e59e1e.md) | The earlier checks of the promises, from outside |
| [promises-with-segments](promises-with-segments.md) | The check of segments, lagging watermarks, sorted imports and continued backups |
| [promises-with-shards](promises-with-shards.md) | The check of shards, scouts, the audit trail and the asyncio client |
| [the-last-check](the-last-check.md) | The last check of the promises, and bugs 302 to 304 |
| [contradictions](contradictions.md) | Where two documents differed, and which promises the code does not keep |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since `ddb46317` cost |
| [combined-seeds](combined-seeds.md) | Seeds that combine the index, the feed and retention with faults |
| [keys-that-read-as-scans](keys-that-read-as-scans.md) | Why retention cannot tell some binary keys from scans |
| [promises-in-format-8](promises-in-format-8.md) | The check of quorums, forks, receipts, the upgrade and conditional writes |
| [promises-in-format-10](promises-in-format-10.md) | The check of merges, holds and the other fixes for lost data |
| [features-in-pairs](features-in-pairs.md) | The check of tables, rights, snapshots, atomic writes and purges beside each other |
| [the-check-of-format-10](the-check-of-format-10.md) | The check of every promise on `80153f6c`, its rehearsal, and bugs 660 and 661 |
| [earlier-verdicts](earlier-verdicts.md) | The verdicts on the promises before the check of format 10 as a whole |
| [checking-the-standby](checking-the-standby.md) | The check of the standby, the libraries, filters and setting aside, and the faults that it found |
| [final-checks](final-checks.md) | The seeds, the torture and the reproductions, run on the last build |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes of the numbered bugs cost |
| [simulator](simulator.md), [torture](torture.md), [model-checks](model-checks.md), [separate-machines](separate-machines.md) | The means |
| [checking-histories](checking-histories.md), [checking-a-live-tree](checking-a-live-tree.md) | The two judges |
| [tidying-the-protocol](tidying-the-protocol.md) | Moving code, with the traces as a check |
| [narrow-signatures](narrow-signatures.md) | Splitting `Env`, and one module for deadlines |
| [the-manual](the-manual.md) | Halving the manual, and where each fact went |
| [a-manual-for-an-afternoon](a-manual-for-an-afternoon.md) | Putting the common case first, and where each fact went |
| [saying-the-design-once](saying-the-design-once.md) | The same for the design, the reference and the changelog |
| [layers-and-ci](layers-and-ci.md) | Layers, a crate for clients, stages side by side, and the size of each family of mechanisms |
| [table-drops](table-drops.md), [table-identity](table-identity.md), [tables-of-a-point](tables-of-a-point.md) | A drop that every group logs, one identity through restores and forks, and the tables of a backup's point |
| [snapshot-requests](snapshot-requests.md) | Opening, keeping and releasing take effect once, and have owners |
| [joint-consensus](joint-consensus.md), [background-budget](background-budget.md) | Exchanging two voters at once, and one budget for the index's background work |
| [hidden-recovery-losses](hidden-recovery-losses.md) | Why a story of the audit lost writes |
| [what-the-fixes-left](what-the-fixes-left.md) | The leads and the unfinished designs after bugs 701 to 837 |
| [failures-by-chance](failures-by-chance.md) | No wait is retried, a failed run names its tests, and nodes are stalled on purpose |
| [taking-out-features](taking-out-features.md) | Keeping the fixes that followed format 10, and the commits that take its features out |
| [planted-bugs](planted-bugs.md), [replaced-tests](replaced-tests.md), [stricter-process-tests](stricter-process-tests.md) | Whether the tests can fail |

| Formats and backups | |
|---|---|
| [format-9](format-9.md) | One new format for all the fixes that need one |
| [standby](standby.md) | A second site as a restore that goes on, a fence in each group's log, and clients with two sites |
| [overlapping-backups](overlapping-backups.md) | Letting any commands on one backup overlap |
| [why-a-record-went](why-a-record-went.md) | How a backup tells a delete from an expiry |
| [revisions-after-rollbacks](revisions-after-rollbacks.md) | Why each leader moves the counter on, and why no clock is outvoted |
| [holds](holds.md) | Why expiry waits for a backup, and how a group says what it has forgotten |
| [resumed-backups](resumed-backups.md) | Why a resumed backup ends with an increment |

## Patches

These are experiments, and designs that lost. Each was made for an earlier commit, and its entry has the figures.

| Patch | Holds | Entry |
|---|---|---|
| [a-core-for-each-shard](patches/a-core-for-each-shard.patch) | Pinned shards, connections that follow their requests, and more shards by default | a-core-for-each-shard |
| [answers-on-the-assistant](patches/answers-on-the-assistant.patch) | Followers' reads on the second thread | second-thread |
| [pages-during-the-round](patches/pages-during-the-round.patch) | Reading a cold page while the read's round is under way | light-nodes |
| [pinned-beside-io-threads](patches/pinned-beside-io-threads.patch) | Each machine's thread alone on a core | a-steady-tail |
| [beats-and-old-greetings](patches/beats-and-old-greetings.patch) | Changes to the machine's thread that were not kept | machine-thread |
| [bulk-on-the-clients-thread](patches/bulk-on-the-clients-thread.patch) | Python's `put_many` and `get_many` on one thread, with shared buffers | python-over-rust |
| [capacities-in-recovery-tests](patches/capacities-in-recovery-tests.patch) | A repair of tests that fail when every disk reports its capacity | room |
| [count-unfit-leaders](patches/count-unfit-leaders.patch) | Giving up a copy after 40 unfit answers | Bug 165 |
| [dormant-depots](patches/dormant-depots.patch) | Spreading dormant depots before a surge | at-the-limit |
| [small-index-batches](patches/small-index-batches.patch) | Sending new entries 256 at a time, and to many groups at once | sorted-index-build |
| [windows-for-lookups](patches/windows-for-lookups.patch) | Windows for lookups by parcel, in clients and machines | a-flood-of-lookups |
| [window-of-entries](patches/window-of-entries.patch) | A group of the index has at most 512 entries logged and not applied | redo-log-of-entries |
| [fewer-idle-heartbeats](patches/fewer-idle-heartbeats.patch) | Quiescent followers send each other half the heartbeats | Bug 496 |
| [idle-polls](patches/idle-polls.patch) | Skipping an idle node's poll after a heartbeat | short-turns |
| [inline-excerpts](patches/inline-excerpts.patch) | Reading the system's cache on the protocol thread | cold-reads |
| [turns-and-beats](patches/turns-and-beats.patch) | Switches for a beat, a pause between commits and the size of leaves | turns-at-the-disk |
| [leaf-directory](patches/leaf-directory.patch) | A directory of leaves on disk | segments |
| [machine-thread-switches](patches/machine-thread-switches.patch) | A switch for each change to the machine's thread | machine-thread |
| [overdue-commits](patches/overdue-commits.patch) | Ways to refuse writes while a commit is overdue | Bug 55 |
| [price-of-a-full-spot](patches/price-of-a-full-spot.patch) | A higher price for moving the busiest depot | peak-on-separate-machines |
| [quicker-forecast-of-replies](patches/quicker-forecast-of-replies.patch) | A quicker forecast of replies in an overload | at-the-limit |
| [record-logs-of-format-7](patches/record-logs-of-format-7.patch) | Recording the logs of the last release's simulator | rolling-upgrade |
| [scanner-switches](patches/scanner-switches.patch) | The switches for measuring scanners with TLS | tls-scanners |
| [crowd-switches](patches/crowd-switches.patch) | Beats for the threads that serve a crowd, and counts of the generator's dials and forwards | placing-ahead |
| [patient-readers](patches/patient-readers.patch) | A scanner dials for reads only after 16 forwards | placing-ahead |
| [regression-switches](patches/regression-switches.patch) | Switches for placing, I/O threads, purges and sealing, and the script that ran them | suspected-regressions |
| [slowed-nodes](patches/slowed-nodes.patch) | Nodes that are slowed, so that one computer can overload many | one-planner |
| [store-syncs-in-the-background](patches/store-syncs-in-the-background.patch) | Syncing one piece of pages while the next is encoded | write-path-disk |
| [stripes](patches/stripes.patch) | Storing one depot as several | sudden-load |
| [tail-study](patches/tail-study.patch) | The switches and the script for the pipelined tail | pipelined-tail |
| [third-connection](patches/third-connection.patch) | Forwarding a rare request in place of dialling a third machine | reconnection |
| [turns-bounded-by-time](patches/turns-bounded-by-time.patch) | Ending a turn after 12 or 25 ms | at-the-limit |
| [write-path-switches](patches/write-path-switches.patch) | A switch for each change to the write path | write-path-disk |

## Bugs

[Each bug](bugs/README.md) has a file of its own, with its cause, its fix and how it was found.
