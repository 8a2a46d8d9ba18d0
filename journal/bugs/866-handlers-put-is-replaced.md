# Bug 866: the put of a signal's handler was replaced by the one that it had interrupted

Status: fixed

## How it showed

An independent test of the fix of bug 839 found it. A relay delayed a put of `running`. A signal's handler put `stopped` under that key, and raised. Its put was confirmed, and the key later had `running`.

## Cause

A handler's writes waited for nothing, since the call beneath them cannot go on before they end.

## Fix

They now wait in the driver for the write that is under way ([bug 865](865-write-of-an-aborted-task-replaces-the-next.md)), which ends without the interrupted thread. That costs the handler a round trip, or as long as that write is stuck.

## Test

`test_a_signals_handler_writes_the_key_of_the_call_that_it_has_interrupted`. It had demanded the bug: the handler's put was to be confirmed while the other was held, and that one was never delivered. It now lets a retry pass, delivers the held put, and reads the key.
