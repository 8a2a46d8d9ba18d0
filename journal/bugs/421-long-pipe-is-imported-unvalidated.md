# Bug 421: a long pipe was imported before its bad line was met

Status: fixed.

**Found by** a review of the manual's caveats.

**How it showed.** With over 256 MiB in a pipe, the lines before a bad one were stored. The same input in a file stored nothing.

**Cause.** Only what fitted in memory was validated first.

**Fix.** A longer pipe is copied to a temporary file without a name. That removed the second way through the command. It costs the input's size in `TMPDIR`, and nothing is stored until the pipe ends.

**Left as it is.** Two imports of one input at once could still shut each other out, which became [bug 530](530-imports-shut-each-other-out.md). That is the mechanism by which a repeated import shuts out the puts of one that was killed. Deadlines do not replace it, since a killed import's puts stay valid until their timeout, and could undo a later line for the same key.

**Test.** `a_bad_line_at_the_end_of_a_long_pipe_imports_nothing`.
