# Cases on a crowded computer

CI runs the scripts of `tests/known-issues` sixteen at a time, beside the other tests of real processes. A case must not fail there because the computer is slow.

## The case of bug 17 took `BUSY` for the answer

- **Symptom.** One of two stranded members answered `BUSY`, and not "has not heard of recovery".
- **Cause.** The test was wrong. A leader first asks the electors whether the recovery exists, for 500 ms and its own slack, which grows to 3 s on a machine that runs late. A request is parked for only one second, and is then told to try again. Every client does, but the script asked once.
- **Proof.** With both members paused four times for 400 ms before the lookup, the old script failed with the very words of CI, and the new one passed.
- **Fix.** `Conn.ask` repeats a request while it is told `BUSY`. Any other answer, such as the stale value, still fails the case.

## The same fault in other cases

We read every case for steps that measure the computer, and changed the support code where we could.

| The fault | What replaced it |
|---|---|
| A command of the set-up that was refused once, or a cluster that was slow to start, made the script crash, which fails CI at once | `check=True` and `PatientCluster.run` repeat a refused command, which has changed nothing. One that stays refused, or ends as unknown, is a set-up that failed. The runner reports that, and tries twice more |
| One lookup, with a timeout of 2 or 5 s, was judged by its value, so a refusal passed for a wrong value | `ask` repeats it while it is refused. Cases that demand a refusal, or service within a stated time, keep their limits |
| One look at `status` after a fixed sleep | `eventually` waits for the sign that must come. A sign that must not come is still looked for once |
| Limits on the time of day: the drain of bug 514, the build of 506, the `where` of 416 and the calls of 371 | The same limits on a `Stopwatch`, which leaves out the time for which the case's most starved thread waited for a core |
| The runner stopped a case after 420 s, and three took 260 to 319 s at a load of 290 | It allows 900 s. Only a script that hangs needs that limit |

The stopwatch still sees a slow program. At a load of about 230 on 32 cores, the drain of bug 514 gave these times:

| Each read takes | Time of day, s | Stopwatch, s |
|---|---|---|
| 3 ms, as in the case | 8, 6 | 3, 3 |
| 12 ms | 13, 17, 19 | 9, 12, 15 |

We rejected a second run for a case that has broken its promise. That would hide a rare loss of data.

## The faults that had no test

- **Refusals in a drain with segments** did not show in three more drains of one node of four, with 31 to 48 segments and 3,000 operations a second, two of them at a load of about 240. Nor had they [before](returns.md#what-is-left), so they are no longer listed.
- **The loss of a zone at 70% of the peak** leaves 67% of the cores. It is listed among the limits of capacity.
- **The long waits** of [the last check](the-last-check.md) came only on starved computers, and not in the same stories on later commits. They are listed with the stalls of bug 73.

## What can still fail by chance

Whole runs had 20 to 32 cases at a time on eight cores, while the load on all 32 was 80 to 290. The one failure that was not a slip in a script was [bug 641](bugs/641-late-replies-are-dropped.md).
Two cases come nearest to their limits. Both demand the bound on memory, which a node keeps by watching its own use, so we left them as they are.

| Case | Peaks, of the 288 MiB allowed |
|---|---|
| `506-retention-after-an-index-build.py` | 203 to 275 in 21 runs. The most crowded ten had 228 to 263. Before the retention, no node had over 139 in the 16 runs that we divided |
| `65-floods-and-pauses-pass-the-bound.py` | 161 to 230 in eleven runs |
