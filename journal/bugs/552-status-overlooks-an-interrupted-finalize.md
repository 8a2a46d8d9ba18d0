# Bug 552: `status` said that all was well after an interrupted finalize

**Found by** an independent test of upgrades.

**How it showed.** The directories were sealed, so the last release could not open them, while the cluster stayed in the old format and lacked the fixes of the new one. Only `upgrade status` said so.

**Cause.** A machine states its directory's format in its greeting, which the census did not keep.

**Fix.** The census keeps it, and `status` reports a directory whose format is newer than the roster's. That takes no further request.

**Test.** `the_directories_of_the_last_release_keep_every_record_through_each_step_of_an_upgrade`.
