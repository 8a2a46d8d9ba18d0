# Bug 453: a stash left out records in the index's former range

An independent test of the fix of [bug 413](bug-413-laggard-drops-the-last-copy.md) found it on real processes. It was never released. Once the parcel index is off, keys that begin with eight 0xff bytes are records again. A stash took them for entries if the index had ever been on, so `remains` saved it without them.

A stash now carries the build of the index that its leaves had. For the end of a log, that is the build after those entries. For a run that has left, it is that of its handoff.

An unfinished copy does not say of which build its leaves are. A recovery still takes no key of that range from such a survivor, but now only if it has missed a switch of the index.

The test is `stash-keeps-records-of-the-former-index`. The script `known-453-unfinished-copy-after-a-switch` shows what is left.
