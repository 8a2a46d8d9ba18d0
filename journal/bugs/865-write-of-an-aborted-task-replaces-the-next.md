# Bug 865: in Rust, the write of an aborted task could replace the next one

Status: fixed

## How it showed

The fix of [bug 839](839-write-beneath-a-cancelled-task.md) had left it. A program aborted a task and, without awaiting it, put a key of the range that the task was deleting. On three nodes, with a task that was busy for 2 ms when the abort came, 83 to 108 of 300 confirmed puts were erased. None is now.

## Cause

`JoinHandle::abort` only asks for the task to be dropped. Until then its write was live, and one client's writes were sent together.

## Fix

The client's driver sends a write only once its earlier ones that share a key have ended (`crates/client/src/order`). A drop wakes the driver if a write waits. The wait is in the driver and not in the caller's future, so a future that nobody polls blocks nothing.

Python's writes pass there too. Its own order now only keeps calls in line until they have handed their last write over, which matters for batches and range deletes. Both use one `Line`. A key that an atomic write only checks keeps nobody waiting.

Of several plain puts that wait in a row, only the last is sent. If that is confirmed, so are the others, as made just before it. Since they were never sent, they can truly be refused if it ends in doubt, or be sent after all if it is refused or dropped.
A role that may only add would be told that a put was made which it is denied. So puts of different values are covered only after two in that row have shown that the role may replace the record.

| Option | Verdict |
|---|---|
| Cover Python's `put` too | It returns a revision. A covered one has none, and any other number would break `if_revision` or the order of revisions |
| Send those that wait together, and the last one afterwards | Each gets its revision. But a retry can reorder them, and if the last then fails, a cancelled write stays |
| Wake the earlier write's task to see whether it lives | It misses a task that is aborted by the drop of another, as in a `JoinSet` |
| Give each write the `settled_below` of its own number | It shuts out other keys too, and a lost answer leaves all but the last in doubt |
| Have a write name the one that it follows, and the group test that as it applies | It would keep the rate for every kind of write. It needs a new field in requests and in the log, and was not built |

## Cost

These are three alternating runs of two seconds, with 200 tasks of a debug build. They shared four cores with the three nodes, and the disk with other work.

| `Client::put` | Before, puts a second | After | Processor time for a put, µs |
|---|---|---|---|
| One key | 32,600 to 50,400 | 29,300 to 37,800 | 4.1 to 4.4, then 4.2 to 4.9 |
| Different keys | 28,400 to 35,000 | 22,200 to 30,900 | 4.8 to 4.9, then 5.6 to 7.4 |

A write with a condition or a revision to return cannot be covered, so a key takes one of those for each round trip. That is new in Rust. In one run of Python, 200 tasks made 500 puts of one key a second, as before, but 20,000 deletes where they had made 400.

A task that is running when it is aborted can still begin a write after the program's own. It is the later of the two, and is sent if the earlier has ended before the task is dropped.

## Test

`crates/client/src/order/tests.rs`. A program on three nodes also made 71,000 numbered puts of three keys, with drops and short timeouts, while their leader was killed again and again. No read was older than a confirmed put, and none found a refused one.
