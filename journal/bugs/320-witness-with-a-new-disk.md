# Bug 320: a witness with a new disk was never sent its receipt again

**Found by** an independent test of consensus.

**How it showed.** A group's only witness got an empty disk after the last write. Half a minute later the members went back to images, and served the old value while `status` said that all was well.

**Cause.** The leader remembered for its whole term what each witness had once said. And a replica that started from a checkpoint or a snapshot had applied no write, so it had no receipt to send.

**Fix.** A witness that has restarted tells its groups' members so, twice a second, until their leader sends it a receipt. The message exists in format 8, and an older leader ignores it. The end of a checkpoint or a snapshot counts as a change.

We first had each leader ask its witnesses again every 20 seconds. That would have ended the silence of idle groups, which a test demands. Forgetting a witness's word when its restart is noticed is not enough, since the leader of an idle group may never hear from that machine.

**Cost.** A few messages for each group at a witness's start. A checkpoint may end with an election, so images that lack only that election are now refused as if they lacked a write.

**Tests.** `receipts-witnesses-with-new-disks` and `receipts-witnesses-of-a-group-that-has-restarted` fail with the planted bugs `WitnessRestartsInSilence` and `CheckpointHasNoReceipt`.
