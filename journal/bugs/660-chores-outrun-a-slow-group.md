# Bug 660: expiry and merges outrun a group that applies its log slowly

Status: open. It loses nothing and gives no wrong answer, but the group serves no read for as long as it lasts. Only the simulator has shown it.

**Found by** seed 78100423, one of about 3,200 new ones: "records outlive the retention". Its last cluster has no cache, puts one command in each entry, and applies one entry at a time. After the faults had ended, a scan of one group was refused for 90 s.

**Cause.** Expiry and merges look at the applied state, and propose what it needs. They do not ask whether they have proposed that already. The leader applied 40 to 130 entries a second, and committed 220 to 410. Reads wait for the log to be applied.

| Second | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|
| Committed | 6,268 | 11,563 | 18,053 | 25,403 | 33,615 |
| Applied | 2,390 | 3,274 | 4,670 | 6,164 | 7,381 |

The chores pause only once `queue_bytes` of commands are pending, which was 8 MiB. So the backlog is bounded, but not by a time.

**A fix that was not taken.** [This patch](../patches/chores-wait-for-their-proposals.patch) has a round of merges, purges and expiry wait until the last round's commands are applied. The seed passes with it, which is weak evidence, since the patch changes what the seed does. Nothing else was run.
It came just before the last check, and it would have drawn every seed anew. It may also slow expiry where a commit takes longer than a tick of 50 ms, which was not measured.

**Test.** `known_660_*` in `crates/sim/tests/sim/seeds.rs` replays the seed, so any change to the protocol may hide the bug. It shows as a leader whose heartbeats have `committed` ever further ahead of `applied`, with `MergeOutdated` and `KeysExpired` in the trace. The fix should bring a scenario that needs no seed.
