# Bug 424: an interrupted `changes` left half a line

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** SIGTERM ended a run that waited for a full pipe. The next run's first line, a `replace`, was joined to the unfinished one, and the reader's copy kept a deleted record.

**Cause.** A page was printed in one write, which a signal can end at any byte.

**Fix.** A pipe gets only whole lines, and only when they fit at once, so no write waits. It is enlarged to 1 MiB for the longest line. Catching the signal and finishing the line was not chosen, since that does nothing against SIGKILL, and would hang on a stalled reader. A file can still be cut by a full disk or a power cut, so a run that appends to one first removes an unfinished line of the feed from its end. Sockets have no such guard.

**Test.** `tests/known-issues/fixed/424-interrupted-feed-tears-a-line.py`, and `an_unfinished_line_in_the_output_file_is_removed_before_the_next_run_prints`.
