# Bug 555: a cut during a greeting parted two machines for good

Status: fixed. It came with the fix of bug 392, and no release has it.

**Found by** an independent check of a record under faults. Three of its four random runs without TLS hung.

**How it showed.** Two running machines on a sound network never talked again. With all three pairs parted, puts were still refused a minute after the network had healed. Nothing was lost.

**Cause.** Without TLS, envelopes wait for the answer to a greeting, which says whether they get checksums. If the peer's kernel acknowledged the greeting and the answer was lost, TCP had nothing to send and never timed out. The link was in use, so it was not closed as idle.
When the peer dialled, the machine with the lower id took that for two dials that had crossed, and kept to the dead link.

**Fix.** A link whose greeting has no answer is closed after the two seconds that a dial has. We considered TCP's keepalive, which would not notice a dead link behind a relay.

**Cost.** A new link to a process that is paused for over two seconds counts as a failed dial, as it already did under TLS.

**Test.** `a_greeting_whose_answer_is_lost_is_given_up_and_the_peer_is_dialled_again`, which failed without the fix.
