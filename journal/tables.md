# Tables

A second application replaced the first one's retention, and could not be given rights of its own. There was one space of keys, and
what a key meant was guessed from its bytes.

## Where a table's keys lie

| Option | Why it lost |
|---|---|
| A tree for each table | Routing, handoffs, repair, recovery and backups would each need a table beside every key |
| A prefix for every table, the default one too | The upgrade would rewrite every record, and each insert would grow |
| **A prefix after the parcel index's keys** | Chosen. The default table keeps its bytes, and the tree knows nothing of tables |

A prefix is eight bytes of `0xff`, a kind and a number. The kind is in the key, so applying an entry needs no catalogue. No number is
given out twice, so a late put cannot land in another table. After the loss of the roster's group the numbers leap, and those that
were skipped are never purged, since nobody has dropped their tables.

Users could have keys in that range while the index was off. `finalize` looks for them twice: before it changes anything, and again
once every directory is sealed and takes no more. A scan does not wait for a put that is in the log, so the second look first passes an
empty write through each group there.

## Holding a request to its table

We first meant to end each range at the leader. But a reverse scan with no upper bound is routed by its end, so it would have needed
the groups of the last table, and an open scan of the default table those of the index. So the machine that takes a request ends
its range, before routing (`ops/tables/scope.rs`). For the default table that costs one comparison of the key. Leaders still refuse
writes to tables that the catalogue lacks.

A request names its table, although its keys already say which it is. A role goes by names, so that it outlives a restore. With the
name in the request, a proxy or a machine checks the role with no catalogue, and the machine then checks that the name fits the
prefix. A catalogue in each guard would have denied new tables for as long as a proxy's copy lagged.

Backups ask for the keys of all tables as they are stored. One walk and one feed then serve any number of tables, and the manifest has the
catalogue. A restore changes prefixes as it reads, since the same name may have another number in the new cluster.

gRPC names the table in metadata. A field would have been needed in every request, and an older machine ignores both alike.
A gateway keeps what a name means for 100 ms, and `table drop` waits that long, so that a new table of that name is not refused.

## Dropping

A drop changes only the roster. Each leader then empties what it has of dropped numbers, 128 leaves at a time, and looks again whenever
its leaves change. One range delete by the command would have left whatever a dead group, a late put or a recovery brought back.

At first the purger took a living table's number in the other kinds for dropped, and so kept reading the tree's last leaf. Two tests of damaged pages noticed.

## What it costs

The default table's load takes 2.4% more instructions than before tables, in `pipelined_cost` under `callgrind` without LTO: 12,851 an operation, where it took 12,556.
Of the 295, 123 are in `memcpy`, probably because a request has grown by its scope, and 69 are in `Machine::serve`. The next step is to pack the scope into one word. The peak has not been timed.

The rest are single runs on a busy computer. At 30,000 operations a second on six nodes, `bench` took 19.6 s of the nodes' processor time in the default table, and 18.5 s in a timed one.
A million records were imported in 4.0 s, and into tables in 5.1 and 5.2 s. Scans took 0.6 to 1.5 s, and feeds 1.6 to 2.6 s, with no order among the tables.
The planner takes a series for a depot. At that rate it made no difference that we could see, and no peak has been measured in a table.

## The parcel index

In format 10 the index is a range that no request reaches but its own, like any other table's. Its check for users' keys, its wait for
late puts and the hiding of its entries in the default table's reads run only in format 9, which the rolling upgrade needs. They go with that format.

## What checks this

The scripts `tables-*` catch six planted bugs, and a test of roles catches the seventh. `rightlink-sim --kind table` makes, fills and drops
tables amid retention, the index, a reader of all tables, stalled handoffs, drains, recoveries and the upgrade.
