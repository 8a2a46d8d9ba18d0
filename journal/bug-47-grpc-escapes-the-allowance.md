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

## Test

| Test | Without the fix |
|---|---|
| `batches_are_charged_for_their_operations_until_their_caller_leaves` | No batch was refused |
| `calls_that_are_all_headers_are_charged_for_them` | Fifty connections were held |
| `a_health_watch_keeps_no_long_name` | The watch began |

## Cost

One party can have about 90 batches of 1,000 operations under way on one machine, or about 10,000 calls. Without TLS, all callers at one address are one party.
A request's body is copied once more.
