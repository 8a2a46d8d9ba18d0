# Bug 83: `bench` never looks up a name again

Status: not tried

## How it showed

An outside review changed the addresses behind the machines' names during a run, and 9,806 of 22,000 requests failed. Nodes and the proxy followed the names.

## Cause

A lookup blocks the generator's thread, so `bench/src/cluster/links.rs` keeps the first answer for the whole run.

## Fix

None was tried. It should forget an address that it could not reach. The store is not affected, and `bench` counts the failures and exits with 4.

## Test

`tests/known-issues/83-bench-keeps-old-addresses.py` is expected to fail. In its control the machine restarts at the same address.

## Cost

None, since nothing was changed.
