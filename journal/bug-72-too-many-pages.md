# Bug 72: scattered inserts left a leaf in more than five pages

Status: fixed

## How it showed

An outside review added 900,000 records among 8 million old ones, at 30,000 a second, and restarted the nodes. A cold lookup then read 6.5 pages on average, and went on doing so.

## Cause

Each write to a leaf that is not in memory adds a page to it. The tidier merged at most 32 leaves in a tick, and nothing slowed the writers to that pace.
Its queue was only in memory, and dropped what did not fit, so those leaves stayed as they were until their next write.

## Fix

All of it is in `replica/tidy.rs`.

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
