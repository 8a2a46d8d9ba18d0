# Bug 494: a client takes about five seconds to begin refusing an overload early

Status: partly fixed.

**Found by** putting back the limits of the six tests that [the client's windows](../windows.md#replaced-tests) had widened. One passes with its old limit and keeps it: a slow bottleneck refuses early from 15 s on. The other five fail.

**Cause.** The client sheds nothing before a deadline has been missed, since it cannot tell an overload from a cold start any sooner.

**Fix.** A client also sheds once its queues have grown for a second, and hold twice what its [best pace](../admission.md#shedding-before-a-deadline-is-missed) would serve in a timeout. No fault leaves that much. Ten times the peak is then refused promptly from 1.5 s on.

**Cost.** A new client whose cluster serves under a tenth of its demand for 1.5 s, and does not improve meanwhile, is shed. It would have been served if the cluster had then become ten times as fast.

**What is left.** A milder overload is shed later: fourfold after 3.3 s, and twofold after the whole timeout. Twice the capacity for four seconds can all be served in time, so to refuse it after three, as the old tests demand, would fail requests for which there is capacity.

**Tests.** `ten_times_the_capacity_is_refused_promptly_after_a_second_and_a_half` in `crates/core/src/client/tests/pressure.rs` shows the fix, and the three tests after it show what must not be refused. `known_494_*` is expected to fail.
