# Bug 7: a copy from a cluster of one served and took writes

Status: partly fixed

## How it showed

An outside review started a copy of the first machine's disk from when that was the whole cluster. While the others were paused, or for good if the machine had been drained, it served old values and acknowledged writes.

## Cause

A sole voter needed nobody's word, and only waited a second for callers.

## Fix

That of [bug 4](bug-04-old-disk-and-late-mount.md). A group of one tolerates no disk that may have forgotten, so a sole voter is proven only by its mark, its watermark or an operator. A drained machine leaves its watermark
behind, which gives a later copy away.

An image that includes the watermark still serves until it hears another machine, or gets a newer roster from one that `--join` names. While it hears none, it has the same bits as a cluster of one after a reboot, which must serve (D24).
`tests/known-issues/07-image-of-a-lone-machine-serves.py` shows it.

## Test

The script `rule9-lone-copy-does-not-serve`. With the planted bug `UnmarkedDiskIsSound`, the copy answers with the old value. `rule9-lone-machine-reboots` shows that a real cluster of one still recovers.

## Cost

A cluster of one that loses its watermark needs `vouch`.

## Second reading

An independent reader restored such an image of a machine that had been drained, while its `--join` seeds were down or paused. It asked them only once, and nobody calls a drained machine. So it served old values
and took writes for good, under "All is well", after the others were back. This was seen on real processes.

A machine that takes itself for the whole cluster now asks its seeds every second. If a seed's roster lists a machine that it never admitted, it stands aside, and so keeps whatever it has acknowledged. Before, such a roster made it erase its disk.
The test is `a_machine_that_is_alone_goes_on_asking_its_seeds_and_stands_aside_if_they_know_better`, which timed out while the seeds were asked once. It costs a cluster of one a connection each second to each seed.

The argument for the rest holds: while it hears nobody, the image cannot be told from a cluster of one, so B17 conflicts with D24. An image of a drained machine that is started without `--join` hears nobody for good.

A further reader found no hole in this by reading, and found that splitting the test helper for it changed no test.
