# Tidying the protocol without changing it

We followed an insert, a split and a failover through the code as a newcomer would. The way doubled back in four places. A request arrived in one file of `machine/` and was
answered in another. `Leader` had nineteen fields, for three jobs. One struct was both ends of a handoff. And each way of reading had one half in its own file and the other in
`replica/mod.rs`. Those are now `machine/{front,mail}.rs`, `replica/{admission,leader,chores}.rs`, `ops/handoff/{giver,receiver}.rs` and `replica/{rounds,proxy}.rs`.

**That nothing changed** we know from the simulator: seeds 0..300 gave the same traces before and after, apart from the name of one fault.

**That it is no slower** we know less well. Under `cachegrind`, at `7de7515` and then at `4e4928f`, seeds 1, 2 and 5 took 472.9, 633.2 and 414.0 million instructions, and then 471.7, 632.1
and 412.6. That includes the simulator's own work. We also ran three real nodes at 150,000 operations a second for 8 s, alternately, with their data in memory, on a computer that was crowded
with builds. They took 7.7, 5.1, 8.2 and 7.5 s of user time before, and 7.0, 7.4, 8.3 and 5.0 s after. Two runs before and one after had failed requests. That shows nothing either way.

We left `Env`, which every part of a machine is handed. It is wide, but the parts would otherwise take half a dozen arguments each. Reading also found [a bug](bugs/unnumbered.md#no-scan-could-get-past-a-cut-ahead-of-very-long-keys).
