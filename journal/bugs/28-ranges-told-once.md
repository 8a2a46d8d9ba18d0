# Bug 28: the ranges that may have lost writes were told once

Status: fixed

## How it showed

An outside review closed the terminal of a recovery after its plan. A confirmed write was gone, and nothing could say any more which ranges to restore.

## Cause

The ranges were only printed.

## Fix

A run records them in the roster before it serves any of their keys. The roster keeps those of the last three recoveries. `status` names them among its notes, and so does a
repeat of the command. A list of more than 16 KiB, some 300 ranges, is shortened by joining neighbours, and the note then says so.

## Test

`the_ranges_at_risk_are_told_again_by_status_and_by_a_repeat`, in `sim/tests/sim/salvage.rs`. Without the fix `status` had no such note.

## Cost

The roster changed its format. After recoveries, each amendment of it is larger by those lists, at most 48 KiB.

## Second reading

An independent reader found no way round it by reading, and saw the note on real processes, after one run and after two. The outside review's script passes.

The independent check of the promises then broke it on five machines with twelve depots: the note named the first eight ranges and "N more", and the rest could be had nowhere. The note now names them all.
`every_range_at_risk_is_named`, in `census/src/diagnosis/notes.rs`, fails without that.
