# A replica with another history kept its wrong leaves, and led

Status: fixed

## How it showed

An outside review let a copy from a cluster of one take writes, and then rejoin. Ten acknowledged records vanished, under "All is well".

## Cause

A snapshot sent only the nodes that had changed since the replica's index. Acknowledgments, votes, the proof of a disk, page repair and
followers' reads also went by index, or by index and term. But a disk that has gone back can have other entries at the same index and term.

## Fix

A leader signs the first entry of its term with its process's random number, and each replica keeps a running hash of those entries. All of the
paths above now compare that hash. A replica that differs from its leader and is known to have lost data is emptied and rebuilt. Any other may be
the last true copy, so it is kept, takes no part, and is named by `status`.

## Test

`races::forks` runs two histories from one backup. Without the fix, `an_old_disk_with_another_history_is_rebuilt_whole`,
`a_sound_disk_with_another_history_is_kept_and_takes_no_part` and `a_page_is_not_mended_from_a_replica_with_another_history` each read the
other history's value.

## Cost

Format and protocol: about 12 bytes more in each Raft message and each line of a pulse, and up to 7 KiB in a group's row and in a snapshot.
Availability: a replica that has missed more than 512 terms gets a whole snapshot, and supplies no page until then. A kept replica needs an operator.
While it runs, a mate that reboots cannot prove its disk, since it lacks what that witness has applied.
