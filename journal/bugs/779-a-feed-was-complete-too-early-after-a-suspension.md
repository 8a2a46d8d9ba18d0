# Bug 779: a feed said that it was complete too early after a suspension

Status: fixed

## How it showed

An independent test of the clients found it. After its computer was suspended for 6 s, a follower printed a `complete` time 5.4 s later than writes that it had yet to print.

## Cause

It subtracted a span of the monotonic clock, which had stood still, from the time of day.

## Fix

The feed's clock includes the gaps of the monotonic one, as the driver's does. A date that is set forward looks the same, and only makes the time earlier.

## Cost

Three more readings of a clock for each page.

## Test

`a_suspension_does_not_make_a_past_moment_later`, in `crates/client/src/feed_clock.rs`.
