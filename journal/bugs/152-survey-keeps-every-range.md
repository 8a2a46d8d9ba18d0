# Bug 152: a survey kept every range of every other group

Status: fixed

**Found by** the case of [bug 71](71-memory-grows-with-leaves.md#the-survey), which went on failing now and then after the ranges had been packed.

**How it showed.** With 20,000 scattered ranges, one lookup in a dead group cost the surveyor 901 to 926 KB.

**Cause.** The surveyor kept every range that was reported, although its copies already named nearly all their homes.

**Fix.** It notes only the ranges that its copies get wrong, and answers for the others from those. The same lookup then cost 524 and 541 KB. We have not found what takes that, nor whether it grows with the ranges.

We had rejected this design, since the surveyor no longer knows that a live group lacks a range for which the copies name it. Now it learns that when the group disowns the range: it notes the range, and the group's next report decides, as in [bug 68](68-stale-survey.md).
It compares with the copies as they were when the survey began, and shares their packed blocks. With the live copies, a late fact about an earlier move could hide a range that had been reported.

**Its cost.** A finding ends where a run of the copies does, so a scan may inquire more often. A search for a range that went to a dead group unannounced asks its former home once more. No message changes its form.

**What is left.** A surveyor whose copies are far behind, as just after its start, still keeps all that they lack for as long as the survey is in use. That is no more than its copies are about to take. A plain limit would have it refuse healthy keys, or survey again for each miss.

**It was undone once.** With it, seed 604 failed. During a partition on slow cores, two runs of `status` took 30 and 44 simulated seconds, so the operator's time ran out before the network was repaired. Without it that seed passed.
We do not know whether the change made `status` slow, or only led the seed to a case that was slow already. The same change was made again later, when other changes had given that seed another course.

**Tests.** `ranges_that_the_copies_have_right_are_not_kept_again` counts what is kept. `tests/known-issues/fixed/152-*` measures a process, but its limit of 1 MB showed the bug only now and then.
