# Bug 366: `import` ignored the zone that a time names

Status: fixed

## How it showed

An independent test of field use read times that end in `America/New_York` with `%Q`. `import` asked for `--time-zone`, and then stored them as if they were in that zone.

## Cause

Only the offset was taken from the parsed time, and not its zone's name.

## Fix

A time's own offset comes first, then the zone that it names, and only then the flag. An unknown name is a bad line.

## Test

`a_time_is_in_the_zone_that_it_names`.
