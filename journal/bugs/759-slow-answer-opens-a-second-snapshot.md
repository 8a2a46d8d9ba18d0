# Bug 759: a slow or lost answer leaves snapshots that nobody can name

Status: fixed.

**Found by** three independent tests, one of which traced a failure of CI to it. On 300 nodes three commands left five snapshots. A release whose answer was lost said "not open".

**Cause.** The requests had no id, and were repeated like reads after 120 ms of silence.

**Fix.** Each request has a nonce. Keeping or releasing a snapshot ends the others of its opening, and a group remembers recent keeps and releases. See [the redesign](../snapshot-requests.md), which has the options that lost.

**Cost.** An explicit opening takes a third round. The fix needs format 11.

**Test.** `keeping_or_releasing_a_snapshot_ends_those_that_other_attempts_open` and `a_repeat_of_a_release_gets_the_same_answer_and_that_of_a_keep_undoes_no_later_one` in `crates/sim/tests/sim/snapshot_requests.rs`.
