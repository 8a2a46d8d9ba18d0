# Bug 761: `rewind` without `--table` said that nothing was deleted in all keys

Status: fixed.

**Found by** a trial of the manual by a new user, on real processes of `d796e2ab`.

**How it showed.** After a table was emptied, `rewind` said that there was nothing to rewind. Likewise `delete --purge` without `--table` said that it had purged the records.

**Cause.** Both work on the default table unless another is given, and neither said so.

**Fix.** `rewind` names its table, and without `--table` says that the others were not compared. A purge says which keys had no record, and in which table. It still exits with 0, since it is also for records that were deleted earlier.

**Cost.** A purge reads each key first.

**Test.** `rewind::a_rewind_says_which_table_it_has_compared` and `purge::a_purge_says_when_it_has_found_no_record`, on processes.
