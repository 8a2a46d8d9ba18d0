# Bug 475: `delete --unreadable` ignored a laggard's unfinished copy

Status: fixed.

**Found by** a search for the mistake of [bug 411](411-unfinished-copy-is-not-salvaged.md) elsewhere, and reproduced in the simulator.

**How it showed.** A member that was catching up had fetched a leaf, whose pages were then damaged on both other members. `--doubtful keep` served the values from before its absence, although it had the latest.

**Cause.** `read_older_copy` read the replica's own leaves and its log, and not what it had fetched.

**Fix.** A fetched leaf takes the place of older ones, as in a recovery. Its records are still doubtful, since the leaf may have been written to since.

**Cost.** Each such read looks through the list of fetched leaves.

**Test.** `a_leaf_is_reverted_to_what_a_laggards_unfinished_copy_has`, which failed without the fix.
