# Bug 365: `--time-zone UTC+1` stored every record two hours late

Status: fixed

## How it showed

An independent trial gave the zone as Windows shows it.

## Cause

The parser took it for a POSIX rule, in which the sign is reversed.

## Fix

The flag takes only an offset or a name from the time zone database, and its refusal shows how to write the offset. Reading `UTC+1` as `+01:00` was rejected, because a caller who copied it from `TZ` would silently get other keys than before.

## Test

`a_zone_whose_sign_has_two_readings_is_refused`.
