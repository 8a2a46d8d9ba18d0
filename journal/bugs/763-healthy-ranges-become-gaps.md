# Bug 763: healthy ranges become gaps

Status: fixed.

**Found by** an independent test of snapshots, beside one frozen machine, one cut link, or an unrelated dead group.

**Cause.** A group counted as down after a second of silence. The opening machine had to reach every leader itself. Beside any dead group, whatever two passes 4 ms apart had missed was a gap, even keys that were in a handoff.

**Fix.** A silent group is waited for during two thirds of the caller's time. A member passes a question on to a leader that the machine cannot reach. Groups report the runs that they have let go of, and one whose receiver lives is waited for. A list of over 8,192 extents now goes on in the next pass, which no test shows.

**Cost.** A group that hangs delays an opening for 3 to 8 s. The second and third parts need format 11.

**Test.** In `crates/sim/tests/sim/snapshot_requests.rs`, `a_group_that_is_silent_for_as_long_as_a_slow_election_makes_no_gap`, `one_cut_link_makes_no_gap` and `keys_that_move_between_live_groups_are_no_gap_beside_a_dead_one`. Our first versions of the first and the last passed without the fix: the simulated election was too quick, and the two groups had one leader.
