# Saying the design once

## The problem

At `1b994c14` the design pages had 13,430 words, the reference 4,889 and the page on testing 1,246. Each fix had added its rare case to the middle of a paragraph. The page on the tree began with its bibliography, and the tour reached its example last. Much of the detail was also in a module's opening comment or in a `.proto` file.

## The options

| Option | Verdict |
|---|---|
| Shorten the sentences | Not tried. [An earlier rewrite](the-manual.md) had done so, and the pages had become dense |
| Lead with the example, keep each argument, and leave the cases that only a module's maintainer needs to that module's comment | Chosen |

The first draft of the design had 9,608 words. A reading against the old pages and the promises put back about twenty facts, among them those behind D32, D96 and D134.

A comparison with the code found these gaps. The steps of a recovery lacked *Settle*. Nothing said which recovery needs the time of day. The table of reasons lacked three of them, so it has given way to the `.proto` files' own lists. The log's events lacked `cache_limited`.

## Where each fact went

To read an old page, run `git show 1b994c14:docs/PAGE`. Paths are under `crates/protocol/src` or `crates/core/src`.

| Page | Cut | It stands in |
|---|---|---|
| identity | When two of four voters suffice; merging the maps of two histories; twins | `replica/identity/{proven_half,incarnation}.rs`, `cluster/identity/twins.rs` |
| | The kinds of stash, and when one is dropped; the roll call | `replica/identity/{stash,lag,set_aside}.rs`, `machine/identity/roll_call.rs` |
| | Comparing rosters at each challenge; polling for others in a large cluster; the quorums of format 9 | `machine/identity/rivals.rs`, `cluster/identity/collectors.rs`, `roster/identity/electorate/laggards.rs` |
| | Rebuilding interior nodes; a fork's steps; raising a cutoff | `recovery/{rebuild,fork/mod,merge}.rs` |
| | What a new leader does with a witness's answer; the roster as a receipt | `replica/identity/witnesses.rs` |
| | The date that a write names | `checked_before` in `rightlink.proto` |
| replication | Reads while disks are full; a returned follower's trial | `replica/reads/undecided.rs`, `client/connections/follower_reads.rs` |
| | How loss is measured; when a machine tries its link | `cluster/health/{loss,suspicion}.rs` |
| | The order of leavers; seats beyond a share; the directions of a copy | `replica/raft/membership.rs`, `roster/planner/`, `replica/snapshot/mod.rs` |
| | An id that a revoked proxy has used | The reference, under `FORGOTTEN` |
| tree | Reuniting a partition; the kinds of state that travel | `ops/tree/partitions.rs`, `ops/travel/mod.rs` |
| load | Hypervisors in the cost; interior nodes following their children; crowded computers | `cluster/load/planner/layout.rs`, `replica/balance/interior.rs`, `machine/beat.rs` |
| storage | The mirrors' names; how a cold read is put together | `crates/disk/src/lib.rs`, `state/leaves/leaf/excerpt.rs` |
| snapshots | Layers of unread pages, and thinning them | `state/leaves/past.rs` |
| formats | That a node refuses formats 7 and 8, and a sealed one old proxies | Operations, under upgrading |
| protocol | The reasons; the fields of lookups by parcel and of snapshots; the fields that proxies set; `oldest_version` | Both `.proto` files |
| metrics | The series whose names explain them | The help in `/metrics` |
| testing | The kinds of seed; torture's flags; `--list` | Each program's `--help` |

These details still hold, and are now only here and in the code:

- The roster lists shard K as `HOST:PORT/K`, but routes name only the process. Some seeds shrink envelopes to 600 bytes.
- Salvaged and merged records get multiples of 1,024 as their revisions, which writes skip. A receipt of format 8 has no date, and counts as older than every handoff. A client without routes keeps one enclosing range for each group, by which it picks the receipts to present.
- A process that restarts makes up for the cluster's time since its last checkpoint, up to a minute, by its monotonic clock. A merge's entry names the index of the leaf's last change, since replicas cannot see whether a leaf on disk is empty.
- A throttled machine sends one group after another, since each that is whole relieves it. A follower keeps its reads through an election.
- A recount begins five seconds after the write. A leaf's small upper pages stay in memory, and each save replaces them.
- It is the roster in the data that decides whether a directory's format is too old, since a directory is sealed before its roster changes.

## Adding an operation

A newcomer added a read in nine files by the old page. It claimed that the compiler lists every match that must know of an operation. Three do not, and one of them decides whether a standby reads at its consistent point. The page now lists those, and says which steps are optional. Having them go by the `Declaration` would be the better cure, and was not done.

## The changelog

Its 37 steps were in no order, and are now grouped by who must act. The help of both programs was compared, and no command or flag has gone. The `.proto` files have lost no field. A comparison of the Rust client's main types, `deploy/` and the build's profiles added steps for `Route`, the StatefulSet's limit on cores, and `--profile dist`. Six more breaks had stood among the fixes and additions: the new alerts, the Go example, YCSB, the wait after a killed command, the counts of `status` and the format of `/metrics`.
