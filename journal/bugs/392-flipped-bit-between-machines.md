# Bug 392: without TLS, a bit that was flipped between machines was stored

**Found by** an independent review of the design, with a relay that stood for a faulty switch.

**How it showed.** `deliver to dock 4` was confirmed, and `get` printed `deliver to dock 5` after a change of leader. With the bit in a length, the follower panicked at every start.

**Cause.** Only TCP's 16 bits checked an envelope. A follower logs an entry undecoded, under a fresh checksum.

**Fix.** On a link without TLS, each greeting has a checksum of itself. If both have one, every later frame begins with the complement of its length and a CRC-32. Damage ends the link, and the protocol sends again what matters.
The length has its own check, since a length that has grown would leave the receiver waiting for up to 16 MiB of heartbeats. The greetings agree on it, so it needs no new format, and a link to an older release works as before.

**Cost.** Eight bytes and one CRC-32 for each envelope. The first envelopes on a new plain link wait one round trip for the answer to the greeting. Neither was measured.

**Clients and proxies.** The Rust client, the commands and the proxy offer the same frames in their greetings. Damage ends the connection, and the requests are sent again with their ids. That also holds for a request that is dropped for want of memory, whose refusal could otherwise name another.
gRPC's frames are not ours, so the Python client begins each message with a field that has the CRC-32 of the rest, and the gateway answers in kind. An earlier release skips that field.
`a_flipped_bit_is_neither_stored_nor_returned` and `test_a_damaged_request_or_response_is_sent_again` show both, through a relay.

**Not covered.** Other clients, and `bench`, have only TCP's checksum unless they ask for more. So have a client's greeting and gRPC's headers. A follower that has already logged a damaged entry needs an empty directory.

**Test.** `a_flipped_bit_ends_the_link_and_delivers_nothing` flips bits of the length, the checks and the envelope. Without the fix, the damaged envelope was delivered.
