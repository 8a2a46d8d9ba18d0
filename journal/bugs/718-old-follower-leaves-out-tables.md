# Bug 718: a follower of `49cb1986` left out every table

Status: fixed

## How it showed

An independent test of backups let that follower run on through `upgrade finalize`, and filled a table. Its points claimed every write, and `restore` exited with 0.

## Cause

That release asks as any reader of the default table does, and was given an empty page for all other keys.

## Fix

Once a table has been made, that page has no account of its removals. Readers of the feed do not need one. A backup of any release stores nothing without it, and says that something must be upgraded. We could not refuse the request itself, since nothing tells it from that of an application's feed.

A follower of `d796e2ab` would have met the same fate at format 11, whose roster it cannot read: it would go on with the tables and revoked names that it last had. So a request for all tables now says that its sender reads format 11, and the feed is refused to any other, which ends that follower.

A link of `49cb1986` is known by its cursor, which has no place for the tables' keys. `--verify` exits with 1 for it, and `restore` needs `--partial` or `--table default`.

## Cost

Nothing in such a link says whether the cluster had tables, so it is faulted even if there were none. The old follower's message blames a proxy.

## Test

`backup_tables::no_reader_of_the_default_table_is_assured_that_it_has_all_keys_once_there_are_tables`, the test of the faulty backups there, and `fixed/718-follower-of-the-last-release.py`.
