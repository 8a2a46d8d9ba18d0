# Bug 781: Python aborted at its exit beside a daemon thread

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. A program whose daemon thread read a feed, or gave `get_many` a generator, died of SIGABRT as it ended.

## Cause

Python code ran beneath Rust frames: the caller's generator, and the constructors of named tuples. It can give up the interpreter's lock, and an interpreter that is ending then unwinds the thread into PyO3's `catch_unwind`.

## Fix

The package passes only lists, strings and numbers, and results are made by `tuple.__new__`. Two more ways in were closed: the package is looked up once and not imported for each page, and no garbage is collected while results are made, since before Python 3.12 that runs finalizers on the spot.

## Cost

One copy of each list of keys.

## Test

`test_no_python_code_runs_beneath_a_native_call`, in `clients/python/tests/test_callers_code.py`, watches for the cause with a profiler, so it does not depend on chance.
