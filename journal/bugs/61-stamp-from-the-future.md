# Bug 61: a proxy or client kept a stamp from the future, and passed no write

Status: fixed

## How it showed

In an outside review three machines of six were down for 95 s. Then the others failed, and those three came back. Direct puts to their group succeeded, and every put through a proxy failed, even a new client's.

## Cause

The cluster's clock stands still on machines that are down, so it had gone back. The Rust client, and so the proxy, kept the greatest stamp that it had ever heard, and leaders turn away stamps that are a minute ahead.

## Fix

A client takes a stamp that is over 30 s below its own for its new writes. Writes that are under way keep theirs, and a group remembers a session by the greatest stamp that it has used, so no write can apply twice.
An answer to an operator's request does not lower the stamp, since a machine that is cut off gives those too.

A failure carries no stamp. So if a write has been `BUSY` for a second and no stamp has come meanwhile, the next write fetches one first.

## Test

`a_client_follows_the_clusters_clock_back` and `a_client_that_only_writes_does_so_after_one_refusal`, in `client/tests/writes.rs`. Without the fix the last put of each was refused.

## Cost

Writes that got their stamp before the client learned of the change are still refused, at their deadline. No format changed.

## Second reading

An independent reader looked for a write that applies twice under a lower stamp, by reading only. A write keeps its stamp through all its attempts, and forgetting a session raises the floor above its greatest stamp, so a lower one can
only be turned away. The Python client keeps no greatest stamp.
