# Bug 660: expiry and merges outrun a group that applies its log slowly

Status: fixed. It lost nothing and gave no wrong answer, but the group served no read for as long as it lasted. Only the simulator has shown it.

**Found by** seed 78100423, one of about 3,200 new ones: "records outlive the retention". Its last cluster has no cache, puts one command in each entry, and applies one entry at a time. After the faults had ended, a scan of one group was refused for 90 s.

**Cause.** Expiry and merges look at the applied state, and propose what it needs. They do not ask whether they have proposed that already. The leader applied 40 to 130 entries a second, and committed 220 to 410. Reads wait for the log to be applied.

| Second | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|
| Committed | 6,268 | 11,563 | 18,053 | 25,403 | 33,615 |
| Applied | 2,390 | 3,274 | 4,670 | 6,164 | 7,381 |

The chores pause only once `queue_bytes` of commands are pending, which was 8 MiB. So the backlog is bounded, but not by a time.

**Fix.** A round of merges, purges and expiry waits until the last round's commands are applied. That may slow expiry where a commit takes longer than a tick of 50 ms, which was not measured.

**Test.** `races/slow_chores.rs` holds a group's commits back for 1.5 s. Expiry proposed the same command eight times, and now proposes it once. The seed is kept too, but other changes had already drawn it anew.
