# Bug 333: one delete dropped expired records from a backup

Status: fixed

## How it showed

An independent test of backups deleted one recent key, and the next increment dropped all 20,000 expired records of another depot.

## Cause

The feed replaces a whole leaf, and that leaf had absorbed the range that retention had emptied.

## Fix

A link notes how far each retention may have got, and the records behind that are spared, also by a prune. Noting only the present setting would miss one that was set and lifted between two increments. See [the design](../why-a-record-went.md).

## Test

The two tests of retention in `backup_losses`. They fail with `ddb46317`.

## Cost

Before format 9, a scan stays in the backup if it is deleted singly, and would have expired before the next increment. That is part of [bug 341](341-corrected-scan-expires.md).
