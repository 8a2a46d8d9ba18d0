# One release to live beside

## The problem

A node could run in clusters of formats 7, 8 and 9, beside the releases `53923e61` and `ddb46317`. The source had 95 comparisons with those formats, so most features had three behaviours. Bugs 101, 454, 529, 532, 535 and 559 existed only there, and could not be fixed, since the old programs cannot be changed. CI built both of them.

## The options

| Option | Outcome |
|---|---|
| Go on serving every format | It keeps all of that code, and format 10 would add a fourth behaviour |
| Convert an old directory as it is opened | A group changes its format at one place in its log, and the roster needs a quorum to appoint electors. So the conversion is a running cluster of the old format, which is the first option again |
| Backup and restore | It stops the writers, and loses the settings and the feeds' cursors |
| **Two upgrades, by way of `49cb1986`** | Chosen. That release can do the first already, a machine at a time, and the packages hold it |

Every decoder stays, as do the effects of old log entries, because `finalize` rewrites nothing.

## How a node knows that a directory is too old

- **Not by `FORMAT.reads.oldest`.** Tools, proxies and joining machines of `49cb1986` state format 7 in their greetings, and small files are stamped with it. So `Format::OLDEST_SERVED` is a separate constant.
- **Not by the directory's stamp.** An interrupted `finalize` leaves a stamp of format 9 beside a roster of format 7, which has no electors.
- **Not by the identity file.** Its roster is the one with which the machine was admitted, and stays in format 7 through every upgrade.
- **By the roster in the checkpoint and the log,** which is read only if the identity's is older than format 9. Opening a disk writes to it, so `rightlink_disk::peek` runs the first half of that with writes turned off.

The node then saves the present roster in its identity. That spares later starts the second reading. It also matters when the machine loses its data and keeps its identity, since it would otherwise be refused in a cluster that `49cb1986` can no longer join.

Operators' commands and joining machines refuse such a cluster by its roster, with the same advice.

## What checks it

`old_releases.rs` takes both old fixtures through an interrupted `finalize`, both upgrades, a step back and the loss of one machine's data, and compares every record. There was no backup written by the releases of formats 4 and 5 among the fixtures, so we built those two programs once and added one of each.

`tools/release/rolling-upgrade` from `49cb1986` took 117 s, and 160 s with TLS, on four shared cores with debug builds. No request failed, and the longest stall was 317 ms.

## Two gaps in the checks of formats

- The simulator let any new tag pass if its struct had tags already, since an old release skips it. But a machine that skips a tag of the roster or of a group's state then differs from its peers. Now only reports to operators are excused.
- A struct with tagged fields must not begin with another, since a reader cannot tell whose prefix it sees. Nothing said so, and the first such struct made a group serve entries of the index as records, in two of sixty seeds. `formats.rs` now refuses it.

## What it costs

A cluster of the two old releases needs two rolling restarts. Each package holds a second program, and `tools/package` needs a full clone.
