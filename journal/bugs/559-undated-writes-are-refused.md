# Bug 559: A Python write without a deadline is refused although its caller still waits

Status: gone with its cause, since [a deadline is required](430-old-gateways-ignore-deadlines.md#the-deadline-is-required).

An independent test of the fix of [bug 430](430-old-gateways-ignore-deadlines.md#the-fix-for-python) found it. That fix caused it: each case below passes on the program from before it.

| Caller | What showed |
|---|---|
| `put_many` of `ddb46317`, over an uplink of 1 Mbit/s | Of 2,000 or 4,000 records of 50 bytes, 1,000 ended as unknown. At 2 Mbit/s all were stored, in twice the time |
| `put` of `ddb46317`, with a timeout of about 3.3 round trips | Of 8 puts, 1.5 s apart, 7 were refused. The default timeout held at a round trip of 700 ms |
| A program with its own Python stubs, which uses `Batch`, ids and receipts | Its retry on an idle connection to another node got `ABORTED`, so the write ended as unknown |

## Cause

The gateway knows only that a call was sent after the last ping that was answered. It refused the writes if about half of their timeout had passed since then. Quiet time, the round trip and the upload all counted. A write that is already in doubt cannot take a new id, so for it the refusal is final. And the gateway took any caller with receipts or a health check for the released client.

## The fix

The deadline is as before, so no write that was given up gets more time.

- **Only quiet counts towards the refusal.** It is measured when the headers arrive, from the last answer to a ping or the end of the last upload. A write that has lost its time on the link is tried in what is left.
- **The gateway gives such a write no final refusal.** If no time is left, or a queue is too long for the little that is, it gets `UNAVAILABLE`. The client then checks a machine's health and tries again with the same id and, after a slow attempt, a longer timeout.
- **Pings overlap.** On a slow uplink an answer waits behind four batches. With one ping at a time, a batch could be dated a whole queue too early.
- **The client is known by its HTTP/2 settings,** as [bug 430](430-old-gateways-ignore-deadlines.md#knowing-the-client) describes. A program with its own stubs is served as by `ddb46317`, and so has no protection unless it gives a `deadline`.

These are single runs of the package of `ddb46317` against three nodes. The parts of the fix were not measured one by one.

| Case | Program of `ddb46317` | Before | After |
|---|---|---|---|
| `put_many` of 4,000 records at 1 Mbit/s | 7.4 s | 1,000 unknown | 7.4 s |
| The same with 10,000 | 12.4 s | 1,000 unknown | 11.5 s |
| 2,000 records at 2 Mbit/s, after a pause of 3 s | 0.8 s | 1.6 s | 1.6 s |
| 8 puts, 1.5 s apart, with a round trip of 0.3 s and a timeout of 1 s | All stored | All refused | All stored |
| The same, 0.3 s apart | All stored | All refused | All stored |
| 1.5 s apart, with a timeout of 0.8 s | All stored | All unknown | All unknown |

A relay that slowed the uplink and dropped nothing did not show the bug. The kernel's shaping with a queue of 20 packets did.

| Option that was dropped | Why |
|---|---|
| Refuse only once the whole timeout has passed | By the code, a write after two quiet seconds would then begin with a few milliseconds on any link, and could be refused for good as overload. A retry in doubt would still meet `ABORTED` on a slow link. It was not built |
| Reset the stream with `REFUSED_STREAM`, so that gRPC sends the call again by itself | No program would see a refusal. But grpcio 1.86 did not send it again, and reported `UNAVAILABLE` |
| Ping when a doubtful batch arrives | The answer shows that the caller still waited, but not for how much longer. It was not built |

## What is left

The first write after a pause takes three round trips, so the last case in the table still fails. A put that was sent long ago and held looks the same as one that has just been sent, and the gateway must refuse the first. Only pings on idle connections could tell them apart, several a second for each scanner.
By the code, a retry in doubt can still meet `ABORTED`, if another thread has checked that machine's health over a second before. Behind a balancer that terminates HTTP/2, a program with its own stubs can still be taken for the client.

## Tests

`tests/known-issues/fixed/559-slow-link-or-own-stubs-are-refused.py` has the batch that is long under way, and the idle connection of a program with its own stubs. Both failed before the fix. The tests in `gateway/src/grpc/undated.rs` and `echo.rs` have the rules.
`tests/known-issues/559-undated-write-is-refused.py` has the client's idle connection, and is expected to fail.

## What an independent test of that fix found

Four threads of the `ddb46317` client each put 60 KB every 4 s over 1 Mbit/s. Of 297 puts, 14 failed, against 15 of 98 before the fix and none of 258 with that release's program. Seven were retries in doubt that met `ABORTED`. By the code, another thread's unfinished upload counts as quiet time.
In three other runs on slow links, a put ended with "Send less at once", since the client gives up after two refusals. That did not repeat in eight tries. Neither is fixed.
