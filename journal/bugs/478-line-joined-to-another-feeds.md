# Bug 478: a feed joined a line to one that another feed had left unfinished

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** Two feeds appended to one file, and the disk filled in the middle of a line of one. The other's next line was joined to that, and its cursor went on, so the reader never got the record.

**Cause.** The fix of [bug 460](460-feeds-that-share-a-file.md) let only a run that was alone remove an unfinished line, and only at its start. That undid the fix of bug 424 for shared files.

**Fix.** Each write to a file takes a lock, looks at the last byte, and first removes an unfinished line of a feed, or ends any other. The shared lock is gone. A first run refuses a file whose last line looks like a feed's and has no end, since it may be the user's.
That also holds for runs that inherit one descriptor, as in `while ...; done > FILE`, which the same test found that the fix of bug 424 had left out.
The lock is a record lock, because `flock FILE rightlink changes >> FILE` would have waited for itself.

**The first form of that fix lost lines.** An independent test of it had another program append whole lines to the same file, and up to 3,316 of 60,000 were cut out, since a write that is under way looks unfinished. A run now waits for such a write by a call that needs the file's own lock, and believes only a length that has stayed the same. We tested that on ext4 and tmpfs. The same test found that a rotation of the file could end the feed, which it no longer does.

**Cost.** Four more system calls for each 16 KiB. A feed that is stopped in the middle of a write holds up the others on its file.

**Tests.** Those of `changes_output.rs`.

## Rotations

An independent test rotated the file while `tee -a` appended to it. In 7 of 2,179 rotations the feed took the emptied file's tail for an unfinished line, and its truncation grew the file with NULs.

A tail that is shorter than the file was now counts as none. The rotation can still come between that read and the truncation, and Linux has no call that only shortens a file. So the feed then looks at the byte before the cut, and empties the file again if that is a NUL. What another program appends in those microseconds is lost, like whatever it writes between a rotation's copy and its truncation.

The tests are in `changes/whole_lines.rs`.
