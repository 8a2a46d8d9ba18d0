# Bug 725: the ranges that we printed did not work in the merge that we advised

Status: fixed.

**Found by** an independent test of backups and recoveries, on real processes of `d796e2ab`.

**How it showed.** A merge of the range `6..` left out every table. A merge of a gap in a table that had been restored brought back nothing, and so did one with the hexadecimal bounds of a leaf that was given up. All exited with 0.

**Cause.** Commands printed ranges of the tree, and `restore` read them otherwise. It ended an open range with the default table, read a table's number as the backup's, and had no `--hex`.

**Fix.** One module (`census/src/ranges.rs`) writes the ranges of recoveries, `status` and partial backups, and `restore/bounds.rs` reads them. A range that begins or ends among the tables is cut into one for each, whose bounds have the table's name, as in `\[loads]k07`. An open range means the rest of the tree, as it always did in print. Bounds with a number are read by the cluster's catalogue, and refused with the named ranges if they span tables that the backup numbers otherwise. A dot at the end of the low bound is escaped, so that `..` is never ambiguous.

We considered printing `--table NAME --from K --to K`. That could not cover the tables whose names a recovery has lost, and would have changed every list of ranges.

**Cost.** `restore --merge --from K` with no `--to` now takes in the other tables. `--table default` gives the old meaning.

**Test.** `printed_bounds_reach_the_tables_whatever_their_numbers_in_the_backup` and `a_range_is_cut_at_tables_just_if_it_has_a_bound_among_them`.
