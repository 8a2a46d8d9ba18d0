# Bug 324: a removed watermark went unnoticed

An independent test of replication removed the watermarks of running nodes, and later restarted two processes. Every key was refused, and `status` advised accepting a loss.

Nothing compared the watermark's name with the open file. The log's thread now does so before each sync, once a second while idle, and at a stop. It writes a removed watermark again, and stops the node if it was moved, hidden or replaced.
That costs two system calls for each sync. A node that is killed within a second of the removal still starts without a watermark.

The test is `it_is_written_again_if_it_is_removed_under_a_busy_or_an_idle_disk`.
