# Bug 556: a feed that stopped within a replaced range lost records from its copy

Status: fixed. `ddb46317` has it too.

**Found by** an independent test of the clients, by reading the code. It showed in six of six staged runs, and in none of 210 random kills.

**How it showed.** `changes` was ended after it had printed a leaf's `replace` and only some of its records. The next run exited with 0, and the copy lacked 987 of 44,996 records for good.

**Cause.** We assumed that a second read from the same cursor replaces at least as much as the first. But a leader that answers from its leaves replaces a whole leaf, and one that answers from its latest changes names only the deleted key.

**Fix.** Before a page empties a range in which records are left, the reader gets a cursor that has seen nothing of that range. A feed from that cursor sends the range whole. Since [bug 565](565-old-reader-misses-a-delete.md), that cursor has revision 1, which is before every write.
`changes` syncs it before it prints the page. The gateway sends it in an empty response before the page, so Python and plain gRPC need no change. A Rust program gets it from `Feed::cursor_while_applying`.

We considered replacing only the gaps between the records that are left, so that no line removes a record that exists. That doubles the lines, and makes the guide's own loop quadratic.
We did not put the extra cursor into `Feed` itself, since a backup takes a cursor that has seen nothing to mean that it needs no deletes. A backup stores a page and its cursor together.

**Cost.** Such a page takes one more save of the cursor, or one more response. Each save now syncs the directory too.

**Tests.** `a_range_that_an_interrupted_run_has_emptied_is_printed_whole_by_the_next`, and Python's `test_a_reader_that_dies_after_emptying_a_range_is_sent_it_again`.
