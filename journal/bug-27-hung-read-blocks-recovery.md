# Bug 27: one hung read blocked every recovery

Status: fixed

## How it showed

An outside review made one block of the only survivor hang. Every run stopped at that leaf, and all the keys to its right stayed refused.

## Cause

A page of leaves waited for its first leaf for ever.

## Fix

A survivor names a leaf as unreadable once its read has taken two seconds. The run then treats it as in [bug 16](bug-16-salvage-gives-up.md): it goes on past the leaf, and gives it
up only with `--unreadable`.

## Test

`a_read_that_hangs_holds_up_only_its_own_leaf`, in `sim/tests/salvage.rs`, for which the simulated disk can now hang single pages. Without the fix the run failed in asking the survivor.

## Cost

Each outstanding read carries its starting time. Reads that hang still keep their threads, so a disk on which many do may read nothing more until its process is restarted.
