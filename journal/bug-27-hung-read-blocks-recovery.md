# Bug 27: one hung read blocked every recovery

Status: partly fixed. Over a thousand hung reads still hold up all others.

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

Each outstanding read carries its starting time. Reads that hang keep their threads, and [only so many are replaced](#what-is-left).

## Second reading

An independent reader made one mebibyte of the survivor's pages hang, on real processes, and **broke the fix**. Those reads took all sixteen threads, so every later leaf seemed unreadable too. The command that
`status` gave then gave up 35,926 of 40,000 records. A restart would have met the same pages first.

A thread whose read has taken half a second no longer counts against the sixteen (`disk/src/store/readers.rs`). `reads_that_hang_hold_up_no_others_although_they_outnumber_the_threads`, in the
disk's tests, got no read at all without that. It costs one reading of the clock for each read of the device, and more threads on a disk that is that slow.

Another reader found no fault in that by reading, but for one more cost: the added threads stay until the process ends. `status` also told the operator to stop a machine with a slow disk even if it had the only copy of a lost group.
It now says to leave that one running until its records are salvaged or saved. `a_slow_machine_is_not_to_be_stopped_while_it_keeps_what_is_left_of_a_lost_group`, in the census's tests, found the old advice without that.

The last reader read the change to that advice, ran nothing against it, and found no fault.

## What is left

There are at most 1,024 threads besides the sixteen. So once 1,040 reads hang, no other is begun. `known_27_a_sound_page_is_read_while_all_threads_hang`, in `disk/src/store/readers.rs`, shows that with a lower limit, and its twin with one read fewer passes. They did the same with the real limit.
A group with other members loses nothing by it. But by reading, a recovery from that disk takes every leaf that is not in memory for unreadable, and `--unreadable` then gives up writes that the disk could have returned (D54).
Those writes are not destroyed. The operator is shown the leaves first, and the replica stays on its disk. In `leaves_that_were_given_up_while_no_read_ended_can_be_saved_after_a_restart`, in `sim/tests/salvage.rs`, `remains` saves every record once the reads no longer hang.

We tried having no limit. The test then passed, and so did one with 8,000 hung reads, which took 8,006 threads and 55 MB more than 1,040 did. But a machine may ask for any number of pages, so a device that stalls as a whole would
take threads until the system had no more. That trades the bound on memory (D95) for the same fault at a higher number, so the limit stays. A blocking read cannot be called off.

We have not tried having the disk say which reads it has not begun, so that a recovery would wait for those and never give them up. The sound leaves would still be unread until a restart. If the same pages hung again after it, no recovery could finish
without giving up the whole survivor.

An independent reader saw that test save no record when no replica counts as unsalvaged. But it releases every page, and the simulated disk has no limit on threads. If the same pages hang after each restart, then by reading `remains` cannot reach the sound leaves
behind them either, and `restore --merge` never replaces a value that came from an older replica. So the README lists this bug among those that can lose data.
