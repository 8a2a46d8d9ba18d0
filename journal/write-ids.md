# Remembering clients, not writes

**The problem.** A retried write must apply at most once, across splits and moves. The starting design keeps recent ids with each
leaf. At 150,000 inserts a second, 16 bytes an id and 30 seconds of memory, that is 72 MB on each of three machines, and all of it
would pass through the checkpoints. And a scanner that has been idle for 30 seconds would need a round trip for a fresh stamp.

**Options**, weighed on paper; only the last was built.

1. Ids in each leaf, as above.
2. The id inside each record, and a list only of ids that were overwritten. It adds about 12 bytes to every record, and a write to a
   cold leaf would have to read it.
3. One entry for each client in each group. With every write, the client says below which number it has settled all its writes. The
   group keeps only the numbers above that.

With the third, memory follows the number of clients and their writes in flight, not the rate. So a group can afford to remember for
ten minutes. Splits need do nothing, since they stay in the group.

**What it costs.** The table does not say which leaf an id belongs to, so at first a handoff carried all of it, about 30 bytes a client.
Now each entry has bounds on the keys written, and most stay behind: see [balance](balance.md).

**Stamps** come from a clock that machines keep among themselves, each running on its monotonic clock and jumping to the highest
reading that it hears. We first thought of the time of day. One machine set to next year would then raise every floor, and every write
in flight would end as unknown.
