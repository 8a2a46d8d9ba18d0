# Bug 7: a copy from a cluster of one served and took writes

Status: partly fixed

## How it showed

An outside review started a copy of the first machine's disk from when that was the whole cluster. While the others were paused, or for good if the machine had been drained, it served old values and acknowledged writes.

## Cause

A sole voter needed nobody's word, and only waited a second for callers.

## Fix

That of [bug 4](bug-04-old-disk-and-late-mount.md). A group of one tolerates no disk that may have forgotten, so a sole voter is proven only by its mark, its watermark or an operator. A drained machine leaves its watermark
behind, which gives a later copy away.

A machine that takes itself for the whole cluster also asks its `--join` seeds every second, and stands aside if a seed or a caller shows a machine that it never admitted. It keeps whatever it has acknowledged.
An independent reader found the need for that: the seeds were asked only once, so the image of a drained machine served for good if they were down at its start.

No fix is possible for an image that includes the watermark, while it hears nobody. It has the same bits as a cluster of one after a power cut, so B17 conflicts with D24 ([the argument](../docs/correctness.md#what-no-proof-covers)).
Waiting for silent seeds would narrow it further, but a real cluster of one that names its future machines would then need an operator after every reboot.
`tests/known-issues/07-*` show it, while the others are paused and after a drain. A last reader checked the argument, and it holds: the image's disk names no other machine, and no message reaches it.

A further reader found that hearing a machine is not always enough (`known-07-image-of-a-cluster-of-two`). The second machine was admitted and went down before it was a voter, the image was taken, and a third joined.
The image's only witness is then the second machine, which has nothing to show. That is a power cut of a cluster of two that is still growing, so the same promises conflict.

## Test

The script `rule9-lone-copy-does-not-serve`. With the planted bug `UnmarkedDiskIsSound`, the copy answers with the old value. `rule9-lone-machine-reboots` shows that a real cluster of one still recovers.
`a_machine_that_is_alone_goes_on_asking_its_seeds_and_stands_aside_if_they_know_better` timed out while the seeds were asked once. A further reader found no hole in that by reading.

## Cost

A cluster of one that loses its watermark needs `vouch`. It opens a connection each second to each seed.
