# Bug 818: small machines that joined were filled, if only some records compressed

Status: fixed.

**Found by** an independent test of the core, on real processes.

**How it showed.** Three machines of 700 MiB held 350 MiB of random values, and 1.8 GiB that compress to almost nothing. Three of 170 MiB joined. Balancing filled them, and 81 to 97 of 200 depots refused puts, while the large machines were half empty.

**Cause.** Ranges were balanced by uncompressed bytes, so a small machine's share was larger than its disk, and only a full disk closed a group to handoffs. The roster's sizes were wrong too, since all of a leader's groups were given its mean compression.

**Fix.** Each replica is weighed by its own pages (`machine/room/scales.rs`), for the roster and [for balancing](../room.md). A group takes no cold data, and is passed over as an heir, while any member's disk is over 85% full. In the same case on real processes, the small disks then held 74 to 117 MiB, and no put was refused.

**Cost.** Each replica looks up at most 1,280 leaves a second in the disk's directory. We did not measure the time that this takes. Once compression saves an eighth of a disk, machines hold even shares of pages and no longer of records. Clusters of formats 9 and 10 keep the bug until `upgrade finalize`.

**Test.** `small_machines_that_join_are_not_filled_although_only_some_records_compress` and `a_group_is_closed_to_cold_data_while_any_member_has_a_nearly_full_disk`.
