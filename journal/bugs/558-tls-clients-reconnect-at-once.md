# Bug 558: requests fail while thousands of TLS clients reconnect

Status: open

**Found by** [measurements of reconnection](../reconnection.md).

**How it showed.** When 3,000 TLS scanners reconnected to nodes on four busy cores, about 16,000 requests failed in two runs of three.

**Cause.** Handshakes queue for the cores. The newest went first, and second connections overtook first ones.

**Fix.** They are [now served in order](../reconnection.md#in-order-and-first-connections-first), and second connections wait. No request has failed since, in five runs.
The bug stays open because one of those had a p99 of 1.8 s, against the target of 2. A scanner that loses its only connection still dials another machine before its leader, so there are 1.4 dials for each.

**Test.** `tests/known-issues/558-tls-clients-reconnect-at-once.py` is expected to fail. Its timeout is the target of 2 s. Before that change, in two runs, 1,458 and 500 of 12,000 requests failed, and none without the reconnection. With the default of 5 s none failed in one run, and the slowest took 3.5 s.
