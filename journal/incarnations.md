# One process for a machine

## The problem

A machine is known by its address, and whichever process had echoed a challenge last was taken for it. An outside review showed three results at `77fe66f`:

- A machine hung and was replaced at the same address. When it woke, both processes counted. One acknowledged a write, the other voted, and the write was lost.
- An empty node with a copied `--advertise` was given a live machine's number, with the same end.
- Two machines started once before their volumes were mounted. The empty starts overwrote the marks, so the real disks then declared that they had lost data.

## What we considered

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A random id on each disk, recorded in the roster | A copy of a disk has the same id. A restart or a replacement would also wait for the roster's group, which may be what was lost |
| A new machine number for each empty disk | The same wait for the roster, and nothing for copies |
| One incarnation for a whole machine | A machine on an empty directory may recover in some groups and not in others. Its real disk must still be able to return to the others |
| Listing the fenced processes in each group's log | After a power cut there is no leader to append the list until the replicas count |
| Sending each message with only its sender's incarnation | A member that joined after a replacement would never hear of it. The model refutes this as `NoHearsay` |
| **Replicas agree on a map of incarnations, and drop messages while they do not** | |

The last resembles the crash vectors of Michael, Ports, Sharma and Szekeres ("Recovering Shared Objects Without Stable Storage", 2017), which we know from memory.
It needs no disk id, because a reboot cannot be told from a copy on another computer, and Rule 9 already makes both ask every other voter. The claim became one more round of that exchange.
Messages carry a 64-bit digest of the map, which is one byte on the wire until some member has claimed an incarnation, and at most ten afterwards.

Which process a peer listens to is a separate and weaker mechanism (`cluster/peers.rs`), there so that a twin disturbs nothing. The model leaves it out on purpose.

## The model

`crates/model/src/incarnation.rs` has three machines, two of which may have twins. No violation was found in any of these:

| Faults | Restarts | States | In the tests |
|---|---|---|---|
| An empty twin | 2 | 1,101,505 | with one restart |
| A copy | 2 | 2,067,457 | with one restart |
| An empty twin, and then a copy of another machine | 1 | 485,792 | yes |
| Two empty twins at any time | 1 | 6,714,643 | with none |
| Two empty starts, the real disks away | 2 | 209 | yes |

Those counts are from before the exception for hung disks, below. The smaller checks in the tests include it. Eight flawed variants are refuted. The longest run,
27 steps, needs a replaced disk that does not count itself as having lost data.

## What we got wrong

- **We required every witness to sync the claim.** A script in which one disk hangs at a power cut then failed: the two sound disks could not be proven. A witness that would itself need
  everyone's word after a crash cannot act on a forgotten claim, so it now reports at once. A witness that takes part, and whose disk hangs, still delays a rebooted or replaced peer.
- **We challenged every envelope from an unfamiliar process, challenges included.** Two machines that did not yet know each other then challenged each other without end. The simulator's guard against spinning caught it.
- **We first meant to key the mark by disk.** Then a real disk would not notice that an empty directory had acknowledged writes in its place. The mark stays one for each machine, and says group by group which disk last took part.
- **We expected the mark's file to have one writer.** A hung process and its replacement can share a computer, so the file is now locked, and the second process takes another.

An independent reading then found three more mistakes, which are in [bugs](bugs/unnumbered.md). The model missed the two that lose writes because it has no watermarks, and no disk that
returns after a stand-in has run on its computer. It still has neither, so only scripts test those fixes.

- **We let every claim outrank all before it.** A claim that rests on a watermark skips the reports that would show what a replacement acknowledged. There are now two kinds of claim.
- **We took a stand-in's report to promise nothing.** It promises that the machine has recorded a claim.
- **We thought only of empty directories.** What lies under a mount point may be an old disk. The first fix for a copy from the latest start made it claim an incarnation, which
  needs every voter's disk, and `rule9-witness-falls-silent` failed. It still inherits one, and leaves the mark alone until it begins to catch up.

## What it costs

A replica that needs the others' word waits for two more syncs and one more round trip. In one simulated trace, with 1 ms syncs, it had the word 4 ms after its claim.
After a reboot, a start that takes part in nothing no longer makes the next disk suspect. That is the price of surviving a volume that mounts late: with no watermark,
an old copy put there instead is as hard to detect as after any reboot.
