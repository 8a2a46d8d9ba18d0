# Bug 489: a flipped bit could hide a whole response from the Python client

Status: fixed.

**Found by** an independent test of the clients and connectors, with a relay that flipped each bit around a response in turn.

**How it showed.** Without TLS, a scan, a count, an export or a feed gave 0, 20 or 29 of 30 records, and no error.

**Cause.** The fix of bug 392 checked each message alone, and only if it began with the checksum's tag. HTTP/2 skips a frame of an unknown type, so a whole response could vanish. A bit in the tag turned the check off.

**Fix.** A checksum covers all the responses of its call so far, and the last response already says that it is the last. A machine says in its health check that it sends checksums, and the client then demands them. A scan that brings no page at all is made twice.
We did not make every scan bring a page, since other programs may count on each page having a row.

**Cost.** An empty scan by a client that has no receipts yet takes two round trips without TLS.

**Test.** `test_damage_around_a_response_leaves_nothing_out`.
