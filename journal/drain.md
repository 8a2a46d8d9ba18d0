# Drain, and retiring a group

**The problem.** Moving a machine's seats is repair by another name. But each machine brings two groups, so 30 machines drained to
5 would keep 60 groups. Surplus groups must go, and a handoff cannot be called back: a giver may have let go towards a group, and
stalled.

## Removing a group safely

When that giver wakes and finds the group gone, did its run arrive and move on, or not? We weighed three answers, and built the last.

- Ask every group before removing one. That costs a message to each, and any dead group blocks it.
- Keep the group's final counters in the roster. They would stay for ever.
- The retiring group asks only those that it ever took from to confirm that they have logged its receipts. It then logs a seal, if
  it is still empty and has taken no more. So a handoff that is open towards a removed group was never taken, and the giver takes
  it back. The simulator reaches that about once in 700 seeds.

The others then drop their counters for it. A late parcel from it would now look like a first one, so a leader judges a stranger's
parcel only with a roster as new as the one that removed the last group.

Forwarding facts that name a removed group stay until they age out. Dropping one would uncover an older one, and a search that knew
better would be told to wait. A search passes over such a fact and asks the level above. The first group never retires, because a
machine that knows no facts begins there.

## The drained process

It learns from the roster that it is gone, erases its directory and exits with 0. One that was dead does so when it next runs: its
gossip carries its address, since no roster has that any more. Started again, it joins under a new number.

## A machine with nobody left to ask

Asking is not enough. In seeds 83138 and 92302 a machine woke with a roster so old that all in it had left, and ran on for ever. We first
called that impossible to mend, and excused it in the simulator. But only the machine has no address to try: the cluster has its address.

| Option, none of them measured | Verdict |
|---|---|
| It also asks its `--join` addresses | Those are usually the first machines, which have left too, and a founder has none |
| No removal until the machine has heard | A dead machine could never be drained |
| Those that leave stay behind to point the way | They are drained so that they can be switched off |
| **The roster keeps the address, and its leader calls there every five seconds** | Chosen |

A machine that learns of its removal says farewell to its neighbours, who have the address struck out. So does a new machine at that address.
A node with an empty directory used to join whoever called it as a peer, and such a call would have drawn it back in. It now joins a caller
only if that one's roster lists it.

Two cases remain, if besides every machine that it knew has left: a backup of a machine that has already said farewell, and a machine that
256 others, also silent, have pushed off the list. After 30 s of hearing nobody, its log says to look for it in `rightlink status`, and if it is
not there, to stop it and delete its directory.

## 3 machines to 30 and back to 5

One run, on one shared 32-core box with a load average of 75 to 90. Two million records, 10,000 operations a second throughout, and
the five that stayed were none of the first three.

| | |
|---|---|
| 27 joins, until every machine had six seats | 6.0 s, in 31 triples |
| Draining 25 at once | 12.3 s |
| Groups at the end | 10 |
| Requests, failed, wrong | 750,000, 0, 0 |
| Longest stall | 2.7 s |
| Records by `check`, and by a full scan | 2,222,479 both |
| Data on the five | 167 to 183 MiB |
| Files left by the 25 | 0 |

The stall came in the first 20 s, while 30 processes started and copied on that overloaded box. We have not separated the store's
part in it from the box's.
