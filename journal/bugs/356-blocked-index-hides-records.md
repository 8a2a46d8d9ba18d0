# Bug 356: a record that blocked the index was hidden or dropped

**Found by** two independent tests, which put a key of eight `0xff` bytes just as the index was turned on. A handoff then hid and dropped the record, and a range delete was done and left it.

**Cause.** Each group turned the index on by looking at its own leaves, and then took whatever arrived in the range for entries. Writes went by the roster's switch, and reads by the group's.

**Fix.** Before it turns the index on, a leader scans the whole range, and waits for handoffs and salvages that are in its log. Until then deletes are served, and only puts are refused.
In format 9, a group that is handed users' records all the same drops its entries and turns the index off. A recovery no longer takes such a record for an entry, and `set parcel-index off` no longer exits with 2 in this state.

That left a race: a group that had not heard of the switch could take a put after another group's scan. So in format 9 each group first logs a *reservation*, a state in which the index is off and the range takes no puts.
It answers the scan only after that, once no earlier put is under way. A handoff carries the reservation along.

Format 8 has no such entry, and a leader's memory would not outlast an election. So there a leader takes a put in the range only if the roster's leader has confirmed that the index is off, and was asked after both the put and the latest such scan had arrived (`ops/index/late_puts.rs`). A scan waits for the puts that were taken before it. A leader that still runs `ddb46317` has none of these rules.

**Cost.** The index does not begin while a part of its range is down. In format 8, the leaves of a blocked index do not move, which holds up a drain until the index is turned off. A put in the range also waits two ticks there, and is refused while the roster's group is out of reach.

**What else we considered.** At first we only let deletes through in the blocked group. The test still failed, since the group to its left had turned the index on, and ended the range delete there.

**Test.** `a_record_that_blocks_the_index_outlives_a_move_and_a_recovery` and `a_range_delete_removes_the_record_that_blocks_the_index` in `crates/sim/tests/sim/whole_index.rs`.
`a_range_delete_removes_a_record_that_was_put_as_the_index_began` has the race, in both formats. Since the fix of [bug 524](524-stale-group-hides-anothers-records.md) it passes without the last rule, as an independent reader found. `a_record_that_was_put_as_the_index_began_outlives_a_move` does not: in format 8, a lookup then misses the confirmed record.

**What the rule of format 8 broke.** An independent test showed that a client which kept sending scans of a check's shape had every such put refused, since each scan made the put ask again. A check now lets earlier puts go first. `scans_that_look_like_checks_of_the_range_hold_up_no_put_in_format_8` failed without that.
