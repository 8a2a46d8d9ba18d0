# Bug 360: one slow clock gave restored records lower revisions

**Found by** an independent test of queries. It restored a backup while one clock of three was an hour slow and another machine was down. A later write got a lower revision than its key had had.

**Cause.** Only the time of day kept a new history's revisions above the lost ones, and of two clocks a leader took the earlier. A fork of two machines had the same mistake.

**Fix.** Before `restore` writes a part, it has the groups of those keys raise their counters past its own clock, and 2^30 past the backup's last cursor. So it is also right if the old cluster's clocks were once ahead.
The request is new, and needs format 9, which every new cluster has. A recovery or a fork goes by the later of two clocks, in format 8 too.

**Cost.** One request for each extent of each part. If the restoring computer's clock is ahead, the revisions stay ahead. We guessed that this did no harm, which was wrong (bug 456). So was letting proxies make the request (bug 455).
A restore into a cluster whose upgrade is not finalized goes by the groups' clocks alone, as before.

**What else we considered.** Taking the later of two clocks for every write needs no request. But one fast clock during any restart would then take a counter into the future, and a restore from an earlier backup would fall below it.
A floor in the roster would reach a leader only some time after the restore had begun.

**Test.** `a_restore_gives_greater_revisions_although_the_new_clusters_clock_is_behind_them` in `crates/cli/tests/processes/conditions.rs`, and `crates/sim/tests/sim/revisions.rs`. Both fail without the fix.
