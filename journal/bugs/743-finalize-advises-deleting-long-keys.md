# Bug 743: `finalize` advised deleting records that no table could take

Status: fixed.

**Found by** an independent test of upgrades and recoveries, on real processes of `d796e2ab`.

**How it showed.** With one reserved key of 1,020 bytes, the printed commands deleted all reserved records and finalized, and `import` then took none.

**Cause.** Nothing compared the keys' lengths with a table's limit.

**Fix.** `finalize` reads all the reserved keys. While any is too long it names those, and prints no commands.

**Cost.** It scans the whole reserved range, which is normally empty.

**Test.** `status_lists_reserved_keys_and_nothing_advises_deleting_one_that_no_table_takes`.
