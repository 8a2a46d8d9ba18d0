# Bug 813: a backup without a hold is refused although it lacks nothing

Status: open

## How it showed

A review of the design noted it, and its case shows it: a few scans are deleted after a plain backup, the others expire, and the increment exits with 2.

## Cause

A whole leaf expires unread, so the group notes that it has forgotten all up to the leaf's newest revision. A delete or a split may have raised that above those of its records. No answer is wrong, and a backup with a hold is not affected.

## What was done

Nothing yet. Reading every leaf before it expires would give the exact revision, but expiry is cheap only because it reads none. The next design has a leaf keep the greatest revision of its records beside that of its last change, and set it anew when it splits.

Two costs of [holds](../holds.md) remain too. A range that is down keeps late uploads elsewhere from expiring for up to `max-hold`, and a lasting flood of deletes holds their depots' expiry back.

## Cost

None.

## Test

`813-backup-without-a-hold-is-refused.py` is expected to fail.
