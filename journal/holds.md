# Holds: a backup is exact, or is refused

## The problem

A scan that was written and expired between two increments never reached the backup, which went on with the scan's earlier value or with none. A delete of an expired scan was lost once thousands of others had followed it. Both are [bug 341](bugs/341-corrected-scan-expires.md), whose entry proves that the cluster must keep such changes, refuse writes, or refuse the backup. We now keep them for a bounded time, and refuse the backup after that.

## The design

Two parts are kept apart, and only the first is needed for a right answer.

**A group says what it has forgotten.** Before a leader expires records, it logs `Forget` with their keys and their greatest revision. That is one more cause among the [notes of removals](why-a-record-went.md), so checkpoints, copies and handoffs carry it as they do the others. A page of the feed says whether any such note is at or past its reader's revision. A backup that is told so stops for good, and its earlier points stay true.

**A hold makes that rare.** It is a name and one revision in the roster: the least that the reader has yet to see, of any key. A leader expires no record at or above the least hold, and drops no leaf unread whose newest revision is that high. It heeds no hold that has stood still for `max-hold`, and none at all while a member's disk is filling.

| Where the hold is kept | Verdict |
|---|---|
| In each group, which the backup tells of its place there | We modelled this first. It holds in 209,660 states, but only if a handoff lowers the receiver's hold to the giver's and voids the reports that are under way. Each report is a request to every group, and a new group must learn of every backup |
| **One revision in the roster** | A page promises that every later change of its keys, in any group, has at least its next revision. So "the reader has all below R" is true of every key for ever, wherever it moves and however late the report comes. Neither rule of the model is needed, nor anything at a take-back |

The price of one number is that the group with the lowest counter decides. An idle group would hold all others back for ever, which we noticed only on reading that counters move only with writes. So a hold also has an *aim*, the greatest revision that its reader has seen, and every leader takes its counter there. An increment places its aim before its pass, and so frees all that was written before it began. A follower moves its hold every 15 s, and needs two moves.
A range that is down stops the hold too, so late uploads elsewhere wait for it, up to `max-hold`.

A leader judges an expiry by what it has applied, and a correction may be in its log already. So it leaves out the keys that pending commands write. Checking the leaf's newest revision as the expiry is applied would be simpler, but a leaf that is always being written would then never be trimmed.

## Deletes

| | Verdict |
|---|---|
| Tombstones in the leaves, kept while they are above a hold | They have no bound but the disk. They also need a new layout of pages and segments, and a sweep. [Snapshots](snapshots.md) turned out to need none |
| Refuse a reader once any note that it needs has been dropped | It is one number. But the feed reports a delete of a live record by its leaf, with no note, so a site that deletes much would lose its backups for nothing |
| Keep every note that is above a hold | Applying an entry may not read the roster, and memory would have no bound |
| **Drop the oldest, and note what that costs** | See below |

A delete's note matters to a backup only if its key has expired or was given up, since the backup keeps such records until a note names them. So those notes have a room of their own, which deletes of live records cannot displace, and dropping one counts as forgetting. When other notes are dropped, their range in each depot is noted as *unlisted*. Expiry stops before an unlisted range that is above a hold, and an expiry that does reach one makes it forgotten.
This replaces the rationing of notes between depots, which decided only whose delete was lost in silence. Format 9 has [a cruder account](#before-the-upgrade-is-finalized).

We first meant to keep what was forgotten as one revision for each group, of which a handoff takes the greater. But groups' counters differ, so one handoff from a busy group would have made a quiet one refuse every reader without a hold. For the same reason, arriving keys shed whatever the receiver's joined notes said of them.

## Before the upgrade is finalized

At first a group in format 9 dropped its oldest notes and noted nothing. So a flood in one depot left another's deleted, expired scans in a backup, which the last release had prevented. `fixed/341-flood-before-finalize.py` showed that in six variants. One was new: the first increment in format 10 ignored all that was forgotten, deletes after the upgrade too.

Format 9's bytes are frozen, and `49cb1986` may hold any replica.

| | Verdict |
|---|---|
| The backup refuses whenever a leaf with expired keys has had a delete | It needs nothing of the machines. But one ordinary delete would end a backup of 120 days |
| It refuses a replaced range that no listed delete explains | A split copies the leaf's mark to halves that had no delete, and a second delete hides the first |
| It refuses if a pass has seen a flood | A share does not see it, one range delete covers its notes, and a long pass has stored links by then |
| The account stays in memory | An upgrade restarts every machine |
| Only ration by depot again | A flood in the scan's own depot stays silent |
| **One revision, kept as a note of an expiry at a reserved key** | Both releases save and copy such a note and never drop it, and no reader is shown it. This release also hands it on |

A page is in doubt if its reader has yet to see that revision, and it replaces a range with expired keys. It says so in `last_delete`, which had no meaning for such a reader, and the backup then stops for good. One number is crude: a flood of live keys ends the backup too, if any delete touched a leaf with expired ones. The account of format 10 takes over after the first increment there.

The notes are also rationed by depot again in format 9, since `49cb1986` may come to serve them and says nothing. What that program drops itself, from a depot with thousands of deletes, is still lost in silence until the machine is upgraded, as its points say. Its pages are the same whether it has dropped a note or not, so only the first option above could cover that.

## Which backups hold

`--incremental` and `--follow` take a hold, if their role is `backup` or an admin's. A plain backup holds only while it is unfinished, since a nightly job would otherwise leave a hold behind every night. It can still be continued, until it has missed something.
A backup from format 9 has had no hold, so to refuse it for what expired before its first increment in format 10 would end it for no fault of its own. That increment still names the date before which scans may be stale. The date then stands still.
A recovery or a fork ends every hold, because it ends every cursor.

## Snapshots and a standby

- **A standby** is fed from a backup, and so needs no hold of its own at the first site.
- **A snapshot** was meant to be a hold, and [became a pin in each group](snapshots.md#pins-and-not-holds). It keeps expired records as history, so expiry does not wait for it.

## What it costs

An insert, a lookup and a scan do nothing new. Each expiry logs one more command and note, and a tick that proposes one decodes the pending commands once. Each move of a hold is an edition of the roster, and a log entry in each group whose counter is behind. An increment asks for the feed's present place at least twice more, and a share asks once about all keys.
A record that was written since the last increment outlasts its retention, and so do its neighbours if their leaf has expired as a whole. They can be read meanwhile. A retention that is shorter than the time between increments therefore takes that much more disk.

## What is left

- About 60,000 deletes of expired scans in one group fill its notes, and further ones are refused until the next increment. A node that is short of memory keeps fewer, which ends the backup ([bug 733](bugs/733-deletes-end-a-backup.md)).
- If more deletes than that come between two moves of a hold, again and again, and some are of scans about to expire, those depots' expiry waits until the flood ends or a disk fills.
- Whole leaves expire by their newest revision, which a delete or a split may have raised. A backup without a hold can be refused for that, although it lacks nothing.
- A leaf that is given up takes along the writes that no increment had. The backup goes on, and its points say so.

## How it is checked

`sim/tests/sim/holds.rs` compares a reader that keeps what has expired with all that was written, through moves, restarts, empty disks and the upgrade. `processes/backup_holds.rs` has the commands.

| Planted bug | Its script |
|---|---|
| `ExpiryIgnoresHolds`, `IdleGroupStopsHolds` | `hold-delays-expiry` |
| `ExpiryForgetsInSilence`, `ForgottenStaysBehind` | `hold-missing-is-told` |
| `ExpiryOvertakesWrite` | `hold-covers-a-write-in-the-log` |
