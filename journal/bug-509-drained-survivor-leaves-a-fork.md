# Bug 509: `fork` can end as unfinished if one of its machines is being drained

**Found by** seed 85009125, once its operator made the fork that [bug 505](bug-505-no-fork-advised-while-groups-serve.md) had withheld.

**Cause.** The drain ends as soon as the new cluster has a quorum, and the machine exits. The fork goes on asking it, and gives up after 20 s. In that seed nothing was at risk, and the salvage had ended.

**Fix.** There is none, and none was tried. The run should probably stop asking a machine that the roster has removed.

**Test.** `known_509_*` in `crates/sim/tests/sim/seeds.rs` runs the seed, and is expected to fail. A staged fork of four machines, of which one had just begun to be drained, did not show the bug in 30 runs.
