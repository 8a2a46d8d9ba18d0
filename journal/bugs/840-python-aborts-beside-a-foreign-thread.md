# Bug 840: Python still aborts at its exit beside a thread that `threading` did not start

Status: fixed

## How it showed

An independent test of the fix of [bug 833](833-python-aborted-at-exit-in-a-finalizer.md) ran that bug's programs with threads from `_thread.start_new_thread`. On Python 3.11, 12 of 80 died of SIGABRT as they ended. With daemon threads of `threading` none of 100 did. In an earlier run one program had not ended after a minute, which did not repeat and was not traced.

## Cause

`stop_collecting`, in `_exit.py`, did nothing if `threading.active_count()` was one. That counts only the threads which `threading` knows, so it missed those of native libraries too.

The same handler could delay an exit by over 30 s, if other threads left garbage faster than its finalizers ran. It learns whether a collection is under way by making one, which ran all those finalizers. The interpreter alone makes no collection beside one that is under way.

## Fix

The handler always does its work, and freezes all objects before each of its collections, so those run no finalizer of earlier garbage. If no collection was under way it thaws them again, and the interpreter makes its last ones as usual.

## Cost

No program that imports the package makes automatic collections during its last handlers of `atexit`. The thaw includes whatever the program had frozen itself.

## Test

`test_a_program_ends_while_a_daemon_thread_collects_beneath_a_native_call`, which now also starts its thread by `_thread`, and `test_an_exit_does_not_wait_for_the_finalizers_of_what_has_piled_up_behind_a_collection`. Both are in `clients/python/tests/test_callers_code.py`.
