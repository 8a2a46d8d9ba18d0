# Bug 839: a write beneath a cancelled task could still replace the next one

Status: fixed

## How it showed

An independent test of the fix of [bug 828](828-put-right-after-cancel-was-replaced.md) found it, on three nodes and Python 3.11. A task's write was in a task of its own, as `wait_for` and a `TaskGroup` make one. The program cancelled the outer task, and put the same key without awaiting it. The put was confirmed, and the other write then replaced or erased it.

| Between the cancelled task and its write | Puts that were lost, at the worst timing |
|---|---|
| Nothing, or one `TaskGroup` | None |
| One `wait_for`, on a client with no other call under way | 3 of 20, and none in an earlier run |
| Two of `wait_for`, or a `TaskGroup` inside one | 20 of 20 on a busy event loop, and 11 of 20 on an idle one |
| Any of those, if the cancelled task is awaited first | None |

## Cause

A cancellation goes down one layer of tasks in each turn of the event loop, and the client hears of it only at the last. A new write waited for one turn, and only if other calls were under way.

So beneath two layers the old write was still live when the new one left. And if its own task had yet to start, that task sent the old write after the new one, just before it was cancelled.

## Fix

Every write of both Python clients passes `Call::write`, and there waits until the client's earlier calls that share a key with it have ended (`crates/python/src/order.rs`). So it does not matter when a cancellation arrives, or whether it does. An earlier call is either answered, or dropped and then [shut out](772-a-cancelled-write-replaced-the-next.md). The unit is the call, since a `put_many` or a `delete_range` sends some of its keys long after it began. This replaces the future and the turn of bug 828.

A write that the doomed task begins after the new one is the later of the two, and no order can exclude it. So a write of an `AsyncClient` holds its keys for at least 16 turns of the loop, although its caller does not wait for that. The doomed write is then still waiting when its cancellation arrives, if it is beneath fewer tasks than that.

| Option | Verdict |
|---|---|
| Wait for some turns, and then send all writes of the key together | A busy key keeps its rate. But it misses a task that awaits something before it passes the cancellation on, and a thread that `asyncio.to_thread` has left behind |
| Keep the order in the router | It sees single writes, and not the keys that a batch has yet to send |
| Send only the last of the puts that wait | The others would have no revision to return |
| Look for cancelled tasks among all | It takes time for each task at each write, and needs Python 3.11 |

| Client | Has it the same fault? |
|---|---|
| Python's threads | A signal ends a write at once, but cancelling `to_thread` does not. They share the fix. A signal handler's own writes wait for nothing, since the call beneath it cannot end first |
| Rust | A dropped future is shut out at once. `JoinHandle::abort` only asks for that, so the task must be awaited, as the manual says. The same order would hold a busy key to one write for each round trip there too, so it was left out |
| gRPC | A machine cannot tell which calls are one client's. The caller's `deadline` or write id does that work |

## Cost

These are three alternating runs of two seconds, with one `AsyncClient` of a debug build and three nodes, on a computer whose disk was shared.

| Load | Before, puts a second | After | Processor time for a put, µs |
|---|---|---|---|
| One task | 802 to 916 | 768 to 938 | 268 to 278, then 317 to 322 |
| 200 tasks, with different keys | 50,900 to 64,800 | 43,600 to 67,800 | 21 to 25, then 23 to 34 |
| `put_many` | 197,000 to 225,000 | 186,000 to 227,000 | 5.7 to 6.3, then 5.3 to 6.5 |
| **200 tasks, all with one key** | **68,200 to 76,400** | **731 to 858** | 18 to 20, then 268 to 388 |

So one client makes one write of a key for each round trip. A put whose turn does not come within its timeout is refused, as may be one behind a long `delete_range` of its key.

## Test

`clients/python/tests/test_order.py`, and the case `839-write-beneath-a-cancelled-task.py` that first showed it.

## Since then

The fix of [bug 865](865-write-of-an-aborted-task-replaces-the-next.md) has moved the order of single writes into the Rust client's driver, which keeps it for Rust too.
