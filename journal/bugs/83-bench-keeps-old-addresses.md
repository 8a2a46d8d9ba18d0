# Bug 83: `bench` never looked up a name again

Status: fixed

## How it showed

An outside review changed the addresses behind the machines' names during a run, and 9,806 of 22,000 requests failed. Nodes and the proxy followed the names.

## Cause

A lookup blocks the generator's thread, so `bench/src/cluster/links.rs` kept the first answer for the whole run.

## Fix

When a connection ends before a machine of the cluster has greeted it, the name is looked up again, at most once a second.

## Test

`tests/known-issues/fixed/83-bench-keeps-old-addresses.py` restarts a machine at another address. Without the fix, 494 of 500 requests failed.

## Cost

While a machine that is known by name is down, each thread of the generator starts a thread for a lookup, at most once a second. A new address is used from the first dial after that has ended.

## Second reading

An independent reader found that the first fix forgot the old address before it had a new one. If the name no longer resolved, as that of a dead container may not, every dial then blocked the thread on another lookup.
The old address now stays until a lookup succeeds. `a_name_that_no_longer_resolves_is_not_looked_up_by_every_dial` fails if it is forgotten.

Another reader found that the lookup itself still blocked the generator. With a name server that did not answer, a machine's restart of one second stopped the load for 30 s, and 400 of 500 requests failed.
A name that is known is now looked up again on a thread of its own. `tests/known-issues/fixed/83-bench-waits-for-a-name-server.py` failed without that. Only a name that has never resolved is still looked up by the dial.

A further reader took that repair out, and saw the case fail with a stall of 30 s. It found no fault in the repair.
