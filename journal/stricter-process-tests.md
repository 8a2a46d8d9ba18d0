# Process tests that had been loosened

An independent reading of the tests' history found these.

| What was loose | Now |
|---|---|
| The runner of known issues tried a crashed case again, took one that hung for one that was not set up, and passed one that was never set up | Each of these fails CI. A case that says that it could not set up its fault has judged nothing, and still gets three runs |
| No test traced the syncs of a further shard | `every_shard_syncs_its_log_before_it_acknowledges_a_put` does |
| No torture in CI had shards or the parcel index | One has both, beside the retention that every torture has |
| `test_a_write_is_unknown_only_if_it_may_have_been_sent` was given a first write, after it had once stalled for 8 s | It is as it was before. We could not reproduce the stall: on a computer with a load of 45 to 130 on 32 cores, the slowest first write of 500 new clients to 25 new clusters took 0.63 s. Its cause stays unknown |
