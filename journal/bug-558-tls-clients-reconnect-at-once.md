# Bug 558: requests fail while thousands of TLS clients reconnect

Status: open

**Found by** [measurements of reconnection](reconnection.md).

**How it showed.** When 3,000 TLS scanners reconnected to nodes on four busy cores, about 16,000 requests failed in two runs of three.

**Cause.** Handshakes queue for the cores, and the newest goes first. That this order adds to the failures is a guess.

**Fix.** The changes in that entry help, and do not always suffice. It also lists what was not tried.

**Test.** `tests/known-issues/558-tls-clients-reconnect-at-once.py` is expected to fail. Its timeout is the target of 2 s. In two runs, 1,458 and 500 of 12,000 requests failed, and none without the reconnection. With the default of 5 s none failed in one run, and the slowest took 3.5 s.
