# Bug 861: `local up` could not kill a node that had only just started

Status: fixed.

**Found by** an independent test of CI.

**How it showed.** When a start failed on a crowded computer, the clean-up missed a node, and its error then hid the first one.

**Cause.** A process counts as a node if its command line names that node's directory, and a new child shows its parent's for a moment. Only `require_running` allowed for that.

**Fix.** `pid` allows for it, so every signal does, and `kill` waits for its own children to end. An error of the clean-up is added to the first.

**Cost.** None.

**Test.** `a_node_is_killed_before_it_shows_its_own_command_line`, in `crates/local/src/cluster.rs`.
