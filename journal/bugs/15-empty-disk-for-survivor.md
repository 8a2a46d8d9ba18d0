# Bug 15: a recovery took a machine with an unmounted volume for the survivor

Status: fixed

## How it showed

An outside review interrupted a recovery, and restarted the only survivor without its volume. The next run salvaged nothing, and exited with 0. In a second case one member was
dead and another ran without its volume, and nothing pointed to that disk before the first run.

## Cause

The plan and `status` asked whether a survivor answers, and not whether it still holds anything. The warning about empty disks needed a majority of them.

## Fix

The roster records how far each survivor's logs went (`roster/identity/findings.rs`). A run refuses if one is silent or holds less, unless `--without` names it. It checks again before it
salvages, and every read of a survivor names the log that it expects, so a change of disk in the middle of a run is noticed too.

Before the first run nothing tells an unmounted volume from a new disk. So `status` names every voter of a stopped group that knows that it has lost data, and the command
warns of it and waits, as it does for a silent member.

## Test

In `sim/tests/sim/salvage.rs`. Without the fix, the run succeeded in `a_survivor_that_returns_without_its_volume_stops_the_next_run` and in
`a_survivor_that_changes_its_disk_during_a_run_is_not_read`, and the warning was missing in `the_operator_is_warned_of_a_member_that_runs_without_its_volume_beside_a_dead_one`.

## Cost

The roster and the request that reads a survivor changed their formats. The command has a new flag. It waits five seconds whenever a member has a new disk.

## Second reading

An independent reader saw two of its tests fail with the check of the survivors ignored, and both cases of the outside review's script pass. `status` does put `--without` into its command for a survivor that is only
restarting. It warns first, and a disk that returns later is [kept](17-retired-majority-takes-writes.md#second-reading) if it holds more. The simulator's operator passes the flags on, and asserts what it did before.
