# Bug 509: `fork` can end as unfinished if one of its machines is being drained

**Found by** seed 85009125, once its operator made the fork that [bug 505](bug-505-no-fork-advised-while-groups-serve.md) had withheld.

**Cause.** The drain ends as soon as the fork's recovery has, and the machine exits. The fork's last step still asks it to sync the roster, and gives up after 20 s. In that seed nothing was at risk, and the salvage had ended.

**Fix.** There is none, and none was tried. The run should probably stop asking a machine that the roster has removed.

**Test.** `known_509_*` in `crates/sim/tests/sim/salvage.rs` is expected to fail. It forks once the machine is in no group, and suspends the run before its last step until the machine has left. That showed the bug with 40 seeds of 40, and every record was served.
It did not show if the drain had only just begun, or if the run was suspended while the recovery was open. The seed still runs, and may fail in no other way.
