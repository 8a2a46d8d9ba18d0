# Bug 411: a recovery destroyed a survivor's unfinished copy

Status: fixed.

An independent test of the core found it on real processes. A member was catching up by a copy when the other two lost their disks. The recovery left out what it had fetched, and that was removed: `Intake::halt` abandoned the copy.

A halted replica now keeps its copy. When it is read, the fetched leaves take the place of the older ones (`Intake::salvage`).
A recovery still ranks survivors by their logs, so another survivor's older leaf can win. The replica is therefore kept for `remains` unless a log that was read had every state that the copy rests on. That asks for `remains` needlessly if it was the only survivor.

That left two cases in which a copy was given up as soon as its source fell silent.

- **A full disk** needs the room. It now gives the copy up only while it hears a leader.
- **Format 7** has no rows for a copy. To keep it in memory would not do, since a fork restarts every survivor. So the fetched leaves become a [stash](413-laggard-drops-the-last-copy.md), which goes once its keys are seen to be served.
  Before a recovery reads a replica, the machine lays the later leaves of such stashes over it. The stash is then reported for `remains` too.

The tests are the three scripts `rule11-unfinished-copy-*`.
