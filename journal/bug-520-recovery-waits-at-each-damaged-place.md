# Bug 520: a recovery waited three seconds at each damaged place

Status: fixed.

**Found by** a lead from an independent test: a recovery with some 40 damaged places took over 150 s. The keys to the right of each place stayed refused meanwhile.

**Cause.** A read error may pass, so the salvage gave each unreadable page three seconds, one after the other.

**Fix.** A run first salvages all that it can read. It then waits three seconds once, and reads the rest again. Machines retry their damaged pages meanwhile, so each leaf has at least as long as before.

**Test.** `a_run_waits_once_for_damaged_leaves_however_many_there_are` in `crates/sim/tests/sim/salvage.rs` has 77 damaged leaves. In simulated time, the run that reports them took 32 s and now takes 10 s. The one that gives them up took 179 s and now takes 4 s.

**Cost.** Unreadable leaves are reported at the end of the salvage, and not as it passes them.

`delete --unreadable` still waits once for each page of its listing that has damage. No sound leaf is refused meanwhile, so we left it.
