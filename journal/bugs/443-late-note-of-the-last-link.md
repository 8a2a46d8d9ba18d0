# Bug 443: a late request broke the next backup in its place

Status: fixed

## How it showed

An independent test of backups held up a write of `latest`, emptied the prefix, and made a new backup. When the write arrived, every command failed at links that had never existed.

## Cause

That file did not say whose it was.

## Fix

It names its backup in an appendix, which `ddb46317` passes over. One of another backup, or with another key, is ignored. A late link of another backup is still reported as a flaw, since it takes a name that this one needs, and removing it could hit a link that has just replaced it.

## Test

`backup_overlaps::a_late_note_of_the_last_link_does_not_harm_the_next_backup_in_its_place`.

## Cost

Until the next increment after such a write, the loss of the last link would go unnoticed.
