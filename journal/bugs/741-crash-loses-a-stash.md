# Bug 741: a crash lost the stash of a recovery that had ended

Status: fixed.

**Found by** an independent test of failing disks, on real processes of `d796e2ab`.

**How it showed.** A recovery with `--doubtful keep` exited with 0 while the survivor's store was stalled. After a crash its stash was gone, with the only copy of a value.

**Cause.** `Replica::settle` made the stash in memory, and answered at once. After a restart the roster said that the log had been salvaged.

**Fix.** The survivor answers as busy until a checkpoint has the stash, and gives no leaf to a recovery, a fork or `remains` until then.

**Cost.** A recovery that makes a stash waits for one checkpoint, and stops with exit 4 if the survivor's store hangs.

**Test.** The script `stash-of-a-recovery-is-on-disk-first`.
