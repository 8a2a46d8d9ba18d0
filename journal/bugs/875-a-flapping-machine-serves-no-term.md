# Bug 875: a machine that keeps pausing beside congested peers serves no term

Status: fixed

## How it showed

An independent reading of the fix of bug 862 found it before any release, and the simulator confirmed it. A machine was paused for 0.6 s of every 2.3 s under a load that two could just carry. It got two leads back after each of the first four or five pauses, and never served a term. A try on real processes did not set the trap.

## Cause

All convictions within one time of settling count as one hold, and each return extends that time. That was harmless while a hold lasted until the machine had settled. Since congested peers end it early, a machine that returned more often than every 2.5 s was let off each time, and never made a habit of being away.

## Fix

A return that follows the early end of a hold counts as another. So the third conviction within a minute brings a term.
A pause of 0.6 s does not always bring a conviction. One of three simulated runs had three and now has a term. The others had two, and their machine still got its leads back after each of its first four pauses.

## Cost

None was measured.

## Test

`a_machine_that_is_let_off_after_each_pause_is_forgiven_only_twice` in `crates/protocol/src/cluster/health/absence.rs`.
