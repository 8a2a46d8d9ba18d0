# Bug 853: a read that waited through a drop found the table empty

Status: fixed.

**Found by** reading the fix of bug 835.

**How it showed.** With the followers' confirmations held back, a lookup waited at its leader while the table was dropped and emptied. It then answered that the key had no record, which had never been true while the table existed.

**Cause.** The leader looked for a logged drop only when a read arrived. A leader could also log the first purge just ahead of its note of the drop.

**Fix.** The leader looks again at the moment of reading, as followers do. A group purges nothing until it has applied its note of the drop.

**Cost.** One more look at each read's key. A purge begins a tick later.

**Test.** `a_read_that_has_waited_through_a_drop_does_not_find_the_table_empty`, in `crates/protocol/src/machine/races/tables.rs`. No test hits the gap between the purge and the note.
