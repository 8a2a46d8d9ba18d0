# Format 9

**The problem.** `ddb46317` is released, so the bytes of format 8 and the effects of its log entries are frozen. Several fixes need a new message or entry.

**The choice.** They share one new format, behind `upgrade finalize`. It uses the mechanism of format 8 unchanged: seal the directories, raise the roster, and let the groups follow. A cluster in format 7 goes to 9 in one step. A format for each fix was not considered for long, since each one multiplies the mixtures to test.

**What went wrong.** The constant was added first, with no test against the released program. `finalize` knew an earlier release only by its failure to report, and `ddb46317` does report. That was [bug 418](bugs/418-finalize-beside-the-last-release.md). The rolling upgrade from `ddb46317` showed it on its first run.

**The fixture.** With gzip, the directories of four nodes took 4.4 MB. With xz they take 0.9 MB, since its window spans the replicas' copies.

**What is not checked.** No recorded log of `ddb46317` pins the effect of each kind of entry, as one of `53923e61` does. The fixture replays that release's logs, and the rolling upgrade runs both programs in one group.
