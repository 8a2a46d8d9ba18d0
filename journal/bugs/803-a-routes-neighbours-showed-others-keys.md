# Bug 803: a route's neighbours showed others' keys

Status: fixed

## How it showed

An independent test of what callers can see found it. A role for some depots or prefixes asked for its own key with `wants_neighbours`, and got up to 8 KiB of the bounds of other ranges. No release had this.

## Cause

Only the route's own range was narrowed.

## Fix

Each neighbour is narrowed or left out. The route is taken apart field by field, so a new field does not compile until it has been considered.

## Cost

None.

## Test

`a_route_keeps_only_its_callers_part_of_each_neighbour`, in `crates/access/src/concealment.rs`.
