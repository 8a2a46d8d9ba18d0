# Bug 547: a simulated scan returned an old value after an image was restored beside a replaced process

Status: fixed. The fault was the script's, and the system is unchanged.

**Found by** running a script with more seeds than CI does, while trying a fix of [bug 528](528-disks-in-turn-lose-the-trail.md).

**How it showed.** With seed 128 of `rule9-image-beside-a-replaced-process-that-was-cut-off`, the last scan returned the value from before a confirmed put.

**Cause.** The script cut all power as soon as the put was confirmed. With that seed, m1 and the replacement of m2 had synced it, and m3 had yet to. The script then restored m1 from an image and scrapped the replacement, so no disk had the write.
The group refused, as it should. But after three seconds the simulator's operator, who helps a cluster to settle, vouched that m1 had not been restored. That word was false, which is the first case that [no protocol can cover](../../docs/fault-model.md#what-no-protocol-can-cover), and part of [bug 5](05-restored-image.md).

The trace shows that the append of m3 never completed. With m3 down during the put, the first seed read the old value in the same way.

**Fix.** The script lets m3 sync the write before the power fails, and so does its sibling `-that-was-frozen`. Both make all their earlier demands, and pass with 300 seeds.

**Test.** `rule9-image-and-replaced-process-beside-a-member-without-the-write` is the run that seed 128 had met by chance, with no false word. All three machines must go on refusing, also to a new client, and `status` must ask for a word only if they were not restored.

**A second reading** replayed seed 128. The old value came only after the word for both m1 and m3. A word for m3 alone would be true, so the script now gives it and demands a refusal even then. `rule9-image-and-frozen-process-*` does the same with a clock that stands still. Both pass with 100 seeds.
