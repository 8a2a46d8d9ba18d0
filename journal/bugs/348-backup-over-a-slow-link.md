# Bug 348: a backup failed on a steady link of 20 Mbit/s

Status: fixed

## How it showed

An independent test of operations in the field saw it fail after 90 s.

## Cause

The library gave each request 30 s in all, while eight parts of 16 MiB shared the link.

## Fix

A download fails only after 30 s of silence. The library does not tell how far an upload has got, so that gets 30 s and the time that it takes at 8 KiB/s. The same backup of 154 MiB then took 65 s, and sent each byte once.

## Test

`backup_overlaps::a_large_part_may_take_over_half_a_minute_to_upload`. It fails with `ddb46317`.

## Cost

A store that takes a whole part and never answers is waited for up to 35 minutes.
