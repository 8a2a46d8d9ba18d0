# Bug 373: Python's feeds, counts and exports ignored the timeout, and hung beyond 200 streams

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** With a timeout of 0.5 s, a count took 5 s. Of 250 feeds, 50 never began.

**Cause.** These streams had no deadline, since they may rightly be long. A connection carries 200 streams, and gRPC queues the rest. By gRPC's default, all clients of one process even share that connection.

**Fix.** The client sends a timeout for each page, which the gateway applies. The gateway says at once that the stream has begun, and the client waits for that only as long as its timeout. It opens another connection when one is full, and shares none.

A bound in the client alone would have failed counts that get on, since one response may take many pages. We first bounded every read, with heartbeats from the gateway. An export over 320 kbit/s with a timeout of 2 s then failed, where it had taken 8 s, since a heartbeat cannot overtake a page.

**Test.** `tests/known-issues/fixed/371-every-call-meets-every-fault.py`, and `clients/python/tests/test_streams.py`.
