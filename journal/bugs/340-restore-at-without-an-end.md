# Bug 340: `restore --at` took later writes from a backup of format 7

Status: fixed

## How it showed

An independent test of backups resumed such a backup, and restored it as of a time between its two runs. Nearly all values were from after that time.

## Cause

A manifest of the first format has no end, and its beginning was taken for that.

## Fix

`--at` is refused for such a backup, which has only one point anyway. The files' own times would not do, since copying changes them.

## Test

`backup_claims::no_time_is_vouched_for_in_a_backup_that_does_not_say_when_it_ended`. It fails with `ddb46317`.

## Cost

A script must leave out `--at` for these backups, and for those of `remains --save`.
