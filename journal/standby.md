# A standby site

## The problem

A trial by a newcomer lost its only site. It founded a new cluster, restored 22 million records in 31 s, which is 94 minutes for 4 billion, set the retention and the index again, and gave every client a new address.
It then tried to keep a second cluster warm with what there was. A second `restore` was refused once the source had deleted a record. `restore --merge` kept an erased record and a corrected scan's old value. `import` refused the feed's output.

## How the records travel

| | Verdict |
|---|---|
| Raft learners at the second site | The sites would be one cluster with one roster and the same groups, so a mistake or a recovery at one would be the other's too |
| A follower of the change feed | It needs a first copy, a hold, a cursor that survives and a way to share the work. A backup has all of those, and a site with a standby wants a backup anyway |
| **The backup's links** | The sites share only files. The price is the link's interval, and a bucket that both can write |

A backup made a link every five seconds. One a second would give every user five times the files, and restores five times the layers. So the standby leaves a file in the backup, and only then does the pace change.

## Who may write

Three writers must be stopped: clients at a standby, clients at an old primary, and a follower that was paused and wakes with an old link.

| | Verdict |
|---|---|
| Each machine checks its copy of the roster | A copy may be old, so nothing would tell when the last write has landed |
| A lease that the old site must renew | An outage of the second site or of the bucket would stop the first one's belts |
| A check when the leader takes the write | A conditional write waits up to a second for its leaf after that, and a range delete for its plan |
| **A mandate in each group's log, checked when the write is applied** | One comparison for each write. Handoffs carry it as they do the pins |

We first meant to raise the mandate by a round of its own for each point. But leaders can copy it from the roster, as they do the format, and a write that names a turn can wait for it. A round is then needed only as proof, and the snapshot's first round gives that with one more field.

The turn could have been hidden in the write's session, which needed no new operation. Two followers would then have had 24 random bits to tell their ids apart, and a clash would have dropped a write in silence.

## How a link is applied

`restore` sends batches that a leaf takes only if their range is vacant, and falls back on single puts. Scans of one second are seldom in a vacant range, since uploads overlap. So a standby has a batch of its own, which is logged as an atomic write is. The feed, the index and recovery needed no change for it.

"Empty the replaced range, then put what is left" is the obvious way to apply a link, and is wrong with two followers: one's emptying can follow the other's puts. So a follower reads the range and deletes only what the target lacks. Every write then takes keys to their final state, in any order.
A fill is the same with all keys in doubt. That one function gives the first copy, the refill after a recovery, the recovery from a backup that was pruned past the standby, and the old primary's return.

## What readers see

| | Verdict |
|---|---|
| The present records | A reader could see half of an atomic write, or a parcel on two trucks |
| Readers name the point's snapshot | Every client and command would need to know of standbys |
| **The machine turns each read into one at the group's point** | Groups learn of a new point some milliseconds apart, so two plain reads may be of neighbouring points in either order. Each key only goes forward, and a snapshot is of one point |

The parcel index's own lookups must see the present records. At the point, its sweep would take a new record's entry for a stale one. So the wrapping is done where a client's request enters, and not in the group.

## Cut-overs

The first design ended the chain by taking the next link's name. That does not work for a shared backup, which has a chain for each share, and it leaves the old site's late writes nowhere to go. A separate file names the successor, and the chain goes on. The late writes are then simply the links after the point.

A planned cut-over could have used that file too, but a bucket that failed at the wrong moment would have left both sites closed. The old site's roster decides instead. Its pause lapses after 20 s, and the retirement names the turn of the pause, so a clock can only make a cut-over fail.

## Clients

A client that only asked the sites which is the primary would be wrong after an idle hour: its site may have become the standby, which answers reads. So each request states a generation, and the asking only finds the way.
A blank second cluster also calls itself a primary. So the first generation counts only at the first site of the address, or once the other has said that it is a standby.

A proxy that moves closes its port and begins again as a proxy of the other cluster. Keeping its clients' connections would have meant translating their receipts, stamps and write ids.

## Shared backups

Each share read its links at a snapshot of its own, so no set of links was one moment of the cluster. A standby could have reached each share's point by itself, but an atomic table's partition may lie in two shares, and a forced cut-over needs one time to print. So the first share opens a snapshot of all keys and names it in a file, and the others read at that. A share that misses a round reads by itself, and that link is no point.

## Deletes that the cluster has forgotten

About 70,000 deletes of expired scans between two increments ended a backup, because it could no longer tell a deleted record from an expired one, and it promises to keep the second kind. The feed still replaces those ranges. A standby wants neither kind, so nothing that it needs is lost. A backup with a standby therefore goes on, and widens the exception that its points already name.

## Retention

A backup keeps what has expired, and the feed says only where records *may* have expired. The first design let the standby run the same retention by its point's time. An independent check set a retention and lifted it while the follower was down, and 300 expired records came back at the cut-over.
The reverse was worse, and we found it while reasoning about the fix. The primary's expiry waits for other backups' holds, and the standby's does not. After a lifted retention, the standby lacked records that the primary had.

| | Verdict |
|---|---|
| The standby deletes what the links report as expired | The reports reach back to the start of each depot, and are joined when they grow, so they claim too much |
| A fill whenever a retention is lifted | It goes by the same reports, and reads the whole backup |
| Exact reports of expiry | A note for each sweep of each leaf, in every group, for all users |
| **The backup reads the doubtful keys again** | It is exact, and costs as much as has survived. The cursor is simply set back for each series' old keys |

## What else the independent check found

- A planned promotion was frozen just before its last step. Another run finished it, the sites changed back, and it woke. It read the roster again, as it does after any failure, and promoted in the new turn, with the primary never paused. Turns guard one change, but not a command that repeats. So a promotion is now bound to the generation in which it began.
- A retired site accepted `set retention` and `table drop`, which could have destroyed its late writes.
- `late-writes` went by the backup's last link, which is of a later generation once the old site is a standby. It also listed a key as deleted that had been written again.
- If the bucket was lost with the first site, a standby with a good point could never be promoted. `--without-backup` promotes it. A step may be half applied then, and its links are gone, so it is undone from the point's snapshot, as `rewind` would.
- A purge at the primary left the value in the standby's files, and the standby refused the purge's delete. It now purges what it no longer has.

## The lag

On one computer the first version was well within 10 s. On separate hosts, with 80 ms to the bucket and a primary that took 30 ms to answer, the lag swung between 4 and 23 s, and a planned cut-over gave up.
A link that covers a time *T* took 0.6 *T* to read, 0.3 *T* to upload, and about a second for eleven round trips to the bucket. So *T* had to grow until that second was a tenth of it.

- **Reading.** The feed asks about each extent a page after the other, and a small cluster has few extents. It is now also cut where the last link's parts began. That does nothing for a busy depot, whose new scans all lie beyond its old ones: of 200 depots, the busiest had a sixth of the load, or 13 pages a second. So such a depot is also cut at its next times. With 30 ms to the cluster, an increment of 31 MiB took 1.7 and 1.8 s as a whole command, and 6.3 and 6.2 s before.
- **Uploading.** Eight parts of 1 MiB went at once, which looked like the link's limit of 60 MB/s. Now 32 do.
- **Round trips.** Each of the four checks that the chain is still in place makes its two requests at once.

We did not overlap one link's upload with the next one's reading. It would take a second cursor that may have to be thrown away, and would save at most the third of a cycle.

## What it costs

These are single runs of `tools/measure/standby` in a release build, on an otherwise idle EPYC of 32 cores. Each site had three nodes on eight cores. Only the bucket was far from the primary, and the sites were not far from each other.

| | SeaweedFS at 80 ms | The same, at `e22da4e5` | A directory |
|---|---|---|---|
| The first backup and fill of 2 million records | 15.8 s | 16.6 s | 6.0 s |
| The lag at 147,000 inserts a second: median, longest | 1.29 s, 2.07 s | 1.23 s, 1.87 s | 0.90 s, 1.57 s |
| Catching up, as a multiple of that load | 27 s in 8.8 s: **3.8** | 26 s in 5.5 s: 5.4 | 15 s in 3.4 s: 5.1 |
| The new backup and the old site's refill | 10.5 million in 13.7 s | 9.3 million in 12.2 s | 7.0 million in 7.7 s |
| A client's wait in a planned cut-over, and in a forced one | 0.1 s, 0.3 s | 0.8 s, 0.7 s | 0.3 s, 0.3 s |

Only the middle run had a load during its cut-overs, of 138,000 inserts a second. In the others the tool's load had failed to start. Their cores also waited for the host's, for 78 and 22 s in all, where the middle run's waited for 0.4.
[On separate hosts](the-target-on-separate-machines.md#the-same-hosts-after-that-change) the lag is about 5 s.

Catching up should reach five times the load, and has little to spare. We have not profiled it. Each of the 16 workers has one piece of a step, so all download and then all write, and a part that straddles two pieces is fetched twice. Fetching the next step while this one is written is the next thing to try. An hour's outage was not tried.

## Going back without a full backup

The old site writes only what differs, but it reads all of the new primary's first backup, and waits for that to be made. The new primary needs that backup in any case, so we left it there.
The next design is a backup with an empty base, whose cursor is the revision of the promotion. After a planned cut-over the old site has exactly that base, and can take the first link as an ordinary step. After a forced one it must first fill the keys of its late links from its own backup. `restore` would have to refuse such a backup, and `status` must not count it.

## A read that was put back in turn

Before it stores a link, a backup looks for its last link and then for a prune. We had made those two reads at once, to save a round trip. The archive's seeded test allows each command one request at a time and failed, and nothing had shown that the order does not matter.
So they are in turn again. The lags above were measured with them at once, and each link now takes a few round trips more.
