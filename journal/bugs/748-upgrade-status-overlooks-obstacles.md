# Bug 748: `upgrade status` listed neither a wrong clock nor reserved keys

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** It advised `finalize`, which was refused.

**Cause.** Only `finalize` made those two checks.

**Fix.** Both commands call one function that makes them.

**Cost.** In format 9, `upgrade status` may wait up to ten seconds for a slow clock.

**Test.** `status_lists_reserved_keys_and_nothing_advises_deleting_one_that_no_table_takes`.
