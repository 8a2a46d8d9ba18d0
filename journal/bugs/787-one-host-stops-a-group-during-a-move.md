# Bug 787: the loss of one host stops a group during a move

Status: fixed from format 11 on. A cluster of an earlier format has it until `upgrade finalize`.

**Found by** an independent test of the core.

**How it showed.** Three hosts ran two nodes each, and one node was drained. Its host was killed during the drain. Four groups of twelve and the roster's stopped, although their members on both other hosts had every record, and `status` advised accepting a loss.

**Cause.** A move promoted the newcomer, and then removed the leaver. In between, the group needed three of four voters, and with three hosts or zones the planner must put both in one.

**Fix.** The two change places in [a joint membership](../joint-consensus.md), in which the two members that stay are a majority.

**Cost.** A membership has a new field in format 11. A move takes as many entries as before.

**Tests.** The first two in `machine/races/moves.rs`.
