# Bug 377: a failed `import` said that nothing was changed

Status: fixed.

**Found by** an independent test of backups and imports.

**How it showed.** An import stored 20,000 records, met a dead range, and printed "Nothing was changed."

**Cause.** It passed on one request's whole message.

**Fix.** It keeps only the reason.

**Test.** `an_import_that_has_stored_some_lines_does_not_say_that_nothing_was_changed`.
