# Bug 83: `bench` never looked up a name again

Status: fixed

## How it showed

An outside review changed the addresses behind the machines' names during a run, and 9,806 of 22,000 requests failed. Nodes and the proxy followed the names.

## Cause

A lookup blocks the generator's thread, so `bench/src/cluster/links.rs` kept the first answer for the whole run.

## Fix

When a connection ends before a machine of the cluster has greeted it, the name's address is forgotten, and the next dial looks it up again.

## Test

`tests/known-issues/fixed/83-bench-keeps-old-addresses.py` restarts a machine at another address. Without the fix, 494 of 500 requests failed.

## Cost

While a machine that is known by name is down, each thread of the generator blocks for one lookup a second.
