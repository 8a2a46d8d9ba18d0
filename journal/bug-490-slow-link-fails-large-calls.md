# Bug 490: large calls fail over a slow link

Status: open. No fix has been tried.

**Found by** an independent test of the clients and connectors.

**How it showed.** At 1 Mbit/s, a `put_many` of 1.7 MB left 6,000 of 15,000 puts unknown, and a `get_many` was refused. At 256 kbit/s an import of 2.4 MB exited with 4. At 128 to 384 kbit/s between a proxy and the cluster, Python's `where` for 600 scans of 1 KB was refused in six runs of six, and so were up to three puts of another client.
Every error was true. Scans, exports, feeds and backups got through.

**Likely cause.** Those fit their pages to the link. A batch has up to 256 KiB whatever the link, four are sent at once, and each is sent again after 2.5 s. A page of `where` has no size that its caller could set.

**Test.** `tests/known-issues/490-slow-link-fails-large-calls.py`.
