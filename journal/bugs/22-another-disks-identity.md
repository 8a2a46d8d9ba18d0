# Bug 22: the scrub overwrote another disk's identity

Status: fixed

## How it showed

An outside review mounted the real volumes over three running nodes. Each replaced the volume's `identity` with its own, and the real cluster never started again.

## Cause

The scrub repaired by name, and the name had come to mean another file. A waiting node saved its identity, and a drained one erased its data, in the same way.

## Fix

Each of them first checks that the directory's name still leads to the directory that was opened, and so does the upkeep of the ballast.
A member whose directory is covered also stops ([bug 21](21-removed-files.md)).

## Test

`names::the_scrub_leaves_the_identity_of_another_disk_alone` and `startup::a_waiting_node_saves_no_identity_on_a_volume_that_is_mounted_over_its_directory`.
Without the fix, both found the other disk's file overwritten.

## Cost

None.

## Second reading

An independent reader removed `identity` from three stopped nodes, and the cluster never started again, although its data was whole. The data folder now holds a second copy, `identity.mirror`,
from which a start restores the first. `startup::a_lost_identity_is_restored_from_its_mirror` failed without it. Only a node that has lost both must ask the cluster.

`a_lost_identity_is_asked_for_again` and `data_without_its_identity_goes_to_no_other_cluster_or_machine` now remove the mirror too, and demand what they did before.

A further reader found those two tests as strict as before, and by reading found no way for the mirror to undo an erasure. The mirror stands in for an `identity` that is missing or damaged, but not for one whose read fails.

The last reader confirmed that on a real process, with a directory in the place of `identity`. The start failed although the mirror was sound. Once that name was removed, the node started and served its record.
That has been fixed since, as part of [bug 81](81-unreadable-index-is-not-reported.md).
