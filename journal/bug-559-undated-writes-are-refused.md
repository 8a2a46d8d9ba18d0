# Bug 559: A Python write without a deadline is refused although its caller still waits

An independent test of the fix of [bug 430](bug-430-old-gateways-ignore-deadlines.md#the-fix-for-python) found it. That fix caused it: each case below passes on the program from before it.

| Caller | What showed |
|---|---|
| `put_many` of `ddb46317`, over an uplink of 1 Mbit/s | Of 2,000 or 4,000 records of 50 bytes, 1,000 ended as unknown. At 2 Mbit/s all were stored, in twice the time |
| `put` of `ddb46317`, with a timeout of about 3.3 round trips | Of 8 puts, 1.5 s apart, 7 were refused. The default timeout held at a round trip of 700 ms |
| A program with its own Python stubs, which uses `Batch`, ids and receipts | Its retry on an idle connection to another node got `ABORTED`, so the write ended as unknown |

## Cause

The gateway knows only that a call was sent after the last ping that was answered. It refuses the writes if about half of their timeout has passed since then. Quiet time, the round trip and the upload all count. A write that is already in doubt cannot take a new id, so for it the refusal is final.

## Why it is open

The fix of bug 430 stays, since it stops the loss of confirmed writes, and these outcomes are true. The bug was found too late to build and test a change, so none of these options was tried.

| Option | Doubt |
|---|---|
| Refuse only once the whole timeout has passed | It keeps the deadline and should help slow and long links. But a write that begins with almost no time can end as unknown, where it is now refused and sent anew |
| Measure the half when the headers arrive | It should help the slow uplink, but not a batch that waits behind another |
| Ping when a doubtful batch arrives | The answer does not tell when the batch was sent |

## Test

`tests/known-issues/559-undated-write-is-refused.py` is expected to fail. It has the idle connection and the batch that is long under way.
