# Bug 17: a retired majority served on, and what it acknowledged was destroyed

Status: partly fixed

## How it showed

An outside review had two members of three miss a recovery: behind a partition, restarted together while the others were down, or restarted after the cluster had moved. They answered with
overwritten values and acknowledged puts. When they heard of the recovery they dropped those puts, and `status` said "All is well".

## Cause

A halted replica was dropped as soon as the recovery had ended, whether or not the recovery had read it. And the check of the roster after a restart ended on a timeout, or as soon as the ports of the machines that it knew were closed.

## Fix

The roster keeps for good how far each lost group's log was salvaged (`roster/remains.rs`). A replica that goes further stays on its disk. `status` lists it as a problem until
`rightlink remains` has saved it as a backup or discarded it.

A restarted machine votes only with proof (`roster_check.rs`): the word of a machine that has passed, the rosters of more than half of the machines, or an operator's word. It also asks the `--join` seeds that its roster does not list.

## What is left

Two cases still give old values. Neither destroys a write.

- **A majority that runs on behind a partition.** It cannot tell a dead third member from one that has accepted the loss. "A range with a majority keeps serving" (B7) has it serve in the first case, and
  "each key is linearizable" (B3) has it refuse in the second. Only a lease could fence it, and that would make answers depend on clocks, and every range on the lease's giver.
- **More than half of the machines in an old roster restart, out of reach of all that know of the recovery.** What counts is the roster that they have, so a recovery on most of a cluster that has since grown is no protection.
  A and B of three start, and C is silent. Their disks and all that they hear are the same whether C is dead, or has accepted the loss and been stopped. So B7 and B3 conflict here too, and today they serve.

## A fix is left to try

The second case is not settled. That no rule can keep both promises does not say which to keep, and the project chooses right answers over availability. The operator's word was true here, and restarted members are meant to need
proof. The rosters of more than half are no proof, since a recovery can be made on one survivor. We first argued that a restart with a dead machine is far commoner, and that serving destroys nothing. That is a choice of availability.

**The fix is to take the rosters of more than half out of the proofs** in `roster_check.rs`. That leaves the word of a machine that has passed, the rosters of all, and `vouch`. It widens bug 79: after a restart of the whole
cluster, nothing would be served until every machine is back or an operator vouches. That keeps D24, but one dead machine of 300 would then need an operator after every power cut. The advice of `status`, and the tests and seeds that
restart a cluster with a machine down, would have to follow.
In a trial with only that line changed, the outside review's three cases and their control all passed, while `together` gave the old value without it. No other test was run on the trial, and it is not in the code.

A cheaper rule is to ask for more than half, and also for every voter of the replica's own group. Only the groups of a dead machine would then wait. It closes `together`, where a survivor was a voter, but not a recovery that found no survivor.
Neither rule helps if every machine that knew of the recovery has lost its disk, or if one that ran on unaware gives its word.

## Test

`crates/sim/tests/unsalvaged.rs`: without the fix, nothing is reported or kept in `what_a_retired_majority_acknowledges_behind_a_partition_is_kept_and_reported`, nor in the tests of a returning
member, a drained one, and a second run. `writes_that_only_a_returning_member_has_are_saved_by_the_advised_command_and_restored` runs the commands on real processes.

`crates/sim/tests/roster_proof.rs`: without the proof, the retired group elects a leader in `closed_ports_do_not_let_a_retired_majority_elect_a_leader` and `silence_does_not_let_a_retired_majority_elect_a_leader`.
`a_restarted_machine_takes_a_newer_roster_from_a_seed_that_its_own_does_not_list`, in the server's tests, times out if the seeds are not asked.

The seeds that lose a majority now demand that each value which a key was known to have at the loss is salvaged or saved, unless a disk was wiped. Without the fix, 17 of the first 300 seeds fail.
In one run of the story `old-majority-cut-off`, 1,654 puts that were known to be their keys' last writes were not in the cluster afterwards. All were in the backups that the advised commands made.

## Tests that changed

Four scripts (`rule11-better-disk-returns`, `-handoff-to-a-sealed-group`, `-old-members-return-together` and `-returns-to-dead-neighbours`) and the seeds'
recoveries expected old members to drop records that nobody had read. They now save those replicas as `status` advises, the scripts with an exact count of keys, and end with the same checks as before.

`crates/sim/tests/rivals.rs` and `crates/cli/tests/processes/rival_histories.rs` restart two machines of five by themselves. They now give the word that `status` asks for, and assert what they did before.

The seeds' outage (`seed/outage.rs`) sometimes restarts every living machine. If those are no more than half of the cluster, it demanded the very election that this fix forbids. It now vouches for one of them in that
case alone, and demands the same service in the same time.

## Cost

A member that returns with even one more log entry than was salvaged needs an operator's command, and its disk space until then. The roster has a few more bytes for each group that was ever lost.

If half of the machines or fewer restart, and reach none that has kept running, their groups wait for more machines or for `vouch`, even those that have a majority. They used to serve after a second.

## Second reading

An independent reader **broke the rule that a replica may be dropped if its log goes no further than what was read.** In three scripts the last copy of acknowledged records was destroyed with no operator's word, and
`save-remains` found no keys:

- `rule11-last-copy-is-behind`: a member missed a handoff, and the receiver then lost every disk.
- `rule11-returns-after-a-second-loss`: the successor lost every disk before an old member returned.
- `rule11-returns-during-a-second-loss`: the same, but the member was started before the second loss was accepted, as `status` advises.

Now a run tells the roster of the keys for which it found no leaf, before it makes empty leaves for them. A replica of any removed group that has an earlier leaf for those keys is unsalvaged. And a replica with records is dropped on
the roster's word only when no recovery is open and every group has shown a leader (`machine/roll_call.rs`). That costs one question to each member of each group, the replica's disk space for as long as any group is down, and up to
48 KiB in the roster. It does not cover a member of a group that still lives: when that catches up with its leader, it drops what the group has given away, as it always does.

`rightlink remains` round-tripped 50,000 records, some of 60 KB, from a drained machine that had been killed and restarted. The scan after `restore` was the same as before the loss. Its reads now name the log that they expect, as the salvage's do;
that is by reading, and has no test. The changed scripts and tests end with the same checks as before.

In seed 3330 the simulator took every member, because it counted a drained machine that was still running as one. It now spares the last member, as it was meant to. With no member left, there is no way to save what such a machine keeps.
`status` then gave a command with no address in it. It now gives none (`no_command_is_given_when_no_member_is_up_to_run_it`, in the census's tests, found the command without that).

## Third reading

Another reader tried to break those fixes, and **found one limit**. The roster notes only the keys for which a run found *no* leaf. If it found an older one, on a survivor that had been away while the leaf left and came back, then a member of
another lost group drops its later copy as it returns (`rule11-older-leaf-is-found`). A member of a live group likewise drops what its group has given away (`rule11-laggard-of-a-live-group`).

Neither breaks a promise. A giver lets go only once the receiver has the records on two disks, so what is dropped is a spare copy. The records are gone only if those two disks are, which is
[not promised](../docs/guide.md#a-failure-takes-time-and-two-can-lose-data), and only in ranges that the recovery prints. Both scripts end by starting the owner's machines, whose records are kept and saved.
The same goes for a drained machine when no member is left: every disk of every group is then gone. Its copy stays on its disk, and it still counts as the replica of a live group, which `remains` does not save.

By reading, the notes of two runs cannot replace each other, since each run has its own version, and a roll call with an old roster only waits.

The change to `seed/loss.rs` is sound. It spares a victim in one new case only, where every other living machine has been drained, and no cluster would be left to recover. It changes no judge and no limit.

The last reader read the trial's record and the README's entry against each other, and did not repeat the trial. Those commits change no rule for this bug.
