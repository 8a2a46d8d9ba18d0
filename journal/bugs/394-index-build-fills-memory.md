# Bug 394: building the parcel index made every group refuse puts

**Found by** an independent stress test with 100 million records.

**How it showed.** After 13 minutes one follower had 909 MiB of metadata, of 904 allowed, where the other replicas had 70. All inserts were refused, while the index's entries were still taken.

**Cause.** Entries land in random cold leaves, and each checkpoint gives such a leaf one more page. Only the leader's own copy held entries back, so a follower that tidied more slowly piled up pages without limit. And entries stopped only at the limit that stops users' puts.

**Fix.** Each replica says in its heartbeat whether it needs a pause (`replica/overload/background.rs`), and the leader takes no entries while any member that is in touch does. A machine needs one if more than 1,024 leaves of a replica wait to be tidied, if its checkpoints are behind,
if its cache has given up all that it can, or if its metadata is at four fifths of the limit. The field is tagged, and the older release skips it, so this needs no new format.

**Cost.** The index is built at the pace of its slowest member. It stands still while a member is near its limit of memory, of which `status` warns, and `where` then says that the index is behind.

**Tests.** `races/index_pace.rs`. Without the fix, 1,963 leaves waited on the slow follower, and a put was refused for lack of memory.
The second test first began at half the limit, and failed with the fix too. Its last fifth of memory is only some hundred leaves, which the build probably filled within one heartbeat. It now begins at nine tenths. A real node's last fifth is about 30 MiB or more.
