# Bug 49: a reader cut a proxy off from the machines

Status: fixed

## How it showed

An outside review sent a proxy requests for the roster that were padded to exactly 1 MiB. A scanner behind that proxy then had a twentieth of its usual requests served.

## Cause

An operator's request may have trailing bytes, and the proxy passed it on as it came. With a deadline added, the frame was too long, so the machine closed the
connection that all the proxy's clients share.

## Fix

The proxy refuses an operator's request of more than 4 KiB as `INVALID`. Every other request is encoded afresh, after its sizes have been checked.

## Test

`a_padded_request_for_the_roster_is_not_passed_on`. Without the fix the request entered the router.

## Cost

None.
