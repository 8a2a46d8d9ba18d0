# Bug 525: a leader whose clock lagged took writes that had been given up

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** Three sites were 50 ms apart, with no fault. A `put` beside a follower exited with 4, a client beside the leader had its put confirmed, and `get` then gave the first value. That happened to 33 of 41 unknown puts, and to 15 of 28 at 10 ms.

**Cause.** A machine takes the cluster's clock from envelopes, so one that started after the others lags them by the link's delay for good. A deadline was reckoned by one copy of the clock and judged by another. The only guard was the client's margin, a tenth of the time that was left.
The same mistake was in three places: a forwarded change, a client's deadline of a peer's run, and a router's upper bound on a run's clock. That bound did not survive a jump of the clock, and lost up to a millisecond to rounding with each answer, so under load it sank to the lower bound.

**Fix.** A deadline passes from one clock to another only by a bound that holds for any delay (`cluster/peer_clocks.rs`).

| Step | Rule |
|---|---|
| A stamp is given | Its run holds the clock's offset from the process's monotonic time. So a deadline names one moment of that process, and the clock of a run never jumps |
| A machine takes a deadline of a peer's run | It goes by the most that the peer's monotonic clock can show, which the echo in each heartbeat gives. Without that it refuses the write, and the client takes its stamp |
| A machine or a shard forwards a change | It goes by the least that the receiver's clock can show, which is the stamp of its last envelope and the time since. The query is addressed to that process. If no time is left by that, it is not sent |
| A proxy or a gateway passes a deadline on | It goes by the quickest round trip to the first run, and the latest stamp of the second. It hands out no stamp from before its caller asked |

Each step allows 2 ms for rounding, and 0.1% of its sample's age for drift. No message or stored byte changed, so this works before `upgrade finalize`.

**Options that were dropped unbuilt.** Adding half a round trip to each stamp fails on a link whose directions differ, and can make the clock gain. Having each process take only its own run is simpler, but costs a refusal at each new leader, and a gRPC caller behind a balancer might never reach the gateway that gave its stamp.

**Cost.** A deadline gets earlier by up to one round trip at each step, so a write with less time than that is refused. A leader whose envelopes are held up for longer than a write's timeout is forwarded nothing. A machine that has never heard the leader pings it first. Throughput was not measured.

**What is left.** Timeouts are counted by monotonic clocks. One that stands still, or whose rate is wrong by more than the allowances, still lengthens them.

**Tests.** The simulator has `Fault::Distance`, and `a_leader_whose_clock_lags_takes_no_write_that_was_given_up` caught the old code with seeds 21, 29, 37 and 38. The last two tests of `races/late_commands.rs` and of `client/tests/deadlines.rs` take each step alone.
The case that first showed the bug lost none of 235 confirmed puts afterwards. Only 15 of the first writes were still unknown, and the others were refused.

## A paused proxy

An independent reading found that a proxy took the time before it read the machines' answers. A pause between the two dated a stamp too early, and a relayed deadline then gained up to the leader's lag.
`a_pause_between_taking_the_time_and_reading_an_answer_lengthens_no_deadline` stages that with real sockets and a played machine: a pause of 200 ms gained 197 ms. It was not shown with separate processes.
The proxy now takes the time after each read. Nodes, `bench` and the clients in Rust, Python and Go already did.
