# Bug 30: a range delete whose answer was lost ran twice

Status: fixed

## How it showed

An outside review dropped the answer to a step of `delete --from --to`. A key that had been seen gone, and was then put again, was removed a second time.

## Cause

A group recognised the retry, but did not remember how far the first attempt had got, and reported no progress. The client then sent the same step under a new id.
`expire` and the Rust client's `clear` share that loop. gRPC and the Python client have no range delete.

## Fix

A session keeps each unsettled step's cursor beside its number (`state/sessions.rs`), through checkpoints, snapshots and handoffs, and a retry gets the first answer.
Beyond 32 unsettled steps of one session the oldest cursor is dropped. Its retry is answered `FORGOTTEN`, and the delete ends as unknown.

## Test

`a_retry_of_a_range_deletes_step_gets_the_first_cursor_even_from_another_leader` in `races/at_most_once.rs`. Without the fix, the retry's cursor was the step's own `from`.

## Tests that changed

The judge of histories, and its twin for Porcupine, allowed a step to remove a key any number of times, even beyond its cursor. They now take it for one delete of each key before the cursor,
which is stricter. `a_delete_applies_once_and_a_clear_may_repeat` became `a_delete_and_a_clear_each_apply_once`, and expects a violation where it expected none.

## Cost

Sessions have a new encoding, and one can hold 32 more keys.

## Second reading

An independent reader read the change and found no fault. The changed judge and its twin for Porcupine accept only histories that the old ones accepted, so they are stricter. The story that changed now demands a violation.
