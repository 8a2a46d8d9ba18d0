# Bug 471: no command read a drained machine's copy once no member was left

Status: fixed.

**Found by** a reading of the fix of [bug 17](17-retired-majority-takes-writes.md#third-reading), and reproduced on real processes.

**How it showed.** A dead machine was drained, returned while its groups were down, and rightly kept its replicas. The last member was then lost. `status` blamed the network and gave no command.

**Cause.** `remains` took only replicas of groups that the roster had given up, and `status` asked only the keepers that the roster listed. Both take a member. A fork takes no drained machine.

**Fix.** If the roster's group is down and no member that answers has anything of some group, `status` asks every drained machine that has not said farewell, and prints a `remains` command for its replicas. Such a machine lets any replica be saved. The backups are then restored into a new cluster.

Our first version saved everything and exited with 4. The machine had dropped its last replica by itself, since that was empty, and had exited before it was told to. That now counts as success.

**Cost.** One more request for each such machine, and only in such an outage.

**Test.** `tests/known-issues/fixed/471-drained-machine-has-the-last-copy.py`, which failed without the fix.

## What an independent test of the fix found

- We had first asked only if no member answered at all. With new computers at the members' addresses, `status` advised a fork of empty disks and never named the last copy.
- Reading halts a replica, so after a save that did not finish, members that returned could not dismiss it, and nothing reported it. It is now kept, and `status` asks for `remains` until it is saved or discarded. It does so in the words that it has for a replica of another history.

The case's variants `empty` and `unfinished` failed without those changes.
