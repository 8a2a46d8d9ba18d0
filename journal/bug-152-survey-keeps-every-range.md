# Bug 152: a survey kept every range of every other group

Status: partly fixed.

**Found by** the case of [bug 71](bug-71-memory-grows-with-leaves.md#the-survey), which went on failing now and then after the ranges had been packed.

**How it showed.** With 20,000 scattered ranges, one lookup in a dead group cost the surveyor 901 to 926 KB.

**Cause.** The surveyor kept every range that was reported, although its copies already named nearly all their homes.

**Fix.** It notes only the ranges that its copies get wrong, and answers for the others from those (`routing/survey/holders.rs`). The same lookup then cost 524 and 541 KB. We have not found what takes that, nor whether it grows with the ranges.

We had rejected this design, since the surveyor no longer knows that a live group lacks a range for which the copies name it. Now it learns that when the group disowns the range: it notes the range, and the group's next report decides, as in [bug 68](bug-68-stale-survey.md).
It compares with the copies as they were when the survey began, and shares their packed blocks. With the live copies, a late fact about an earlier move could hide a range that had been reported.

**Cost.** A finding ends where a run of the copies does, so a scan may inquire more often. A search for a range that went to a dead group unannounced asks its former home once more. No message changes its form.

**What is left.** A surveyor whose copies are far behind, as just after its start, still keeps all that they lack for as long as the survey is in use. A plain limit would have it refuse healthy keys, or survey again for each miss.

**Tests.** Those in `holders.rs`, of which `known_152_*` is expected to fail. It gives the same reports to a surveyor without copies as `ranges_that_the_copies_have_right_are_not_kept_again` gives to one with them. The case with real processes is now `tests/known-issues/fixed/152-*`. Its limit is 1 MB, which the earlier program also met in these three runs.
