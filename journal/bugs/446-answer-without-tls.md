# Bug 446: a machine with TLS answered in plain text

**Found by** [one run of a test of floods](../promises-with-shards.md), and then by reading. That run could not be repeated, so this cause is only its likely one.

**How it showed.** A caller's handshake was answered without TLS, from which a client concludes that the machine has none.

**Cause.** The door told a caller why it was turned out, even if its first byte had yet to be read.

**Fix.** With TLS, it closes such a connection without a word.

**Test.** `a_caller_that_is_turned_out_before_its_handshake_is_sent_no_plain_text`.
