# Bug 804: with shards, a large group was neither repaired nor drained although a spare had room

Status: fixed.

**Found by** an independent test of the core, on real processes.

**How it showed.** Four nodes had eight shards and 600 MiB each. `drain` of a member of a group of 153 MiB was refused for lack of room. When that member died, the group stayed on two copies, while the spare had 544 MiB free.

**Cause.** Each shard reported an eighth of the free space, and the planner judged a replica against one shard.

**Fix.** The planner adds up what the machines of [one disk](../room.md) hold and can hold. Memory is still judged by shard.

The same test noticed that `drain` went by the uncompressed size of records, and asked for 1.24 GiB where 171 MiB were needed. It now takes the sizes of pages from the roster, and adds up the nodes of one disk. Before format 11 the roster has no sizes, so it still goes by records.

**Cost.** A machine's entry in the roster is about 30 bytes longer.

**Test.** `one_shard_takes_a_group_that_needs_most_of_the_disk_but_none_that_needs_more`, and `the_room_that_a_drain_needs_is_that_of_the_compressed_pages`.
