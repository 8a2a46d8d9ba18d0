# Bug 811: a role for some depots was told of no other machine

Status: fixed

## How it showed

An independent test of what callers can see found it. A `proxy:17` whose one known machine died refused everything, and a `scanner:17` at a machine that was cut off was refused a range that served.

## Cause

A machine names others by a route for no keys. Concealment dropped every route that had none of the caller's keys.

## Fix

Such a route is kept, with an empty range.

## Cost

A narrow role learns which machines hold a key outside its rights that it asks about, but no bounds.

## Test

`a_narrow_role_is_told_of_the_machines_by_a_route_that_has_none_of_its_keys`, in `crates/cli/tests/processes/access/neighbours.rs`.
