# Bug 411: unfinished copy is not salvaged

Status: open. No fix has been tried.

An independent test of the core found it on real processes. A recovery leaves out, and does not keep, the records that a survivor had fetched in a copy that had not ended.

The cause, by reading: `Intake::halt` abandons the copy, and `read_remains` never looks at what is staged.

That test has yet to be made a case of `tests/known-issues`.
