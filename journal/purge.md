# Purging

## The problem

A delete hides a value, and removes nothing. We listed where the bytes stay:

| Place | Until |
|---|---|
| A page beneath the one that has the delete | The leaf is written again, which for a sealed one may be never |
| A page that a neighbour shares since a split, on any machine that has held the leaf | The neighbour is written again |
| The history of snapshots | They end |
| The log, and the index's rows with entries and handoffs | Their place is used again |
| The free space of `pages` | The same, or a hole is punched, which spares partial sectors |
| The parcel index's entry | Retention passes it, or for ever |

## The options

| | Verdict |
|---|---|
| A key for each record, which is thrown away | Every read and write would pay, and the keys need purging in turn |
| Zero every page as it is freed | It doubles the writes of the main job for a rare wish |
| Search the files for the value | Pages are compressed, and earlier values are not known |
| A command in the group's log | It would miss the machines that held the leaf before it moved |
| **The command asks every machine to write the suspect leaves again, and to clear all its free space** | It costs nothing until it is used, and keeps no state |

## The design

- **Two rounds.** A machine that is done may be sent a copy of a leaf by one that is not. So all machines rewrite their leaves first, and only then does each do so again and wipe. Each replica first catches up with what its group had applied after the delete.
- **A machine goes on forgetting the keys' history until the purge ends,** and the first round ends with a checkpoint too. We had thought both needless, until a simulated purge left a value behind: a leaf takes its history along in a handoff, and can so run ahead of the machines that are purged.
- **A replica that has stopped is waited for.** A restart can leave a stash for a second, which a simulated purge took for remains.
- **Any leaf with a shared page is suspect,** since nothing records which keys such a page has. They are few, because the compactor removes them anyway.
- **A sector that a freed page shares with a live one** cannot simply be written, since a power cut may garble all of it. Moving the live page would mean up to 2 MiB for each hole. So the cleared sectors go into a small file first, from which a start writes them again.
- **The index's entry goes by the sweep that retention uses,** which already copes with a record that is put again meanwhile. The purge only names the candidate. The sweep took any key that began with the record's for the record, so it now does that only for parcel ids that the entry cuts short.
- **The command is the only state.** A machine that restarts begins again when it is asked, and one that is down is listed. A purge that the cluster remembered would reach a returning machine by itself, but would keep the purged keys in the roster.

## What it takes

On three nodes with ten million records each, which shared a crowded computer with much else, three purges took 2.0, 2.1 and 4.6 s. The last came just after a million records had been deleted and put again.
The time grows with the holes in `pages`, since one or two sectors are read for each. It has not been measured on a large disk.

`sim/purges.rs` searches every page, row and log after purges among splits, sealing, moves, snapshots and restarts. `disk/wipes.rs` cuts the power at every step of a wipe, and torture purges throughout its faults.

## What is left

- The key stays in the audit trail and in the note of its delete, and may be a fence.
- A range's entries in the parcel index could be found only by reading all of that, so such a purge is refused.
- No test fails if shared pages are not taken for suspect, since in 100 seeds the compactor had always removed them in time.
- Remains of groups that were given up, and files that were set aside, are listed and not purged.
