# Bug 17: a retired majority served on, and what it acknowledged was destroyed

Status: fixed, except where the operator's word is false, which is in [the fault model](../../docs/fault-model.md#members-run-on-after-they-were-declared-stopped). [Quorums and `fork`](../fork.md) have since replaced the wait for every machine that this entry describes.

## How it showed

An outside review had two members of three miss a recovery: behind a partition, restarted together while the others were down, or restarted after the cluster had moved. They answered with
overwritten values and acknowledged puts. When they heard of the recovery they dropped those puts, and `status` said "All is well".

## Cause

A halted replica was dropped as soon as the recovery had ended, whether or not the recovery had read it. And the check of the roster after a restart ended on a timeout, or as soon as the ports of the machines that it knew were closed.

## Fix

The roster keeps for good how far each lost group's log was salvaged (`roster/identity/remains.rs`). A replica that goes further stays on its disk. `status` lists it as a problem until
`rightlink remains` has saved it as a backup or discarded it.

A restarted machine votes only with proof (`cluster/identity/roster_check.rs`): the word of a machine that has passed, the rosters of all the machines, or an operator's word. It also asks the `--join` seeds that its roster does not list.
A first fix also took the rosters of more than half for proof. They are none, since one survivor and a spare are enough for a recovery.

- A survivor whose disk is empty or old would answer with the old roster. So marks and watermarks hold the number of the latest recovery, and a machine's roster counts only if it has that one.
- `status`, refusals and the log name the machines that are waited for. `vouch --roster-only` at one machine ends the wait, and says nothing of any disk.

## What is left

No fix is possible for these, by [the arguments in the documents](../../docs/design/identity.md#recovery). They give old values, and destroy no write.

- **The operator's word is false:** a majority runs on behind a partition, or a machine that has run on unaware gives its word to old members that restart, or they are vouched for.
- **No machine that the old members list has any trace of the recovery:** the survivor's disk has gone back, and its watermark has too, or the recovery ran only on machines that they do not list. That is a power cut, bit for bit.

The two runs for the partition are these. In the first, the third member and all other machines are dead, and the two must answer a new client with their value (B7). In the second, those machines are only cut off, and have accepted the loss and overwritten the key. The two and their client receive the same messages in both, namely none, so they answer in both. A lease from the other machines would end the answers in the second run only by ending them in the first.

`tests/known-issues/fault-model/17-retired-majority-answers.py` shows the partition, and the four scripts `known-17-*` show the restarts. All are expected to fail.

## Test

`crates/sim/tests/sim/unsalvaged.rs`: without the fix, nothing is reported or kept in `what_a_retired_majority_acknowledges_behind_a_partition_is_kept_and_reported`, nor in the tests of a returning
member, a drained one, and a second run. `writes_that_only_a_returning_member_has_are_saved_by_the_advised_command_and_restored` runs the commands on real processes.

`crates/sim/tests/sim/roster_proof.rs`: without the proof, the retired group elects a leader in `closed_ports_do_not_let_a_retired_majority_elect_a_leader` and `silence_does_not_let_a_retired_majority_elect_a_leader`.
If a majority is proof, it does in `most_of_the_machines_do_not_let_a_retired_majority_elect_a_leader`, and if every machine that answers is a witness, in `a_machine_whose_disk_has_forgotten_a_recovery_is_no_witness`.
`a_restarted_machine_takes_a_newer_roster_from_a_seed_that_its_own_does_not_list`, in the server's tests, times out if the seeds are not asked.

The seeds that lose a majority now demand that each value which a key was known to have at the loss is salvaged or saved, unless a disk was wiped. Without the fix, 17 of the first 300 seeds fail.
In one run of the story `old-majority-cut-off`, 1,654 puts that were known to be their keys' last writes were not in the cluster afterwards. All were in the backups that the advised commands made.

## Tests that changed

Four scripts (`rule11-better-disk-returns`, `-handoff-to-a-sealed-group`, `-old-members-return-together` and `-returns-to-dead-neighbours`) and the seeds'
recoveries expected old members to drop records that nobody had read. They now save those replicas as `status` advises, the scripts with an exact count of keys, and end with the same checks as before.

The tests below restart every living machine while another is down. Each now gives the word for a roster, which covers no disk, and fails if the machine was not waiting for it. Each then demands what it did before.

- **They demanded service, and now first demand that `status` gives the command:** the scripts `rule5-root-dead`, `-parent-dead`, `-left-neighbour-dead` and `-roster-dead`, and `rule9-token-none-when-all-stop`; `removal.rs`; `rivals.rs`;
  `a_recovery_on_a_forgotten_disk_…` in `unsalvaged.rs`; and `with_trusted_watermarks_any_two_machines_serve_…` and `rival_histories.rs` on real processes.
- **They demanded service, and give the word unasked:** `rule9-watermark-any-two-serve`, in the same time as before; `rule12-stand-in-after-a-reboot-…`; one test each of `rivals.rs` and `full_logs.rs`; and the seeds' outage (`seed/outage.rs`).
- **They demand a refusal that must come from the rules about disks.** They passed unchanged, but the wait for the roster hid those rules, and four planted bugs went unnoticed: `rule9-old-disk`, `-empty-disk`, `-image-waits-for-every-voter`,
  `-stale-mark-speaks-for-nothing`, `-token-holds-back-the-original`, `-token-outranks-the-mark`, `-vouch-after-power-cut`, `-watermark-missed-one-start` and `-watermark-shows-an-old-disk`; `rule11-survivor-is-damaged`;
  `rule12-replaced-machine-wakes`; `an_older_copy_does_not_stand_in_…` in `salvage.rs`; and the second half of `with_trusted_watermarks_…`.
- **They are expected to fail by another bug, which the wait hid:** the cases of bugs 5, 10 and 63 in `tests/known-issues`. Bug 10 now takes that word too, or a machine that has kept running.

The `first-run` case of the outside review's script for [bug 15](15-empty-disk-for-survivor.md) ends with two machines of three restarted and the third dead, and expects service. That is the very state in which the same review's
script for this bug demands a refusal, so the first now meets bug 79. `tests/known-issues/fixed/15-member-returns-without-its-volume.py` carries it over, with the same faults and records. It demands the warning about the volume, then
that `status` asks for the word for a roster and for nothing else, and after that word all 5,000 records.

In the check of the promises, `stale-proofs`, `lost-files`, `whole-image` and `reboots` give that word too, so that they still try the rules about disks. `reboots` and the first turn of `cold-outage` report bug 79 before any word is given.

A seed that waits for progress with every machine up gives that word in one case only: all have restarted, and each that is waited for has started with neither a mark nor a watermark, and has lost the data of all its replicas.

`a_whole_cluster_comes_back_without_a_dead_minority` demanded the very election that the fix forbids. `a_whole_cluster_waits_for_its_last_machine_and_no_longer` and `one_command_brings_back_…` replace it.

## Cost

A member that returns with even one more log entry than was salvaged needs an operator's command, and its disk space until then. The roster has a few more bytes for each group that was ever lost.

A cluster that restarts as a whole serves nothing until its last machine is back or an operator vouches ([bug 79](79-half-of-the-machines-wait.md)). So one dead machine of 300 needs an operator after every power cut, until it is drained.
Marks and a machine's status have one more field, and there is one more request for operators.

## Second reading

An independent reader **broke the rule that a replica may be dropped if its log goes no further than what was read.** In three scripts the last copy of acknowledged records was destroyed with no operator's word, and
`save-remains` found no keys:

- `rule11-last-copy-is-behind`: a member missed a handoff, and the receiver then lost every disk.
- `rule11-returns-after-a-second-loss`: the successor lost every disk before an old member returned.
- `rule11-returns-during-a-second-loss`: the same, but the member was started before the second loss was accepted, as `status` advises.

Now a run tells the roster of the keys for which it found no leaf, before it makes empty leaves for them. A replica of any removed group that has an earlier leaf for those keys is unsalvaged. And a replica with records is dropped on
the roster's word only when no recovery is open and every group has shown a leader (`machine/identity/roll_call.rs`). That costs one question to each member of each group, the replica's disk space for as long as any group is down, and up to
48 KiB in the roster. It does not cover a member of a group that still lives: when that catches up with its leader, it drops what the group has given away, as it always does.

`rightlink remains` round-tripped 50,000 records, some of 60 KB, from a drained machine that had been killed and restarted. The scan after `restore` was the same as before the loss. Its reads now name the log that they expect, as the salvage's do;
that is by reading, and has no test. The changed scripts and tests end with the same checks as before.

In seed 3330 the simulator took every member, because it counted a drained machine that was still running as one. It now spares the last member, as it was meant to. With no member left, there is no way to save what such a machine keeps.
`status` then gave a command with no address in it. It now gives none (`no_command_is_given_when_no_member_is_up_to_run_it`, in the census's tests, found the command without that).

## Third reading

Another reader tried to break those fixes, and **found one limit**. The roster notes only the keys for which a run found *no* leaf. If it found an older one, on a survivor that had been away while the leaf left and came back, then a member of
another lost group drops its later copy as it returns (`rule11-older-leaf-is-found`). A member of a live group likewise drops what its group has given away (`rule11-laggard-of-a-live-group`).

Neither breaks a promise. A giver lets go only once the receiver has the records on two disks, so what is dropped is a spare copy. The records are gone only if those two disks are, which is
[not promised](../../docs/guide.md#what-is-promised), and only in ranges that the recovery prints. Both scripts end by starting the owner's machines, whose records are kept and saved.
The same goes for a drained machine when no member is left: every disk of every group is then gone. Its copy stays on its disk, and it still counts as the replica of a live group, which `remains` does not save.

By reading, the notes of two runs cannot replace each other, since each run has its own version, and a roll call with an old roster only waits.

The change to `seed/loss.rs` is sound. It spares a victim in one new case only, where every other living machine has been drained, and no cluster would be left to recover. It changes no judge and no limit.

## A reading of the wait for every machine

An independent reader found no way for an old member to serve, other than those under "What is left". It found one needless wait, and four tests in which the wait hid another rule.

**A power cut soon after the drain of a dead machine left the cluster waiting for that machine.** Its removal was the last entry of the roster's group, and until a later entry or a checkpoint no disk said that it was committed.
That could take more than 400 ms in the simulator. The fix of [bug 85](85-restart-waits-for-a-drained-machine.md) logs such a roster at once, which covers this too.
`a_dead_machine_that_has_just_been_drained_is_not_waited_for` fails without that. A cut within that one sync still interrupts the drain, and the machine is then waited for like any other that is listed.

The reader listed the scripts and tests of the simulator in which a machine still waits after 1.35 s. The [four in which that mattered](../replaced-tests.md#tests-that-restarted-every-living-machine-while-another-was-down) now give the word for a roster.

It ran the six stories of the check of the promises that had changed. `stale-proofs`, `stale-proofs-trusted`, `lost-files` and `whole-image` held. `reboots` reported bug 79 twice, and was served at once after the advised word.
`cold-outage` reported bug 79 in its first turn, and the judge found nothing in the other three. None had a wrong answer.

## A survivor that goes back without its watermark

An independent reader rejected one part of the argument. A survivor that is rebuilt from an old copy of its data, with no watermark, is not a power cut bit for bit: after a power cut the watermark is there.
Yet its roster counted, because it had replicas that were not known to have lost data. Now a machine with neither a mark nor a watermark is no witness, unless it has just been admitted (`machine/mod.rs`).
`rule11-survivor-goes-back-without-its-watermark` read the old value before that. A watermark that was [restored as a new file](05-restored-image.md#a-watermark-that-is-restored-as-a-new-file) counts as none.

The cost is availability, and widens [bug 79](79-half-of-the-machines-wait.md). If no machine has kept running, and one has rebooted and has lost its watermark or keeps none, the cluster waits for `vouch --roster-only`, although D24 promises service.
A power cut after which every machine has its watermark needs no operator, as before. [Three scripts and the seeds' operator changed](../replaced-tests.md#images-and-machines-without-a-watermark-bugs-5-and-17).

The same reader found that a restart could overlook a machine that had only just been admitted, since no disk said so until a later entry or a checkpoint. If the loss had been accepted on that machine, the old members served
(`rule11-loss-is-accepted-on-a-newcomer`). That also made the case `emptied` of `82-newcomer-loses-power.py` fail about one run in ten. The members of the roster's group now log a roster that lists a new machine at once, which costs each of them one roster
for each admission.

That still left the length of one sync, in which the newcomer ran and no disk listed it. So a machine now answers an application only once its own disk has a roster that lists the applicant (`machine/identity/admissions.rs`).
`rule11-power-fails-as-a-newcomer-is-admitted` read the old value without that. Joining takes one more sync, and the machine that is asked logs one roster. If its disk takes over a second, the applicant asks again, there or elsewhere. No format changed.

Another reader found two ways round that, now closed: the rule took higher numbers for newer machines, although a later era's may be lower (`races/admissions.rs`), and a newcomer whose application failed in doubt
took the roster in the seed's memory instead (`a_newcomer_whose_application_failed_applies_again_although_the_roster_lists_it`). The second fix has a cost with TLS: a newcomer whose answer was lost waits, or must be restarted, while its seeds have restarted and not heard from the roster's leader.
By reading, the gap of one sync remains if the machine that is asked runs an earlier build, or if the newcomer restarts within that sync and its next application fails; neither has a test.

The earlier reader's verdict on each other case that is left:

| Case | Verdict | Test |
|---|---|---|
| Old members run on behind a partition | No fix: B3 against B7, and the word that they are stopped is false | `17-retired-majority-answers.py` |
| They restart, and reach a machine that has run on unaware | No fix: B3 against B7. The documents only stated this, and now give the argument | `known-17-word-of-a-machine-that-ran-on-unaware` |
| They are vouched for | No fix: the word is false, and without it a cluster with a dead machine could never restart (B7) | `known-17-old-members-are-vouched-for` |
| The survivor is an image with its watermark, or is no machine that they list | No fix: B3 against D24. In both, every listed machine has a disk and a watermark that know of no recovery | `known-17-survivor-loses-every-trace` and `known-17-survivor-is-not-listed` |
