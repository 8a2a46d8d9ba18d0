# Bug 515: a prune ended at one broken connection to S3

Status: fixed.

**Found by** an independent test of backups in S3, as a lead.

**How it showed.** A prune failed when the store cut short its answer to one delete or one listing. The backup was unharmed, and kept some useless files until the next prune.

**Cause.** The library repeats neither once its answer has begun. We had guessed that a connection which closes before any answer would do it too, but that it does repeat.

**Fix.** Both now get the five attempts that a conditional write had. A late delete is harmless, since a file is removed only once it is useless for ever.

**Cost.** A delete or a listing that the store refuses fails two seconds later.

**Test.** `backup_overlaps::a_prune_outlasts_a_delete_or_a_listing_whose_connection_breaks`.
