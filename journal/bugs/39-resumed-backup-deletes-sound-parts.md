# Bug 39: a resumed backup deleted sound parts on a passing read error

Status: fixed

## How it showed

An outside review resumed a backup with `--partial` while the backup's medium failed its reads and the cluster had no majority. The command deleted the only part, and finished with no records.

## Cause

Any failure to read a part was taken for damage, and the part was removed before anything had been copied in its place.

## Fix

A part that cannot be read, or that has a later format, stops the command and stays. One that reads as damaged, or overlaps another, is removed only after the backup has been finished whole.
Another backup's parts stay too, and so do files that end in `.partial` but have no name that a backup gives.

## Test

`backup_files::a_resumed_backup_removes_neither_a_part_that_it_failed_to_read_nor_a_strangers_file`. Without the fix the run that met the read error went on without the part and exited with 0.

## Cost

A part that stays unreadable must be removed by hand, as the error says. A partial backup may hold damaged files that its manifest does not list.

## Second reading

An independent reader read the change and found no fault, but ran no cases of its own.
