# Bug 848: `status` advises a recovery where a `vouch` would do

Status: fixed.

**Found by** reading the fix of [bug 787](787-one-host-stops-a-group-during-a-move.md).

**How it showed.** In a made-up census, the leaver and the newcomer of a move were lost while both voted, and the other two had lost power. Those had every write, and `status` advised accepting a loss.

**Cause.** A replica's status listed four voters, and not that two of them were changing places. So `status`, a recovery and a fork all wanted three.

**Fix.** The status names the exchange, and all three count by `Membership::has_majority`, as the group does.

**Cost.** One more tagged field in a replica's status.

**Test.** `a_word_for_the_two_that_stay_will_do_while_two_other_voters_change_places` among the census's tests. `machine/races/moves.rs` gives that word, and writes.
