# A node whose files were removed went on acknowledging

Status: fixed

## How it showed

An outside review removed the files of three running nodes. They acknowledged 100 more puts under "All is well", and a restart found none.

## Cause

Everything went through open descriptors, and nothing compared those with the names.

## Fix

The log's name and length are checked before each sync is reported. Every file's name is checked before each checkpoint is reported, and ten times a
second while the log is written. If one is gone, the node stops. To stop would close the last copy, so files that were only removed are first written back
from their descriptors. That needs room, and the folder must still be there. The scrub now also restores a missing `identity`.

## Test

`names::a_batch_is_not_confirmed_in_a_log_that_no_restart_would_find` and `names::removed_files_fail_the_next_checkpoint_and_are_written_back`.
Without the fix, the batch and the checkpoint were confirmed.

## Cost

Speed: one `stat` for each sync of the log, which was not measured. Availability: a node whose directory is moved or removed now stops.
