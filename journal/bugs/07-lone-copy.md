# Bug 7: a copy from a cluster of one served and took writes

Status: fixed, since [a cluster of one no longer grows](../naming-the-cluster.md). Clusters that grew in format 7 still have images, so the wait for seeds [came back](#the-wait-came-back). The rest is from before that.

## How it showed

An outside review started a copy of the first machine's disk from when that was the whole cluster. While the others were paused, or for good if the machine had been drained, it served old values and acknowledged writes.

## Cause

A sole voter needed nobody's word, and only waited a second for callers.

## Fix

That of [bug 4](04-old-disk-and-late-mount.md). A group of one tolerates no disk that may have forgotten, so a sole voter is proven only by its mark, its watermark or an operator. A drained machine leaves its watermark
behind, which gives a later copy away.

A machine that takes itself for the whole cluster also asks its `--join` seeds every second, and stands aside if a seed or a caller shows a machine that it never admitted. It keeps whatever it has acknowledged.
An independent reader found the need for that: the seeds were asked only once, so the image of a drained machine served for good if they were down at its start.

A sole voter for which only a watermark speaks now also waits until every seed has answered (`RosterCheck::may_have_missed_growth`). A seed that is in another cluster has answered, and so has one that is in none, unless something shows that it was in this one:
a spare could otherwise never be admitted. A group that is just being added has no keys, and does not wait.

No fix is possible for an image that includes the watermark, while it hears nobody and has no seed that joined later. It has the same bits as a cluster of one after a power cut, so B17 conflicts with D24 ([the argument](../../docs/fault-model.md#what-no-protocol-can-cover)).
That is usual if the image includes the machine's configuration, since a cluster of one is founded without other seeds.
`tests/known-issues/07-*` shows it after a drain. A last reader checked the argument, and it holds: the image's disk names no other machine, and no message reaches it.

A further reader found that hearing a machine is not always enough (`known-07-image-of-a-cluster-of-two`). The second machine was admitted and went down before it was a voter, the image was taken, and a third joined.
The image's only witness is then the second machine, which has nothing to show. That is a power cut of a cluster of two that is still growing, so the same promises conflict. With the third as a seed, the same wait applies (`rule9-image-of-a-cluster-of-two-waits-for-its-seed`).

## Test

The script `rule9-lone-copy-does-not-serve`. With the planted bug `UnmarkedDiskIsSound`, the copy answers with the old value. `rule9-lone-machine-reboots` shows that a real cluster of one still recovers.
`a_machine_that_is_alone_goes_on_asking_its_seeds_and_stands_aside_if_they_know_better` timed out while the seeds were asked once. A further reader found no hole in that by reading.
`tests/known-issues/fixed/07-image-of-a-lone-machine.py` read the old value before the wait for seeds. `07-lone-machine-reboots.py`, beside it, shows what a real cluster of one does with and without a silent seed.

## Cost

A cluster of one that loses its watermark needs `vouch`. It opens a connection each second to each seed.
If its `--join` names a machine that is down, it refuses after a reboot until that machine starts, the name is removed or an operator vouches. D24 promises service there, so this is a price in availability. `init` refuses such a seed,
so it arises only if `--join` was changed later. A crash without a reboot, and `--trust-watermark`, do not wait.

## Reading of the wait for seeds

An independent reader ran an image beside seeds that were down. It refused lookups and puts at its first start, after a clean stop, after another reboot and after `vouch --roster-only`, and stood aside when a seed returned.
A real cluster of one whose `--join` has another spelling of its own address served after a reboot. A drain cannot leave fewer than three machines, so no cluster comes to this wait by shrinking.

## A reading of every case that is left

An independent reader found two cases in which a machine could see the difference, and fixed both.

- **A seed that had lost its disk counted as a spare,** although its computer remembered the cluster ([bug 38](38-init-takes-a-spare.md)). A restarted machine now asks a seed that is in no cluster for the same signs as `init` does, and takes it for silent if one names this cluster.
  `tests/known-issues/fixed/07-seed-that-lost-its-disk.py` read the old value before that. It costs one more request to each such seed. A seed whose note is damaged counts as silent.
- **The wait for seeds applied only to a roster of one or two machines.** An image from when two others had been admitted, and neither was a voter yet, served beside a silent seed. The wait now applies to any sole voter whose group may have keys.
  `rule9-image-of-a-sole-voter-of-three-waits-for-its-seed` read the old value before that. So a group that a recovery has left with one voter also waits after a reboot, if `--join` names a silent machine that the roster does not list.

| Case that is left | Verdict | Test |
|---|---|---|
| An image whose `--join` names no later machine | No fix: B17 against D24 | `07-image-of-a-drained-machine-serves.py` |
| The same, after a drain | No fix. If the cluster called a drained founder's address for ever, the image would stand aside sooner, but would serve until a call got through. That needs the address in the roster, and was not built | The same |
| An image that hears only machines which never became voters | No fix: it is a power cut of a growing cluster, so B17 against D24 | `known-07-image-of-a-cluster-of-two` |
| A seed that is a bare computer | No fix: it has the bits of a spare, so B17 against D24 | `07-image-beside-a-bare-seed.py` |

A second reader found no new wait on real processes. A cluster of one served after a reboot beside two spares that its `--join` names, and so did three machines after a power cut, with a drained machine among their seeds.

## The wait came back

Forbidding growth removed the wait for seeds, and the changelog told operators to destroy old images. That was a regression: a directory of format 7 can be an image from before a growth that has already happened. `53923e61` refused it, and we served its old records.

The wait is back for every sole voter, except in a cluster of one in format 8, which cannot have grown. A machine that is alone in format 7 again asks its seeds every second, and the restart check of format 7 again gives a silent seed a second.

| Difference from `53923e61` | Why |
|---|---|
| A seed that is in no cluster is always silent | The notes that told a spare from a member without its disk are gone, and a cluster of one admits no spare anyway. That also closes "a seed that is a bare computer" above |
| A name has answered when all its addresses of one family have | Only the first was called, which could be the node's own |

`an_image_from_a_cluster_of_one_in_format_7_waits_for_its_seeds` and `a_machine_that_is_alone_in_format_7_goes_on_asking_its_seeds` both failed before the mend.
