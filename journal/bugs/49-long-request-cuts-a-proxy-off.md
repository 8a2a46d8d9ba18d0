# Bug 49: a reader cut a proxy off from the machines

Status: fixed. [Fair shares](../fair-shares.md) closed what the end of this entry leaves open.

## How it showed

An outside review sent a proxy requests for the roster that were padded to exactly 1 MiB. A scanner behind that proxy then had a twentieth of its usual requests served.

## Cause

An operator's request may have trailing bytes, and the proxy passed it on as it came. With a deadline added, the frame was too long, so the machine closed the
connection that all the proxy's clients share.

## Fix

The proxy refuses an operator's request of more than 4 KiB as `INVALID`. Every other request is encoded afresh, after its sizes have been checked.

A request that the proxy gives up unanswered keeps its room there until two seconds after it came, however short its deadline was. It may still be in the connection's buffer.

## Test

`a_padded_request_for_the_roster_is_not_passed_on`. Without the fix the request entered the router.
`a_short_deadline_does_not_let_a_client_send_more_values_that_no_machine_reads` put 250 MiB into the buffer in a second without the fix, against a bound of 64.

## Cost

While a machine hangs, clients with short deadlines use up as much of a proxy's room as those with long ones.

## Second reading

An independent reader closed the shared connection in another way, with a scanner's certificate. It sent puts of 64 KiB with a deadline of one millisecond. Each gave back its room when that had passed, but stayed in the buffer,
until the proxy held 1.2 GB and closed the connection at 256 MiB. The second paragraph of the fix is the result. The same attack then closed nothing, and the proxy held 227 MiB.

Keys, bounds and values of up to a frame's size, padded requests, reversed ranges, extreme write ids and floods of the largest scans closed no connection. A flood still makes the proxy's other clients much slower.

A further reader broke that fix with a link of 10 MB/s between the proxy and its machine. Requests that had been given up outlasted their two seconds in the buffer, and keys were not counted at all.
A connection's buffer now takes 256 KiB. Other requests wait in a queue, from which they are dropped once nobody waits for them, so the proxy no longer closes a connection for what is unsent.
`requests_that_were_given_up_do_not_pile_up_before_a_slow_link` sent all of 5,000 such requests without this. It costs a step through that queue for each request, which was not measured.

| One client's flood, for 25 s | Before | Now |
|---|---|---|
| Scans with long bounds and a deadline of 5 ms | The connection was closed five times, and the proxy held 1,065 MiB | It was not closed, and the proxy held 64 MiB |
| Puts of 64 KiB with a deadline of 1 ms | 286 of another client's 289 gets failed | None of 263 failed |
| The same with no deadline | 12 of 17 failed | 11 of 20 were refused, since a backlog that is shed does not tell clients apart |

Another reader found no fault in the queue. A request is dropped only after the router's deadline, and the router has by then called a write with an open attempt unknown. The test failed without the dropping.
That reader sent 5,760 puts of 60 KB through a proxy with TLS, with deadlines from 1 ms to 2 s, while machines were frozen. All 2,576 that were acknowledged were stored, and none of the 32 that were refused. The rest were called unknown.

## What is left

The connection stays open, but its queue is served in order. `tests/known-issues/49-puts-flood-a-proxy-on-a-slow-link.py` keeps 32 MiB of one scanner's puts under way, over a link of 10 MB/s. Another depot's lookup then waits for longer than
the proxy's two seconds, and is refused as `BUSY`. Through a second proxy on the same link, every lookup was served. With no slow link, two floods of puts got none of the other client's requests refused.
The fix would be [that of bug 46](46-pipelined-scans.md#what-is-left): a queue for each party in the proxy.
