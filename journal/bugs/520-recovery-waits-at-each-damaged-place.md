# Bug 520: a recovery waited three seconds at each damaged place

Status: fixed.

**Found by** a lead from an independent test: a recovery with some 40 damaged places took over 150 s. The keys to the right of each place stayed refused meanwhile.

**Cause.** A read error may pass, so the salvage gave each unreadable page three seconds, one after the other.

**Fix.** A run first salvages all that it can read. It then reads all the rest again every 0.3 s, until ten readings in a row have gained nothing. Only the reading after those reports a leaf, or gives it up.

**Test.** `a_run_waits_once_for_damaged_leaves_however_many_there_are` in `crates/sim/tests/sim/salvage.rs` has 77 damaged leaves. In simulated time, the run that reports them took 32 s, and the one that gives them up took 179 s. Each now takes under 20 s.

**A first fix lost data.** It waited three seconds and read the rest only once more. We had assumed that the machines' own retries gave each leaf as many chances as before. But a machine holds a page only briefly after a retry has succeeded, and a leaf may have several pages, so the one reading could fail afresh.
An independent test of that fix made 55% of a sole survivor's reads fail at random. The advised `--unreadable` then gave up 6 to 11 sound leaves, where the build before had lost nothing. With the repeated readings, the same script salvages every record in one run, 3 times of 3. `a_run_reads_every_leaf_of_a_disk_whose_reads_often_fail` fails with the first fix.

**Cost.** Unreadable leaves are reported at the end of the salvage, and not as it passes them. Each is asked for at least twelve times.

`delete --unreadable` still waits once for each page of its listing that has damage. No sound leaf is refused meanwhile, so we left it.
