# Bug 870: balancing can overfill a disk just after set-aside replicas have been copied to it

Status: open

## How it showed

The simulator's test of [bug 814](814-setting-aside-fills-the-disk.md) failed after a change that only altered its timing. With other seeds it failed in 4 of 17, and later in 4 of 25.

## Cause

The copies fit, and fill the disk to 96%. Within about 300 ms one group then gives another a run of cold data, of 8% of that disk, which overfills it. The receiver's report did not yet say that a member is nearly full.
The groups seem unequally full for a moment, because they hear of the returning machine's bytes at different times. The test holds balancing, but its restarts end that hold.

## What was tried

Neither of these changed the share of seeds that fail, and we do not know why. We kept neither.

- Counting the copies that kept replicas will need toward being nearly full.
- That, and giving no cold data to a group that does not hear all its members.

A next step is to see when the returning machine's first report of its room reaches the leaders.

## Test

`known_870_*` in `crates/sim/tests/sim/set_aside.rs` is expected to fail. The test of bug 814 passes with its one seed, but any change of timing can tip it until this is fixed.
