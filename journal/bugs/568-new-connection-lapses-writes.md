# Bug 568: A busy Python client's writes failed when it opened another connection

Status: fixed, since [any machine can check a deadline](../deadlines-of-any-machine.md). The rest of this entry is from before that.

An independent test of the core found it in a healthy cluster of 12 nodes with two shards each. One client had 190 or 300 threads, a round trip of 0.4 s and a timeout of 3 s. In every round, 7 to 44 of its 1,520 or 2,400 puts were refused or unknown. With `ddb46317`, whose Python writes name no deadline, none was.

## Cause

The client opens another connection beyond 200 calls, or when it finds that its link is long. That connection can have another thread of the gateway, which does not know the run of the client's stamp ([bug 432](432-shards-refuse-sound-deadlines.md)). So all the writes on it lapse at once.
Each then needed a token of the retry budget to take a new stamp. With ten tokens, they waited in rounds of two round trips until their time was up.

## The fix

A write that has lapsed takes a new stamp and is sent once more without a token. Its next attempt is paid for as before. The request for the stamp also keeps to the call's deadline now, where it had the first attempt's whole patience again.

The same idea added to an overload in the Rust client, whose writes lapse in long queues. A Python write has the whole call's deadline, so a queue makes it lapse only near the end of its time, when it is sent again only if it is in doubt. The cost is one stamp and one unpaid attempt for each attempt that lapses. We did not measure that under overload.

| The finder's script | Puts that failed | The slowest |
|---|---|---|
| 300 threads, before | 118 of 9,600 | 3.1 s |
| 300 threads, after | 10 of 19,200 | 3.1 s |
| The same with a timeout of 5 s | 0 of 9,600 | 3.1 s |
| 190 threads, after | 0 of 6,080 | 1.6 s |

While a compiler shared the three cores, 748 of 9,600 failed before the fix and 485 after it.

## Tests

`test_a_write_that_only_needs_a_new_stamp_does_not_wait_for_the_budget` and `test_a_write_that_lapses_again_waits_for_the_budget` both failed before the fix.

## What is left

The first lapse remains, and costs two round trips. With several connections in use, a write can also lapse with a stamp that it has just fetched, most likely because the two calls took different connections.
The stamp and the write could keep to one connection. That needs a place on it to be reserved, or the write could wait inside gRPC behind 200 feeds. Or the gateway's threads could share what they know of the runs. We built neither.
`tests/known-issues/568-stamp-of-another-connection-is-refused.py` shows the lapse in about half of its runs, and is expected to fail.

An independent test of the fix found no wrong outcome in 174,000 writes under faults, and at most 1.04 attempts for each write in an overload. It also found two more ways to the lapse.
Behind nginx, which spreads calls over twelve nodes, the stamp and the write reach different gateways, and 2 to 7% of puts with a timeout of 1 s were refused. Neither idea above would cure that, and `ddb46317` refused none.
With 300 threads, a round trip of 0.1 s and a timeout of 1.2 s, 8 to 20% failed in six runs, against 5 and 7% in two runs before the fix. The cores were shared, so we do not know whether the fix made that case worse.
