# Bug 86: requests that waited in an overloaded machine's queue were sent again

Status: fixed

## How it showed

An independent reader of [the fix of bug 60](60-window-and-slow-disks.md) overloaded simulated leaders whose full queues took about three seconds to serve. With short queues they served 2,400 to 2,800 a second. With the long ones, six seeds ended at 1,000 to 2,000, with up to 1.4 hops for each request.

## Cause

A client repeats a request after 1.5 s, unless it is still in its connection's queue. It took any answer to a later request to mean that the earlier ones had passed that queue. But a machine answers `OVERLOADED` at once,
ahead of its queue. So all that waited there looked lost, and the copies took the place of new requests. The window had kept queues too short for that.

## Fix

An `OVERLOADED` says nothing about earlier requests (`Pipeline::handle_refusal`). The same seeds now end at 1,700 to 2,400 a second, with up to 1.2 hops. We have not traced the copies or forwards that are left.

## Test

`what_waits_in_its_long_queue_is_not_sent_again`, in `client/tests/pressure.rs` of the protocol crate, fails without the fix.

## Cost

None that we have seen. A request that is lost on a connection that then brings only refusals is still repeated after 1.5 s, but not after 600 ms.

## An independent reading

A second reader found no fault, by reading only. The fix changes when a request is repeated, and not whether a write can be called refused. A refusal of the oldest request still counts towards the connection's measured pace,
so a run of refusals makes the limit of [bug 89](89-queues-that-outlast-the-timeout.md) looser than it should be.
