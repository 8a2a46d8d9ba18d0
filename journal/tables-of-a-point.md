# The tables of a point

## The problem

A backup's parts have the keys of the tree, and only its catalogue says whose those are. The records come from the groups and the catalogue from the roster, and nothing tied the two together. Bugs [716](bugs/716-follower-misses-tables.md), [717](bugs/717-point-has-later-tables.md) and [727](bugs/727-sound-backup-is-refused.md) each lost tables that way.

## Reading the roster

| | Verdict |
|---|---|
| The first to arrive | It may be that of a machine which is cut off |
| The newest that the roster's members have | It waits for frozen members, and through a proxy it hears only one machine |
| A read of the roster's group, then the leader's status, then its roster | It needs no new request, but no proxy passes those on |
| **A linearizable read that the roster's leader answers with the roster** | One more kind of listing, from format 11 on. It is sent to the members and the seeds at once, and the first answer counts |

A backup must go on while the roster's group is down, above all before a recovery. The newest roster then stands in, as it does in earlier formats. That could still be stale if the backup's computer is cut off from the majority, so [no such pass counts as whole](bugs/845-backup-takes-an-unconfirmed-roster.md), and nothing is stored with a record whose table is newer than the catalogue.

## The catalogue of a snapshot

| | Verdict |
|---|---|
| Store it in the pin | Every group's checkpoint would carry up to 256 tables for each snapshot |
| Take the later catalogue, and go by the pin's last table | It leaves out new tables, but cannot tell a drop before the snapshot from one after it |
| **Read the roster before and after the opening, and open another if the tables differ** | Numbers are never given out twice, so equal catalogues mean that no table was made or dropped in between. The last pass's roster serves as the earlier one |

After eight such attempts a pass does without a snapshot, and its point says so.

## What earlier releases have made

Their faults can be seen in the files: records beyond the catalogue's last number, or a cursor with no place for the tables' keys. A catalogue that only lacks an empty table or a drop cannot be told from a right one.
