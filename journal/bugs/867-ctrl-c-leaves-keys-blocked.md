# Bug 867: after Ctrl-C, an `AsyncClient` could write each key only once

Status: fixed

## How it showed

An independent test of the fix of bug 839 found it. A program caught `KeyboardInterrupt`, and put one key twice on the same event loop. In 1 of 150 runs the second put was refused after its whole timeout.

## Cause

A callback counts the turns for which writes hold their keys, and scheduled itself. A write began that chain only if there was no hold. So once an exception had broken it, no hold ever ended.

## Fix

Every write schedules the count of the present turn, and all but the first of those do nothing. That costs each write one callback.

## Test

`test_no_key_stays_blocked_after_a_signal_has_ended_the_count_of_turns`, in `clients/python/tests/test_order.py`.
