# Bug 772: a cancelled write replaced the next one, if another was under way

Status: fixed

## How it showed

An independent test of the clients found it. A Python task's `delete_range` was cancelled, and the task then put a record there. The delete erased it in 603 of 1,070 tries, whenever another task was writing.

## Cause

A later write shuts out a cancelled one by its `settled_below`. That is the least unsettled number, so any earlier write of another task kept it too low.

## Fix

The router remembers the keys of each abandoned write until all earlier ones have ended. A new write of any of those keys waits until then, and so carries a number that shuts the old one out. Other keys do not wait. In Rust, dropping a write's future now does what only Python asked for before.

| Option | Verdict |
|---|---|
| Send a list of settled numbers | It needs a new format, and would not help before `upgrade finalize` |
| Use up the old id with a `Reserve` in the key's group | It waits for no unrelated write, but is a second write that can itself be in doubt, and a proxy's digest of the id would not match |
| Wait for the old write's answer | If the network holds that write, it takes a whole timeout even with no other writer |

## Cost

If an earlier write is stuck, as for a range that is down, a write of the cancelled one's keys waits for it, within its own timeout. Each write through the Rust client clones one more `Arc`. That was not measured.

## Test

`a_write_is_sent_only_once_it_shuts_out_an_abandoned_one_of_its_key` in `crates/core/src/client/tests/writes.rs`, and `a_write_shuts_out_one_whose_future_was_dropped` in `crates/client/src/tests.rs`.
The second half of `test_a_signal_ends_a_write_which_the_next_shuts_out_and_that_of_another_thread_goes_on` demanded the bug: it had the next put confirmed while the other thread's was held, and never delivered the interrupted one. It now demands the wait, delivers that put, and reads the key.
