# Bug 23: one short read at a start cut the log for good

Status: fixed

## How it showed

An outside review made one read of the log come short on each of three machines. None of 100 acknowledged records could be read again.

## Cause

A read that came short was taken for the end of the file, and the log was cut there. The stamp, the index, the mark and the watermark were read in the same way.

## Fix

A short read is a failed read, and is tried again. It counts as the end of the file only if the file's length agrees. Otherwise the start fails and changes nothing.

## Test

`recovery::a_short_read_is_not_taken_for_the_end_of_a_file` makes each read of a start come short. Without the fix the disk reported lost data.

## Cost

None.

## Second reading

An independent reader traced each read of a start, and found none that takes a short read for the end. That was by reading only.
