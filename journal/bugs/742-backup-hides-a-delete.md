# Bug 742: a backup of members that ran on hid their delete from the merge of their remains

Status: fixed.

**Found by** an independent test of suspected losses, on real processes of `d796e2ab`.

**How it showed.** The members deleted a key that a client had put since the recovery. If their backup was merged before their remains, the key was never listed.

**Cause.** The backup raised the cutoff past the delete, although it could not show it. The delete in the remains then counted as one that the keys already had.

**Fix.** A backup that ended after the recovery began no longer raises the revision up to which the keys are complete.

**Cost.** An older backup that is merged after such a one has more keys in doubt.

**Test.** The case `41-merge-of-a-majority-that-ran-on backup`.
