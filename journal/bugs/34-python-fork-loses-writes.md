# Bug 34: forked Python workers with threads lost acknowledged puts

Status: fixed

## How it showed

An outside review forked workers with one client, and wrote from 16 threads in each. Of about 3,100 acknowledged puts, 4 to 15 were absent.

## Cause

The client noticed the fork and drew a new session, but it noted the new process id first. A second thread then wrote under the parent's session, and the store took that write for a repeat.

## Fix

A session's id, numbers and lock are one object, which is complete before any thread can see it, and a write takes all its fields from one such object (`_session.py`).
A fork is noticed by a count of forks as well as by the process id, which can come round again (`_process.py`).

## Test

`test_no_thread_of_a_forked_child_repeats_its_parents_ids` in `clients/python/tests/test_client.py` has a second thread write while the first draws the new session.
Without the fix that write has the parent's session.

## Cost

None.

## Second reading

An independent reader read the change and found no fault, but ran no forks of its own.
