# Bug 509: `fork` can end as unfinished if one of its machines is being drained

**Found by** seed 85009125, once its operator made the fork that [bug 505](505-no-fork-advised-while-groups-serve.md) had withheld.

**Cause.** The drain ends as soon as the fork's recovery has, and the machine exits. The fork's last step still asks it to sync the roster, and gives up after 20 s. In that seed nothing was at risk, and the salvage had ended.

**Fix.** That step asks only the machines that the roster still has and is not draining. Seed 1000111 had met the bug too.

**Test.** `a_fork_ends_although_a_survivor_is_being_drained` forks once the machine is in no group, and suspends the run before its last step until the machine has left. That showed the bug with 40 seeds of 40, and every record was served.
It did not show if the drain had only just begun, or if the run was suspended while the recovery was open.
