# Bug 750: a keep succeeds, and a part of the snapshot lapses

Status: fixed.

**Found by** three independent tests. `snapshot keep` said "kept for 1h" while a group was away, while keys were moving, or when it was asked through one table. `rewind` then brought back nothing.

**Cause.** The round ignored its gaps, asked only the groups of the keys that the request named, and reported the latest time of any group. A group that lacked the pin logged nothing, and could answer for keys that had just arrived with the old time.

**Fix.** A keep must be taken for all the snapshot's readable keys, and an answer counts only if its pin shows that keep. Otherwise the request fails and names the keys. A list reports the earliest time, and fails if a range is down. See [the redesign](../snapshot-requests.md).

**Cost.** A keep through other keys than the snapshot's takes a second round. `snapshot list` exits with 3 while a range is down, after it has printed the rest.

**Test.** In `crates/sim/tests/sim/snapshot_requests.rs`, `a_keep_or_a_release_holds_for_the_whole_snapshot_whatever_keys_it_names`, `a_keep_a_release_and_a_list_name_the_keys_of_a_group_that_is_away` and `a_keep_reaches_keys_that_are_moving`. The seeds now keep a quarter of their snapshots through random bounds.
