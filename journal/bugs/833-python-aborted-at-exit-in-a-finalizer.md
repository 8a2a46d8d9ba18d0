# Bug 833: Python still aborted at its exit, if a daemon thread was running a finalizer

Status: fixed

## How it showed

An independent test of the fix of bug 781 found it. Daemon threads called the client while they left garbage whose finalizers gave up the interpreter's lock. With frequent collections, 13 of 100 such programs died of SIGABRT on Python 3.11, in scans, counts, conditional puts and calls with a wrong type.

## Cause

That fix held collections off while results were made. But reading an argument, making an iterator and raising a `TypeError` make objects too, and any of those can begin a collection beneath Rust's frames.

## Fix

Such places are too many to guard one by one, and they do harm only while the interpreter ends. So a handler of `atexit` stops collections from beginning by themselves, and waits for one that is under way.

## Cost

A program with other threads makes no automatic collections during its last handlers of `atexit`. A finalizer that is still running after two seconds is not waited for, and could abort the process if it woke during the exit.

## Test

`test_a_program_ends_while_a_daemon_thread_collects_beneath_a_native_call`, in `clients/python/tests/test_callers_code.py`.
