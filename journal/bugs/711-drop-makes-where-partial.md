# Bug 711: dropping a large table made `where` stall and exit with 3

Status: fixed

Found by an independent test of leads from earlier reviews.

## How it showed

While scans came in, an unrelated table of 800 MB in the same group was dropped. `where` waited for over five seconds, and said that the index was behind.

## Cause

`Command::Purge` fell into the wildcard of `Tail::before`, which empties the tail. So at each step of the purge the indexer had to read the group's leaves again.

## Fix

A purge counts as a range delete does. `Revoked`, `RaiseDate` and `NoteMembers` were in the same wildcard, and now leave the tail alone. That match has no wildcard any more, and nor have those of `Unapplied`, of the preview of a log, of `Pass::conceal` and of the effects of operators' requests.

## Cost

None.

## Test

`a_command_that_puts_nothing_leaves_the_puts_in_the_tail`, in `crates/protocol/src/ops/records/tail.rs`.
