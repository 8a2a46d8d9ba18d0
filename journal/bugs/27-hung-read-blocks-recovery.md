# Bug 27: one hung read blocked every recovery

Status: partly fixed. Over a thousand hung reads still hold up all others, but a recovery no longer gives up the leaves that wait behind them.

## How it showed

An outside review made one block of the only survivor hang. Every run stopped at that leaf, and all the keys to its right stayed refused.

## Cause

A page of leaves waited for its first leaf for ever.

## Fix

A survivor names a leaf as unreadable once its read has taken two seconds, and [its disk has served a later one](#a-disk-that-serves-no-read). The run then treats it as in [bug 16](16-salvage-gives-up.md): it goes on past the leaf, and gives it
up only with `--unreadable`.

## Test

`a_read_that_hangs_holds_up_only_its_own_leaf`, in `sim/tests/sim/salvage.rs`, for which the simulated disk can now hang single pages. Without the fix the run failed in asking the survivor.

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

## A disk that serves no read

Once 1,040 reads hung, or the device stalled as a whole, a recovery took every leaf that was not in memory for unreadable. `--unreadable` then gave up writes that the disk could have returned (D54).

A survivor now names a leaf only if its read has failed, or if a canary has been read whose read began two seconds after the leaf's (`Pages::may_be_sound`). A canary is a page that is written only to be read back from the device.
Otherwise the survivor answers that its disk has not been seen to serve a read, and after twenty seconds the run ends with the advice to restart that node and run the command again. The three seconds for which a run asks again for a leaf now
count from the first answer that names it, so they are not used up while a stall lasts.

The same pages may hang after each restart, so a run that fails keeps its progress (`recovery/rebuild.rs`). It adopts the leaves that it has read, makes empty leaves for those that it has given up, and tells the roster which it has named.
A later run with the flag gives those up, and no run after that reads them. Our first version left out the empty leaves, and each run then gave up the same leaves and stalled at the same place.
A survivor also reads ahead less as its unfinished reads near the limit, since a run needs an answer for every lost group before it can name any leaf.

The simulated disk can now stall all reads once some number of them hang. Both tests are in `sim/tests/sim/salvage.rs`.

- `no_leaf_is_given_up_while_the_survivor_serves_no_read` saw sound leaves named without the fix.
- `repeated_runs_give_up_only_what_hangs_although_that_stalls_the_disk_after_each_restart` stalls the disk at 50 hung reads. It takes seven runs, which give up just the 317 of 1,200 records that are on hung pages. Without the fix, runs gave up sound records too.

On real processes, with every read of the survivor's pages hanging, the run named no leaf and gave that advice. After a restart without the fault, the next run salvaged all 10,000 records.
Meanwhile `status` still says to leave that node running, which is meant to keep it from being replaced. A restart on the same disk does no harm.

No format, message or log entry has changed. The costs are in availability. A recovery from such a disk needs restarts, and about two runs for each thousand hung pages. Each batch of hung leaves takes about two seconds longer to name.
A survivor whose store cannot write, as on a full disk, has no canary. So a leaf that hangs there stops the recovery until the disk has room, or the survivor is given up by name.

An independent reader found no lost data: in three more simulated cases of repeated stalls, only leaves that had been named were given up, and `remains` later saved every record. Without the fix, both tests failed, and the second gave up 907 records instead of 317.
Two recoveries that used to finish now wait for the operator: one with a hung read on a survivor whose store cannot write, until it can, and one with an older survivor that serves no read beside a sound and newer one, until the older is stopped and named in `--without`.

## What is left

There are at most 1,024 threads besides the sixteen. So once 1,040 reads hang, no other is begun. `known_27_a_sound_page_is_verified_while_all_threads_hang`, in `disk/src/store/readers.rs`, shows that with a lower limit, and its twin with one read fewer passes. They did the same with the real limit.
`tests/known-issues/27-a-thousand-hung-reads.py` shows it on a real process in 50 s, and its control with 100 hung reads passes.
A group with other members loses nothing by it, and a recovery stops until the node is restarted.

We tried having no limit. The test then passed, and so did one with 8,000 hung reads, which took 8,006 threads and 55 MB more than 1,040 did. But a machine may ask for any number of pages, so a device that stalls as a whole would
take threads until the system had no more. That trades the bound on memory (D95) for the same fault at a higher number, so the limit stays. A blocking read cannot be called off.

The repeated runs were tested only in the simulator, with one lost group and a limit far below the real one. By reading, the live groups of the same machine can use up the threads first, until their hung pages have been replaced from peers.

`rightlink remains` gives nothing up, so it still names every leaf whose read has taken two seconds, and saves the rest. It begins at the first key each time. If over a thousand pages hang after each restart, then by reading it cannot reach the sound pages behind them.
The replica stays on its disk. In `leaves_that_were_given_up_while_no_read_ended_can_be_saved_after_a_restart`, in `sim/tests/sim/salvage.rs`, `remains` saves every record once the reads no longer hang.

## Reading without a thread

Once every thread hangs, the watcher now serves the queue without ever waiting: it asks the system to fetch the bytes, and tries 50 ms later with `RWF_NOWAIT`. A hung page then costs a place in the queue and no thread, so the bound on memory holds. `a_sound_page_is_read_while_all_threads_hang` shows it. The script above still fails, since its files are in tmpfs, which refuses `RWF_NOWAIT`.
Reads that must bypass the cache cannot be made so: the scrub, copies, and the canary by which a recovery tells a hung page from a stalled device. We did not let the canary drop its page from the cache and poll, since a drop that fails would pass a stalled device for sound, and the recovery would give up sound leaves. That takes `io_uring`, which containers often forbid.
