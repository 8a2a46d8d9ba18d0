# Bug 47: gRPC and HTTP/2 escaped a party's 256 MiB

Status: fixed

## How it showed

In an outside review one scanner made a node or a proxy hold up to 2.4 GB: by batches of lookups, by calls that were all headers, by calls that it cancelled or
hung up on, and by health watches with long names.

## Cause

A request was charged only for the bytes of its body, and only until its response began or its caller left. An operation of ten bytes takes about 1,600 in
memory, a repeated header of one byte takes about 90, and operations went on for 30 s after their caller had gone.

## Fix

Each request has one bill, on the same account as the native protocol's. It holds 24 KiB for the request, its headers, its body, 2 KiB for each operation of a batch, and
what its reads have found. It lasts until the response and the last operation have ended. A batch or a read that would take the party beyond 192 MiB is refused as
`RESOURCE_EXHAUSTED`, and changes nothing. An operation whose caller has left is not tried again. A request for health or for a schema may have 4 KiB.

Every piece of a response is charged, with its buffer. A connection is charged until it closes for the most streams and frames that it has had, since HTTP/2's tables never shrink.
Reflection's messages are taken and charged as they come, and a connection yields to its requests after each 16 KiB that it reads.

## Test

| Test | Without the fix |
|---|---|
| `batches_are_charged_for_their_operations_until_their_caller_leaves` | No batch was refused |
| `calls_that_are_all_headers_are_charged_for_them` | Fifty connections were held |
| `a_health_watch_keeps_no_long_name` | The watch began |
| `messages_that_a_stalled_call_has_not_read_are_charged_for` | 280 connections held 513 MiB |
| `small_answers_are_charged_for_and_so_is_the_room_that_they_once_took` | 43 idle connections held 457 MiB |
| `a_request_in_small_frames_leaves_no_long_queue_behind` | 555 idle connections held 260 MiB |

## Cost

One party can have about 90 batches of 1,000 operations under way on one machine, or about 10,000 calls. Without TLS, all callers at one address are one party.
A request's body is copied once more. A connection that has once had 200 calls open counts 500 KiB or more from then on, so a party can have about 350 of those before its batches are refused.

## Second reading

An independent reader with one scanner's certificate broke the first fix, by memory that HTTP/2 holds where no request sees it. The second paragraph of the fix is the result.

| The scanner | The node held, in MiB | With the fix |
|---|---|---|
| Sent 1 MB on each of 700 connections to a reflection call whose answers it did not read | 1,330 | 102, and then closed the connection |
| Did so on 12 connections, with each small frame in a read buffer of its own | 375 | 20 |
| Left many small answers unread on 30 connections | 1,230 | 76, and then closed the connection |
| Read such answers late, and left its 60 connections idle | 644 | 20, and then closed the connection |
| Sent one request in frames of 256 bytes on each of 500 connections, and left them idle | 357 | 20, and then closed the connection |

Batches of large values that were never read, and trailers of many small fields, stayed within the allowance. With unread scans the process grew by 335 to 371 MiB, which includes its cache of 64, before it closed the connection. h2 itself closes a connection that sends very many empty or one-byte frames.

A further reader read the second paragraph of the fix and found no fault, but made no new attack. Its three tests failed without it.
