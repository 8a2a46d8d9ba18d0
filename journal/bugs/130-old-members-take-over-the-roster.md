# Bug 130: old members can take over the roster's group

The story `hidden-recovery-trusted` of [the audit](../promises-in-format-8.md) showed it at `3e73f1c4`, on six machines with `--trust-watermark`.

1. Two machines were given up by `vouch --accept-loss`, and the roster's group changed its members.
2. All were killed. The two restarted beside a third that was restored from an earlier image. Those three had been a majority of the roster's group. Its only witness restarted on an empty disk.
3. Three seconds later the image's replica counted as proven, while all four still waited for their restart check.
4. The other two machines started, so the check passed. A millisecond later an old member led the roster's group.

The two that started last then had "another history", and `status` advised emptying them. No recorded answer was wrong, but that run read nothing back, so we do not know what a later change of the roster would have done. The story now tries one.

A trusted image is case 1 of [the fault model](../../docs/fault-model.md). But that says that a write survives if a member that has it answers, so this is a bug (D58).
Ten more runs of the story did not show it, nor did seven of a shorter one that was not kept, nor three without `--trust-watermark`.

The race of step 4 is [mended as bug 119](../reading-of-identity.md): the two seconds for silent voters now begin when the restart check has passed. The story was not run again after that.
That left members which return later still, and the advice that `status` gave them.

## The cause

The old members passed their restart check only by fetching the present roster. So each machine that elected the old log held an edition which that log had never made, and nothing compared the two.
`receipts-roster-keeps-old-members-out` shows it on 18 machines, where a majority can be back without the present members and the three witnesses. Without the mend, two machines lead the roster's group in one term.

## Options

| Option | Verdict |
|---|---|
| Wait longer for silent members | It moves the race, and any limit can be outlasted |
| Never trust a watermark in the roster's group | `vouch` has the same fault, and a power cut beside one dead member would stop all repairs |
| Refuse to vote for a machine that the roster no longer lists | It misses the image itself, and members that were never replaced but only missed a revocation |
| Compare edition numbers | A log's edition is known only once it is applied, which after a power cut takes the election that is in question |
| Each edition names the log entry that made it, and that counts as a witness's receipt | Chosen. It adds one tagged field, and no new rule for votes or proofs. Every machine becomes a witness of the roster's group |

That alone left a second way in, which is step 3 above. An image that was vouched for before the check was proven against its own old roster, and a proven replica consults no receipts.
So a replica of the roster's group is now proven only once it is cleared (`receipts-roster-outranks-an-early-vouch`). It could not have voted earlier, so that costs no time.
Each script fails with its half of the mend taken out (`RosterIsNoWitness`, `RosterProvenBeforeCheck`). The audit's story was not run again with this mend, and the new use of `remains` was run only in the simulator.

## What is case 1, and the advice

A trusted image and a member that lags can still serve a group of the tree without a write, if the third member and all three witnesses are silent. The member that returns is kept.
`status` used to say that its directory should be moved away, which was the only way to end the problem, and no command could read such a replica. Now `rightlink remains --save` reads it, as it does
a replica of a retired group, and only then is it rebuilt (`receipts-kept-replica-is-saved`). The advice for machines that stand aside begins with a backup of each side.

A wrong guess: the first version of that script cut the power at once after the write, and expected the third member to be kept. It was not. It had the entry but had not stored that it was committed, so the new
leader overwrote it like any entry of a deposed leader. Nothing on that disk tells the two apart, and the fault model now says so. An edition of the roster that no machine of a read quorum has stored can be lost in the same case.

## Replaced tests

Two tests in `races/forks.rs` asserted that a machine's `unsalvaged` list held exactly the removed group. That list now also has its kept replicas of live groups, so they assert the same of the removed groups in it.
`nothing_is_copied_when_every_disk_is_full` compared all of a roster's tagged fields across editions. One now changes with every edition, so it compares the format, the electorate and the origin's id by name.
