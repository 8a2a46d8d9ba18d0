# Bug 453: a stash left out records in the index's former range

An independent test of the fix of [bug 413](413-laggard-drops-the-last-copy.md) found it on real processes. It was never released. Once the parcel index is off, keys that begin with eight 0xff bytes are records again. A stash took them for entries if the index had ever been on, so `remains` saved it without them.

A stash now carries the build of the index that its leaves had. For the end of a log, that is the build after those entries. For a run that has left, it is that of its handoff.

An unfinished copy does not say of which build its leaves are, so at first a recovery took no key of that range from a survivor that had missed a switch. It now judges each key of a fetched leaf. An entry has an entry's form, no value and no revision, and every write since format 8 has a revision. The survivor's own leaves go by its own build.

To send the build with each leaf would have needed format 9, and this rule works before `upgrade finalize` too. A record of format 7 has no revision either, so one that is an entry byte for byte counts as one here, as it does for the advice on stray entries.

The tests are `stash-keeps-records-of-the-former-index`, the two scripts `rule11-unfinished-copy-after-*`, which find the key absent without the fix, and `a_fetched_leaf_of_an_unknown_build_gives_its_records_and_none_of_its_entries`. The fix has no cost.

The script that was meant to show this bug failed for another reason: its copy had not reached that key's leaf.
