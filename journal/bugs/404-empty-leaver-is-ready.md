# Bug 404: `/readyz` said 200 of an empty voter that was being drained

Status: fixed.

**Found by** an independent test of consensus.

**How it showed.** A machine restarted on an empty disk while its successor was still copying. It was ready at once, the next machine was stopped, and puts were refused.

**Cause.** Readiness left out every seat that was changing hands. A leaver votes until its successor is promoted.

**Fix.** Such a seat counts while its replica is among the voters, and a leaver also counts while it knows of no voters.

**Test.** `a_seat_that_changes_hands_counts_while_it_may_vote`.
