# Bug 720: a prune by `49cb1986` erased the tables' names and the revoked names

Status: fixed

## How it showed

An independent test of backups pruned a backup with that release, which needs no cluster. `restore` then refused the backup, or revoked nobody.

## Cause

Both are in the files' appendix, which that release passes over and does not copy.

## Fix

From format 11 on, manifests and links are wrapped in an envelope of format 4, which earlier releases refuse. `--verify` finds a backup that has been stripped of its tables, and under TLS `restore` warns of one that has no list of revoked names.

## Cost

`d796e2ab` cannot read what is added after `finalize` either. Until then it must, so `49cb1986` can still strip the backup of a cluster in format 10, and that is only detected.

## Test

`backup_tables::a_backup_of_format_11_is_kept_from_earlier_releases_and_always_restores`, and the test of the faulty backups there.
