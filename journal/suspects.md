# A machine that has rebooted is a suspect

## The problem

A restart needed a majority, and a recovery or a revocation one machine more, so that the two shared two machines and one rollback could hide nothing ([restart-quorums](restart-quorums.md)).
But a cluster of three must be able to replace a dead machine, so the list of electors could change on a bare majority. We remembered the laggards of such a change, and had to forget them when they were drained.
A drained laggard and one image then passed their restart check ([bug 322](bugs/322-restart-misses-a-recovery.md)). We had called that impossible to fix, since to those two it looks like a power cut.

It does, but they need not pass after a power cut without an operator's word. Their groups need that word anyway.

## The options

| Option | Flaw |
|---|---|
| Never forget a laggard | A cluster of three that has replaced a dead machine can never revoke a name again. We had tried that |
| A lease on serving records | It also ends bug 17, but a group that has its majority would stop when half of the cluster is away. Not built |
| Suspects, and the larger quorum for changes too | An odd number of machines pays on both sides, for protection against a rollback together with a false word. Not built |
| **Suspects, and a majority in two rounds** | A bare majority of an odd number needs `vouch` after a reboot |

Only a machine that has rebooted can be a rollback, so the extra machine is needed only in a quorum that counts one. An even number pays nothing, since its majorities already share two machines.
Acknowledgments follow the same rule as answers. Otherwise an image and a laggard could store a recovery of their own.

An exhaustive model of three to five machines holds (2.8 million states at five). **With one round of acknowledgments it fails:** a machine acknowledges, goes back, and passes its check before the others have synced. The model has no collectors and no joint lists, which the scripts cover.

## What it gains and costs

- Two machines of three, or three of five, can accept a loss. They had to fork.
- If three of five return after a power cut, a group that has all its members among them now needs `vouch`.
- In a cluster of three, a reboot needs `vouch` while a new computer waits to be enrolled. `/readyz` fails for that time. `rule9-reboots-need-no-operator` had not waited for it.
- A false `vouch` for a rollback, or `--trust-watermark` on one, can now hide a recovery or a revocation that a bare majority stored. It could already lose writes.
- With TLS, a bare majority that waits for the word takes it only from each machine's own certificate, so `vouch` is run once for each. At first it took any admin's, to keep the usual way out of a power cut. But then an admin whose revocation the rollback had hidden could vouch for that rollback. A suspect's answer also renewed the lease by which a running machine takes commands, and no longer does.
- A start after a reboot logs one more roster, so that its mark says that it is sound. A change takes one more round trip.

## Format 9

A machine of `49cb1986` does not say that it is a suspect, so a cluster keeps the old rules until `upgrade finalize`. We wanted to delete the laggards outright. But then either a cluster of three could not drain a dead machine, which it must before it can finalize, or it would be less safe than it was.
They are in `electorate/laggards.rs`, and go with format 9. So does the roll call before a computer is enrolled.

Suspicion goes by the directory's format, and not the roster's. An image from before the upgrade is sealed by the first peer that it hears, and then forgets the answers that it has.
Seed 20773 found our mistake here: `status` went by the roster, and so did not advise the word that a sealed machine was waiting for.

## Tests

`quorum-drained-machine-and-an-image-miss-no-revocation` was the script of the open bug. `quorum-one-rollback-hides-no-change` catches the planted bug `SuspectsCountInFull`. `races/rounds.rs` has the second round.

| Test | Change |
|---|---|
| Seven scripts of laggards and of the larger quorum, and one test of `roster_proof.rs` | They run unchanged in format 9. New scripts tell most of those stories in format 10 |
| `quorum-bare-computers-do-not-count`, `quorum-old-disks-do-not-count` | They vouch, since suspicion hid their planted bugs |
| `quorum-old-electors-of-a-joint-roster` | It staged a change whose electors were never up together, which now takes two rounds |
| `rule9-image-waits-for-every-voter` | It has a fourth machine, so that the refusal is still the disks' |
| `rule9-vouch-after-power-cut`, `rule9-two-of-three-return-after-all-stop`, the case of bug 484 | They no longer wait for a check that now needs the word. The scripts count the replicas that wait for it |
| `rule9-reboots-need-no-operator` | It waits until the machine that lost its watermark is an elector again |
| Tests of `status`, `hung_witness.rs`, `recovery_quorums.rs`, `reboots.rs` | A majority is offered a recovery where it was told to fork |
| The seeds' operator | It vouches for suspects if faults have left only a bare majority of the electors |
| `hear_of_removal_from_a_seed` | It repeats its `drain`, which a group with syncs of two seconds had rightly refused |
