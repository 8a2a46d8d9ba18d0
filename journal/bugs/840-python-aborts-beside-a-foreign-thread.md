# Bug 840: Python still aborts at its exit beside a thread that `threading` did not start

Status: open

## How it showed

An independent test of the fix of [bug 833](833-python-aborted-at-exit-in-a-finalizer.md) ran that bug's programs with threads from `_thread.start_new_thread`. On Python 3.11, 12 of 80 died of SIGABRT as they ended. With daemon threads of `threading` none of 100 did. In an earlier run one program had not ended after a minute, which did not repeat and was not traced.

## Cause

`stop_collecting`, in `_exit.py`, does nothing if `threading.active_count()` is one. That counts only the threads which `threading` knows, so it should miss those of native libraries too.

## What is left

No fix has been tried. The handler could count `sys._current_frames()`, or always do its work.

The same handler can also delay an exit. Four daemon threads left garbage much faster than its finalizers ran. That program ended in 0.2 s, but had not after 30 s if it imported `rightlink`, in two runs of two. The handler's own collections probably run those finalizers, with no limit, while more pile up. That has no case.

## Test

The case `840-python-aborts-beside-a-foreign-thread.py`.
