# Bug 355: entries of the index became records

**Found by** independent tests of queries and of upgrades. After a stalled handoff, a recovery or `remains --save`, counts and scans had keys that nobody wrote.

**Cause.** Only a group's build says whether a key in the index's range is an entry. Taking over a leaf could change that build while the group's own entries were in a handoff, which then named the new build. A salvage took leaves with no build at all.

**Fix.** In format 9, taking over never turns the index on, and an open handoff keeps the build under which it began. Entries of another build are dropped, and made again if that build is still wanted.
In format 8, whose effects are frozen, a group neither offers nor accepts leaves of the range while it lacks the roster's build.
A replica leaves its entries out of what it gives to a recovery, to `remains`, and as an older copy of a damaged leaf.

**Cost.** After a recovery, partial answers lack the lost group's entries until they have been made again. Entries that have already become records cannot be told from users' records, so the operator deletes them. `status` and `set parcel-index on` give the commands if the first record of the range has an entry's form.

**Test.** `entries_in_a_stalled_handoff_go_when_the_index_is_turned_off` and `a_recovery_salvages_no_entry_as_a_record` in `crates/sim/tests/sim/whole_index.rs`, which counted 36 and 48 records for 28 without the fix.
The test in `ops/index/transfer.rs` tries every meeting of four builds.
