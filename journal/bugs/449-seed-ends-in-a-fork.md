# Bug 449: `status` took a transfer of the lead for an election, and a seed's judge allowed no fork

**Found by** [the last check of the promises](../the-last-check.md#the-seeds), in two seeds with different causes.

## Seed 99101369

Every run of `status` said that some group was electing a leader, while all groups served.

**Cause.** A census asks each machine once. If the new leader answers before a transfer and the old one after it, nobody claims the lead. A slow census of a cluster that moves leads meets this in every look.
We had first blamed the simulator, but real answers are not simultaneous either.

**Fix.** If some replica of a leaderless group hears a leader, the census asks again those members that are in an earlier term or hear none. It does so at most three times.

**Test.** `a_lead_that_moves_between_two_answers_is_not_taken_for_an_election` fails without the second asking. It runs the census's own choice of whom to ask, but the simulator does the asking.
The seed is no test of the fix, since other changes have moved it and it now passes either way.

**Cost.** A census that meets such a group takes up to three more round trips.

## Seed 99102634

Of two electors, one ran on a copy without its watermark, and the other died. `status` advised a fork, as [the fault model](../../docs/fault-model.md#what-is-refused) says, and the seed's operator was not allowed to make one.

**Cause.** The judge was wrong. It allowed a fork only where data had been lost.

**Fix.** The operator may fork once half of the electors have lost their watermarks. The history then excuses no loss, whatever the fork reports.

**Test.** `a_fork_after_half_of_the_electors_are_lost_keeps_every_write` stages such a loss on three machines.

The seed failed again once other changes had moved it. One of two electors ran on a copy without its watermark and the other restarted, and the last check called the true report of that a false alarm. In that state it now demands exactly that report and the advice to fork.
