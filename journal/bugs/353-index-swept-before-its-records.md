# Bug 353: the index lost entries whose records were still there

**Found by** two independent tests. `where` missed scans and exited with 0, after a retention was lifted, and beside one clock that was ten minutes slow.

**Cause.** The sweep removed an entry by its age, at the horizon of the index's group. The record's group could be behind with expiry, or have stopped.

**Fix.** Age only makes a candidate. The sweep gathers some thousands, scans their depots, and removes the entries whose records are not there. A candidate is spared if its entry is sent again meanwhile, or if its leaf may have been in another group.
The grace of an hour is gone. It works in format 8.

**Cost.** At least one short scan for each depot in a batch of 8,192 candidates. Entries stay while their records' group is down. We did not measure the sweep under load.

**What else we considered.** Sweeping by the least horizon of all groups does not help with a backlog. Building the index again whenever a retention is lifted does not help with a slow clock.

**Test.** `an_entry_stays_until_its_record_has_expired` in `crates/sim/tests/sim/whole_index.rs`. Without the fix a whole answer had 0 of 20 scans.
