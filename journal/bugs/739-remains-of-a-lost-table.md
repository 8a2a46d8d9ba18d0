# Bug 739: no command could read the remains of a table that the survivor had never heard of

Status: fixed.

**Found by** an independent test of suspected losses, on real processes of `d796e2ab`.

**How it showed.** `remains --save` dropped the replica, and the merge restored none of its 201 records, with exit 0 and any flags. A program that had the table open was told for ever to try again.

**Cause.** The remains are saved with the recovered catalogue, which overlooks the table's number. `restore` did not cut its pieces there, so the records lay in a piece that began with a dropped number. A machine took an overlooked number for a future one.

**Fix.** A machine remembers the tables that a new roster overlooks, and `remains` saves them in its catalogue. Where that has not happened, `restore` looks for records under overlooked numbers, and treats each such number as a table, called `recovered-N` or as `--reserved-into` says. That also reads the remains that `d796e2ab` has saved. A request for an overlooked table gets `NoSuchTable`, and its handle works again once a merge has given the number back.

**Cost.** Before format 11, a machine forgets those names when it restarts. A merge of a backup that has the table then gives `recovered-N` its name back, once the upgrade is finalized.

**Test.** `the_remains_of_a_table_that_the_survivor_never_heard_of_are_restored`, and for the handle `a_lost_table_gets_its_number_back_and_a_lost_drop_counts_as_a_delete`.
