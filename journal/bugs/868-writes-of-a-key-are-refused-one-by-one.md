# Bug 868: Python's writes of one key took a whole timeout to be refused

Status: fixed

## How it showed

An independent test of the fix of bug 839 found it. With two of three nodes dead, 50 tasks put one key. They took 10 s to be refused, where two are promised, and 19 of them were told only that earlier writes had not ended.

## Cause

Each write waited for the one before it, and then found out for itself that the range was down.

## Fix

They wait in the driver ([bug 865](865-write-of-an-aborted-task-replaces-the-next.md)), which gives such a refusal to all that wait for that key. The same run took 0.9 s. Batches and range deletes still wait for each other.

## Test

`the_writes_that_wait_share_the_refusal_of_a_range_that_is_down` in `crates/client/src/order/tests.rs`. `test_calls_of_one_write_wait_in_the_rust_client_which_sends_only_the_last_of_its_plain_puts` shows that Python's get there.
