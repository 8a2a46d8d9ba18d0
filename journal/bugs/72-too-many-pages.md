# Bug 72: scattered inserts left a leaf in more than five pages

Status: fixed

## How it showed

An outside review added 900,000 records among 8 million old ones, at 30,000 a second, and restarted the nodes. A cold lookup then read 6.5 pages on average, and went on doing so.

## Cause

Each write to a leaf that is not in memory adds a page to it. The tidier merged at most 32 leaves in a tick, and nothing slowed the writers to that pace.
Its queue was only in memory, and dropped what did not fit, so those leaves stayed as they were until their next write.

## Fix

All of it is in `replica/leaves/compaction.rs`.

- The tidier goes on whenever a read ends, with 32 leaves under way. So the disk sets its pace.
- A leader holds a put or a delete whose leaf has five pages until it has read and tidied that leaf. It waits for no page that is damaged, or whose read hangs.
- After a start, and whenever its queue has been full, the tidier looks through all the leaves.

Applying the log still never waits for a read. So a follower whose reads are slower than its leader's has more pages until it has caught up, and writes that were admitted just before a leaf
got its fifth page can add a sixth for a moment.

## Test

They are in `protocol/src/machine/races/page_stacks.rs`. Without the fix, each found a leaf with more than five pages.

- `followers_tidy_as_fast_as_scattered_writes_come`
- `a_write_waits_rather_than_add_a_sixth_page`
- `a_start_finds_the_leaves_that_were_left_untidy`

## Tests that changed

These replace the expected failure on real processes. That one judged the mean, and they judge every leaf.

## Cost

A flood of inserts among old keys now goes no faster than the leader's disk can read, and one that has waited for a second is answered with `BUSY`. Writes at an edge never wait, since its leaf is in memory.
No format or protocol changed.

## An independent reading

Waiting writes could take all 4,096 places that a leader has for requests which wait for a page. A flood of writes, even to one leaf, then had every cold read of the group refused. Writes now get at most half of the places,
and are answered with `BUSY` beyond that. `writes_that_wait_for_their_leaves_leave_room_for_a_cold_read` failed without this.

The reader found no lost write, and added `no_write_is_lost_when_machines_are_killed_while_they_tidy`. That test fails if a tidied leaf is left out of the next checkpoint.

The review's script measured 3.1 pages a lookup on four cores, and no insert failed. In an earlier run, which shared those cores with a compiler and other tests, `bench` failed during the inserts and nothing was measured.

A second reader checked the limit on waiting writes, saw its test fail without it, and found no hole. The limit counts waiting reads too, so while 2,048 cold reads wait, a write to a leaf of five pages is answered with `BUSY`.
