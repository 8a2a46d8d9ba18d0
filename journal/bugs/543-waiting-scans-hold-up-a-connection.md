# Bug 543: scans that wait for a dead group hold up their connection's other requests

**Found by** an independent reading of the fix of bug 65. With about 70 such scans, lookups of a healthy range took up to 1.0 s, where they had taken 23 ms. None failed.

**Cause.** A machine reserves memory for each reply before it is built, and expects the largest page until a connection's pages prove small. Once the caller's share is used up, the machine stops reading the connection.

**Fix.** The forecast lapses once it has held a connection back for 15 to 30 ms in which no reply came, and each lapse halves the size that is expected of the next reply. So 4,000 waiting scans take six lapses.
The forecast never bounded memory by itself: a reply for which there is no room is dropped, and its request refused as overload. It only spares a slow reader those refusals, and such a reader has unsent replies, which never lapse.

We also considered setting the scans aside by group, which needs a table of requests for each connection, and does nothing for requests that name no group.

**Test.** `a_lookup_is_served_while_scans_on_its_connection_wait_for_a_dead_group` in `crates/server/src/net/clients/hoarding.rs`.

**Lapses on a starved computer.** There no reply came for 30 ms although no group was dead, so the forecasts of dozens of slow readers lapsed at once, and their answers were dropped. `65-unread-replies-pass-the-bound.py` failed so in most runs on a crowded computer.
A forecast now lasts for half a second while other callers hold most of the budget, or its own caller has unsent replies. The cost is that requests behind scans for a dead group can wait that long beside a slow reader.
