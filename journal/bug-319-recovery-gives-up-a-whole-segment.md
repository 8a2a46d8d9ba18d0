# Bug 319: recovery gives up a whole segment

Status: open. No fix has been tried.

An independent test of storage found it on real processes. One hung sector, or one damaged late write, on the only survivor costs a recovery a whole segment.

The cause, by reading: `Pages::damaged_part` names all keys of a page whose read hangs, and a late page covers all keys of its segment.

That test has yet to be made a case of `tests/known-issues`.
