# The scrub overwrote another disk's identity

Status: fixed

## How it showed

An outside review mounted the real volumes over three running nodes. Each replaced the volume's `identity` with its own, and the real cluster never started again.

## Cause

The scrub repaired by name, and the name had come to mean another file. A waiting node saved its identity, and a drained one erased its data, in the same way.

## Fix

Each of them first checks that the directory's name still leads to the directory that was opened, and so does the upkeep of the ballast.
A member whose directory is covered also stops ([bug 21](bug-21-removed-files.md)). A cluster that has lost every `identity` file in some other way still cannot start.

## Test

`names::the_scrub_leaves_the_identity_of_another_disk_alone` and `startup::a_waiting_node_saves_no_identity_on_a_volume_that_is_mounted_over_its_directory`.
Without the fix, both found the other disk's file overwritten.

## Cost

None.
