# Bug 809: a load through a proxy placed no edge

Status: fixed

## How it showed

An independent test of what callers can see found it. An import of 200 depots through a proxy exited with 0, and left 199 right edges in one group. No release had this.

## Cause

A proxy passed on no operator's request of over 4 KiB, and the command dropped the error.

## Fix

A load names each depot by at most 64 bytes of its last key, and a proxy bounds that request by its own greatest size. `import` and `restore` say when the edges were not placed.

## Cost

None.

## Test

`the_depots_of_any_load_are_passed_on`, in `crates/protocol/src/proxy/tests.rs`.
