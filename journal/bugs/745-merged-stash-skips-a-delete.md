# Bug 745: a merged stash made the put of an atomic write and not its delete

Status: fixed.

**Found by** an independent test of suspected losses, on real processes of `d796e2ab`.

**How it showed.** After `--doubtful drop`, a merge of the stash with `--doubtful replace` left a parcel in two places, and exited with 0.

**Cause.** A stash had no notes of deletes, so nothing showed that the key had been deleted. The merge then passed over the operator's word in silence.

**Fix.** The stash of a log's end keeps the deletes of those entries, and the leaves that they emptied. A key that `replace` leaves although it may have been deleted is listed, with exit 1.

**Cost.** A merge with `--doubtful replace` can now exit with 1.

**Test.** The script `stash-knows-the-deletes-of-its-entries`.
