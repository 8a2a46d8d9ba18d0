# An audit trail that needs no group

## The problem

In a trial, a mistyped `expire` removed 200,001 records, and no log gained a line. Nor did `set` or `cert revoke`. Denials were only counted.

We wanted a record that outlives any machine, whatever client asks for the act. It must be written before the act, list a retry once, resist its own author, and have a bound.
The hard part is that a vouch, a recovery and a fork are done exactly when groups are down, and the last two give groups up for good.

## Where to keep it

Only the last of these was built. The others were rejected on paper, so they have no figures.

| Place | Verdict |
|---|---|
| The roster's group | A range delete would stop while that group is down, and no request may depend on it. A vouch for that very group could not be recorded, and a recovery may go on from an older roster |
| Reserved keys of the tree | The same, for whichever group holds them. Accepting that group's loss would lose the trail. Scans, feeds, counts and backups would have to hide the keys |
| The log entry of the act itself | It is exactly once, and knows the outcome. But a delete leaves a piece in each group that it crosses, groups retire, and a vouch has no entry |
| A file on the machine that took the request | It goes with that machine |
| **A set that only grows, on every machine** | It needs no leader and no majority, and copies merge in any order, so recoveries and forks need no code for it. It has no total order and no outcomes |

The machine that takes a request logs an entry, offers it to its neighbours, and goes on once any two nodes have synced it. Its own need not be one, so a hung disk blocks nothing.
If the neighbours are dead, it asks 16 more machines every 100 ms. A remedy makes do with one disk after 250 ms. Anti-entropy then brings the entry to all, and `audit` merges what every machine has.

## Retries

Two machines may each record an attempt at one act. We considered naming an entry by the client's write id, so that the set would drop the repeat. A client could then hide a second act behind an old id.
So each machine names its own entries, and one entry *covers* another only if the author and the request's key agree, the second does nothing that the first omits, and they are within ten minutes.
Machines skip what they know to be covered, and readers drop the rest. The later steps of a range delete are covered by the first, since they have its session and its end.

## The bound

Dropping the oldest entries would let whoever may erase one depot push out everything with 13,000 empty deletes, which take half a second. Refusing acts when the trail is full would let the same caller stop all deletes.
So the trail folds the oldest entry of whichever certificate and action has the most room into a summary, which keeps the span of time and the hull of the keys. Those merge by minimum and maximum.
A count would not, so a summary has none. The callers behind a proxy share the proxy's room, or a stolen proxy could invent names.

## What it costs

These are single runs of debug builds on a shared 32-core box, with one raw connection that deletes tiny ranges. They show the size of the cost and no more.

| | 3 nodes, before | 3 nodes | 30 nodes, before | 30 nodes |
|---|---|---|---|---|
| One delete at a time: median; p99, ms | 1.0; 7.0 | 2.2; 8.3 | 1.0; 2.7 | 2.4; 4.4 |
| A flood of 30,000: deletes a second | 43,800 | 27,400 | 52,000 | 20,700 |
| CPU seconds of all nodes during it | 0.55 | 1.4 | 0.86 | 6.0 |
| The same in each two seconds after it | | 0.35, 0.33, 0.05 | | 5.9, 3.9, 0.86 |
| `audit` of the full trail, 13,400 lines | | 0.09 s | | 0.08 s |

An act costs one more sync and round trip. After a flood, each machine spends a tenth of a core for about four seconds on spreading it. Other requests pay one comparison, and a request is eight bytes larger in memory. Their speed was not measured again.

## What we got wrong

- **The first version refused an act after two seconds.** Two tests whose disks take that long to sync could no longer drain. Now only a machine without any majority gives up early.
- **An entry that had passed with one disk counted as safe.** In seed 76002903 a delete began between the two steps of `upgrade finalize`, when entries may be stored but not sent, and went on afterwards. The simulator's new check found it.
- The simulator demanded equal trails of a cluster that was sealed and not finalized. That check was wrong, and now applies from format 8.

In every run, the simulator looks for the entry's bytes on the simulated disks whenever a machine reports that a range delete, a setting, a drain, a vouch or a recovery has succeeded. `ActsBeforeItIsRecorded` is its planted bug.

## Notes of backups

A reader may send `NoteBackup`, and each with a later time made an edition of the roster, which goes to every machine. A note must now gain five seconds, and a tenth of the last one's age, and the machine that takes it answers any other by itself.
300 notes in six seconds, through machines whose clocks differ by 30 s, made 300 editions, and now make 2.

## Limits

- An entry does not say how the act ended.
- A restore is a run of ordinary puts, and the authority's key is on no machine. Only our own commands record those.
- A range delete to which the client gives a new id, as after a recovery, is listed twice. A vouch has an entry for each shard.
- Summaries are never dropped, so the bound gives way at about 13,000 pairs of certificate and action.
