# Bug 334: shares of different divisions passed for a backup

Status: fixed

## How it showed

An independent test of backups made each share on a disk of its own, and copied them together. `--verify` and `restore` exited with 0, and half the records were missing.

## Cause

Nothing compared a share with the division, and gaps were sought only within each share's own keys.

## Fix

A division has a random id, which each share's manifest repeats. A share's keys and cluster are compared too, which exposes older backups. Gaps are sought among all keys, so one share's folder is a partial backup.

## Test

`backup_claims::neither_one_share_nor_shares_of_two_divisions_pass_for_a_backup`. It fails with `ddb46317`.

## Cost

Restoring one share's folder takes `--partial`.
