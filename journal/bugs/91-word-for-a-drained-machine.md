# Bug 91: the simulated operator vouched for the roster of a drained machine

Status: fixed. The fault was in the simulator's operator, and not in the store.

## How it showed

Seed 75000125 failed on `18bd8234` with "a replica is CatchingUp: group 0 on m2". All nine machines had restarted, m2 with no data, no mark and no watermark. They waited for proof of their rosters,
as they must ([bug 79](79-half-of-the-machines-wait.md)), and eight of them went on waiting after the operator's word.

## Cause

`World::vouch_for_bare_machines` gave the word to the first machine that was running, without asking `status`. That was m1, which had been drained and removed. It was still running, because a removed machine keeps a replica
that may hold records until its group dismisses it. A machine asks only those in its roster for proof, so m1's proof reached nobody. The operator gives no second word.

A real operator would not be stuck. `status` chooses among the voters of the stopped groups that the newest roster lists, and so never names a removed machine.
In this seed it prints `rightlink vouch --roster-only m2`, and with that word the cluster settles.

## Fix

The simulated operator takes a census, and gives the word only if that is the first advice of `status`, and only to the machine that it names. The conditions under which it may give a word at all are unchanged.

## Test

`the_word_for_a_roster_goes_to_a_member_and_not_to_a_drained_machine`, in `crates/sim/tests/sim/roster_proof.rs`, restarts a cluster with one empty disk beside a removed machine that still has replicas.
It fails if the word goes to the first running machine. The seed is in `failed-seeds.txt`.

## Cost

None to the store.
