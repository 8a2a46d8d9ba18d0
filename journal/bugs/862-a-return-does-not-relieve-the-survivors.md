# Bug 862: a machine that returns to busy survivors stays idle, while they shed requests

Status: fixed

## How it showed

Measurements of faults found it. After one of three busy nodes had been frozen or cut off, the others shed up to millions of requests, and went on doing so after its return.

## Cause

The survivors were at their limit, which by itself is no bug. But everything that would have put the third node back to work waited for their backlog to end: its copy, its release from a hold, and the transfer of its leads. The log that they kept for it in vain also took up to half of their caches.
[The entry](../collapse.md) has the six causes.

## Fix

A short copy does not give way, and a voter's long one gives way for only 2 s of a lasting backlog. A sender that holds its windows back times the link itself. A machine that is needed is held only while it is accused, and gets each lead back as it catches up in that group. No log is kept for a member that it has outrun.

## Cost

Survivors that are at or over their limit [still shed requests](../collapse.md#measurements) around the return, though mostly fewer.
Survivors that are over their limit give about an eighth of their time to the copy. A busy machine that keeps pausing gets its leads back sooner, and so stalls its clients up to three times before it serves a term.

## Test

`under_nine_tenths_of_the_survivors_limit_…` in `crates/sim/tests/sim/returns.rs`, the two in `crates/protocol/src/machine/races/absence.rs`, `a_sender_that_holds_back_…` in `crates/protocol/src/transfer/tests.rs`, and `a_copy_that_brings_relief_…` in `crates/core/src/base/overload/throttle.rs`.
