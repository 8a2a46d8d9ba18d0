# Bug 797: a sound machine that returns from a pause or a cut is left idle

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** It served nothing for 10 s, for 40 s after a second absence, and once for two minutes. `status` often blamed its disk or its processor.

**Cause.** Its peers measured the silence as a round trip and accused it. It then named whatever its catching up looked like, and a second absence was a relapse.

**Fix.** A machine that is convicted just after a peer's silence has ended is only held back until 2.5 s after it has caught up (`cluster/health/absence.rs`). That is no term, and has no exam. The third such return in a minute earns a term, and so does an accusation that outlasts the hold. The accused decides this, so it needs no new bytes.

**What went wrong.** Leads still came back only after 7 s, because the pause had left the machine with slack, and nobody hands a lead to such a machine. The end of a hold now clears it. The long gaps between quiescent heartbeats also passed for absences, and hid a slow disk's symptom.
We did not make the judges forget the silence: a machine that freezes every five seconds would then get its leads back each time.

**Measured** on a quiet 32-core EPYC, in three alternating runs of three nodes at 80,000 requests a second. 20 to 25 s after its second pause the node served 0, 0 and 0 requests with `d796e2ab`, and 135,544, 138,529 and 135,112 of 400,000 with the fix.

**Cost, and what is left.** A machine that pauses less often than every 30 s stalls its clients each time. An idle group's lead is back within 5 s. A busy one waits for the planner, and in one simulated seed of four that took 7 s from the catching up.

**Tests.** `a_sound_machine_leads_again_within_five_seconds_of_each_return` and the three after it in `crates/sim/tests/sim/slow_machines.rs`.
