# Bug 21: a node whose files were removed went on acknowledging

Status: fixed

## How it showed

An outside review removed the files of three running nodes. They acknowledged 100 more puts under "All is well", and a restart found none.

## Cause

Everything went through open descriptors, and nothing compared those with the names.

## Fix

The log's name and length are checked before each sync is reported. Every file's name is checked before each checkpoint is reported, and ten times a
second while the log is written. If one is gone, the node stops. To stop would close the last copy, so files that were only removed are first written back
from their descriptors. The scrub now also restores a missing `identity`.

## Test

`names::a_batch_is_not_confirmed_in_a_log_that_no_restart_would_find` and `names::removed_files_fail_the_next_checkpoint_and_are_written_back`.
Without the fix, the batch and the checkpoint were confirmed.

## Cost

Speed: one `stat` for each sync of the log, which was not measured. Availability: a node whose directory is moved or removed now stops.

## Second reading

The fix made some slips worse, since a node that stops lets go of the last copy. An independent reader removed all the files of three running nodes, and in another run their directories.
Neither cluster served again: the identity was not written back, and nothing was without its folder. A file that was removed during the writing was missed too.

A node now also writes back its directory and its identity, and looks again after half a second until all the names stay. If there is no room for a second copy, it frees the removed file as it goes.
`names::all_that_a_restart_needs_is_written_back_whatever_was_removed` failed without that, and `opened::tests` covers the full disk. The cost is that a directory which is wiped under a running node comes back.

A node that is killed or loses power before it has noticed, which takes an idle one up to 20 seconds, has a wiped disk. Reading found no way for the check to stop a healthy node.

A further reader removed the directories of three running nodes and put another cluster's volumes in their place. Each node wrote its folder onto that volume, beside the real one, and a start could then no longer use `identity.mirror`.
Nothing is now written back where the folder is gone and another identity is found. `names::removed_files_are_not_written_back_onto_the_disk_of_another_machine` failed without that. The removed files are then lost, as under any other mount.

The last reader read that change and ran nothing against it. It has one more cost: if the folder is removed while the node's own `identity` is damaged or cannot be read, that too keeps the files from being written back.

## When nothing is written back

The two cases in which files stay removed are lost disks, and break no promise. The node has acknowledged nothing since its log went, and no program can save files that lose their last descriptor as it is killed.
[storage.md](../../docs/design/storage.md#what-a-fault-costs) lists both. We ran them on three real nodes with 1,000 records:

- One node's directory was removed, and the node killed at once. In another run its `identity` was garbled, and its folder removed. Each time it was refilled at its next start, and with a second node killed a scan returned every record (B2, D30).
- All three directories were removed, and the nodes killed at once. When they were started again, they waited, and a scan was refused (D46). Only a backup helps then.
