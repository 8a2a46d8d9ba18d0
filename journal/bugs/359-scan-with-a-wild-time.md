# Bug 359: a scan that was dated in nanoseconds was left out

**Found by** an independent test of queries. The put was confirmed, but `where` and a count with only `since` did not have it.

**Cause.** A time after the year 9999 was taken as the sign of a key that is text.

**Fix.** For the index and for selections, that holds only if the depot's four bytes could be text too. No depot below 538,976,288 could. Such a key is still printed in hex, and a count by depot or hour still lists it among the other keys.

**Cost.** A binary key of a user's own design, of over 12 bytes, now gets an entry whatever its time would be. Scans that an index has already passed over get their entries at `upgrade finalize`.

**What else we considered.** Refusing such a time in the clients would break programs, and leave the records that are stored.

**Test.** `a_scan_that_is_dated_in_nanoseconds_is_found` in `crates/sim/tests/sim/whole_index.rs`. The filter in `any_selection_is_counted_and_exported_as_a_filter_over_all_records_would` had the same mistake, and now expects these keys. It caught our first version, which ended a depot at the next one's four bytes, and so selected shorter keys between the two.
