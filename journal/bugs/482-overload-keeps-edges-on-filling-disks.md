# Bug 482: an overloaded cluster left edges on a disk that was short of room

Status: fixed.

**Found by** a reading of [the cost of an earlier change](../at-the-limit.md). It was shown in the planner alone, and not on real processes.

**How it showed.** While most requests went to strained leaders, the planner moved no edge off a machine that had twice its share of data and reported that it was short of room.

**Cause.** Moves deepen an overload, so the planner gave no weight to safety or to the disks meanwhile. A full disk costs more than the second that a move does.

**Fix.** While any leader is short of room, the disks keep their weight, scaled as the least gain of a step is.

**Cost.** Such a cluster pays for those moves in goodput. Only a leader reports that it is short of room, as before.

**Test.** `an_overloaded_cluster_moves_an_edge_off_a_filled_machine_only_if_that_is_short_of_room`.
