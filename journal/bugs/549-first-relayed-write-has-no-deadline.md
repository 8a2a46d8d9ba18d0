# Bug 549: a new client's write had no deadline if it came with an id

Status: fixed.

**Found by** the author of the fix of [bug 430](430-old-gateways-ignore-deadlines.md), by reading.

**How it showed.** In a test of the router, the first write of a new client left without a deadline, so it could have been applied at any later time. That concerns `Client::write` with an id, and a gateway's thread that passes on a gRPC write without a `deadline`. It was not shown with separate processes.

**Cause.** A deadline is reckoned from a stamp, and the router fetched one only for a write's id.

**Fix.** Such a write first sends a `locate`, as one does after two quiet seconds. That costs a new client one round trip.

**Test.** `a_new_clients_write_has_a_deadline_even_if_it_comes_with_an_id`.
