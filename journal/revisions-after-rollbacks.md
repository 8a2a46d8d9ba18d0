# Revisions after a rollback, and under wrong clocks

Two cases were left when [revisions stopped following the clocks](bugs/456-restoring-computers-clock.md#revisions-stop-following-the-clocks).

## A rollback gave a revision out again

Both copies of a write return to their images, and the group goes on. In the simulator the lost write had revision 3, and so had the next write after each of three rollbacks. A client that held the lost revision would have passed its condition against another's value.

We had planned to leap to the ceiling at a `vouch`. That misses most of the kind. If the third member returns without the write, no word is needed and the rollback looks like a power cut. And the ceiling goes by the cluster's clock, which is in the images, so two rollbacks to one image leap to about the same place.

| When to leap | Verdict |
|---|---|
| At a `vouch` | See above |
| When the group's incarnations have changed | It needs a record of the last leap, in format 9 too |
| **In every term, before the first write or handoff** | No rollback keeps its leader. It needs no state and no new command, and every test exercises it |

| Where to | Verdict |
|---|---|
| The time of day | Clocks are most often wrong just after a power cut, and the counter would pass the ceiling on which recoveries and holds rely |
| The ceiling | It leaves a later recovery no margin if its survivors' clock is behind |
| Half way to the ceiling | A lost history with two leaps is above a new one with one |
| **A thirty-second of the ceiling's rise, or the counter or a hold's aim if that is greater, and then between 2^25 and 2^26 more, at random** | See below |

If some machine has kept the cluster's clock, the leap passes a lost history that took under 7.8 million writes a second and had no election in its last seconds. If that clock went back too, it passes at least 33 million lost writes. A lost history that had leaps or a restore of its own may then be higher, and only the time of day could tell. The random part keeps the two apart all the same: a given lost revision is a key's new one with a chance of at most 2^-25.

It costs one command in each term and one test of a flag for each write.

## Wrong clocks outvoted a true one

A restore went by its groups' medians, a fork and a recovery in format 9 overruled one clock, and a recovery that lost the roster took the earlier of its computer's and the machines' median. `upgrade finalize` went by a median too, which nobody had listed. `fixed/456-one-true-clock.py` has eight variants, and each gave a key a lower revision than it had had.

No vote can be right, since a true clock among fast ones reads as a slow clock among true ones. So each of these commands now takes the latest of all the clocks that it can read, and waits until the earliest has passed that. If any one is true, the result lies between the command's true start and its true end. A group reports its earliest and its latest clock in place of the medians, which covers a restore through a proxy.

The price is that one wrong clock in 300 refuses the command, which names it. A recovery or a fork is urgent, so `--trust-clock` lets the operator attest to the commanding computer's. A restore has no such flag: its base is limited by the roster's members, so that no proxy can take it ahead.

## Every clock stands still

The detection existed, and `fault-model/430-every-clock-stands-still.py` now tests it. A late put lands while both clocks have stood still. Once the date is set right, each machine logs `clock_gap`, and a put with the same deadline is refused.
