# Bug 330: `fork` reported without looking

An independent test of forks repeated one after a power cut. It said that every key was served while all were refused, since it saw only that the earlier run had ended. It now waits for a leader of every group, and otherwise exits with 3 and names the new cluster.

The `status` command that an interrupted fork prints failed if only some survivors had entered the new cluster. `status` now takes seeds that are all leaving one cluster, and reports on the newest among them.

The tests are in `cli/tests/processes/fork.rs`. Both fail when the fixes are taken out.
