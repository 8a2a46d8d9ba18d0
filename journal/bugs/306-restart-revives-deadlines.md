# Bug 306: A restart of all nodes revived deadlines that had passed

An independent test of the clients found it. A delayed put or range delete landed after a confirmed write, because the clock began again from its last checkpoint. A proxy also went on giving out its greatest stamp.

## The fix

Each stamp names its run, which is the start of the process that gave it. A machine takes a deadline only of its own run or of a peer's present one, whose clock it has heard. A router restates a deadline in the run of the machine that it asks, never later than it was. A proxy gives out its latest stamp. No stored byte or peer's message changes, so this works before `upgrade finalize`.

It costs ten bytes in each write and each response, and sometimes one more round trip after a restart. A lease on the clock was rejected, since it cannot count the outage. One run for the whole cluster would have needed a new format.

## The test

See `a_deadline_from_before_a_restart_of_all_nodes_has_lapsed`.

The history checker now knows the rule (`crates/history/src/late.rs`), and every seed, script and torture run is held to it. The seeds of `late_writes.rs` and torture's `latecomers` hold writes back through restarts of all machines. With the check of the run taken out, seed 2 of `late_writes.rs` fails by that rule.
Ending a lapsed write's interval with the later write would not have done, since it could then still be placed just after that one.
