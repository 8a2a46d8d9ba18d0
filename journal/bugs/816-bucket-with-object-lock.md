# Bug 816: a backup to a bucket with Object Lock failed at its first file

Status: fixed

## How it showed

A review of what other systems have met found that such a bucket refuses an upload without a checksum, and showed it against a mock.

## Cause

The library sends a checksum only if a variable asks for one.

## Fix

Uploads carry a SHA-256 checksum by default. The manual names the variable for a store without bulk deletes.

## Cost

Each file is hashed once more. Amazon's S3 itself has still not been tried.

## Test

The mock bucket refuses an upload without a checksum, so every test in `backup_overlaps` shows it.
