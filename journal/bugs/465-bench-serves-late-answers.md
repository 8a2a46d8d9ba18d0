# Bug 465: `bench` counted an answer that came after its timeout as served

Status: fixed.

**Found by** [a reading of the generator](../reading-of-the-last-changes.md#the-generator).

**How it showed.** With a timeout of a second, we paused three real nodes and then the generator. The slowest operation that counted as served took 1,636 ms.

**Cause.** Only the driver's timers failed a request. Those count from when it is sent, which may be long after it was due, and a thread that is behind reads its answers first.

**Fix.** The generator judges each answer by the time since its operation was due, as it did between the pages of a scan. A late answer is still checked, and a late write is still read back.
Earlier figures whose slowest answer exceeds their timeout understate the errors.

**Test.** `an_answer_that_comes_after_its_timeout_is_a_failure_and_its_write_is_still_read_back`. Its first two versions failed with the fix too, since the store's one freeze did not fall within the measurement.
