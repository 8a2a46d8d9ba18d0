# Bug 94: a write was applied twice when its client's certificate got another name

Status: fixed

## How it showed

An independent reader lost the answer to a put, overwrote the key from another client, and then replaced the first client's files with a certificate of another name, as one does for the successor of a revoked name.
The put was acknowledged, and the key went back to its value. The Rust and the Python client both did this.

## Cause

A machine moves each caller's write ids into sessions that belong to the name in its certificate. A client reads its files whenever it connects, so the retry arrived under the new name, and was taken for a new write.

## Fix

A write that may have been applied is repeated only under the name with which it was sent. When a connection of the Rust client opens under another name, the client closes its other connections and makes no further attempt of such writes.
The Python client compares the subjects of its certificates before each attempt. A renewal under the same name changes nothing, and nor does a new name for a machine or a proxy, whose writes keep their authors' ids.

## Test

`a_write_in_doubt_is_not_sent_again_under_another_name` in `cli/tests/processes/access/successors.rs`, and `test_a_write_in_doubt_is_sent_again_only_under_the_same_name` in `clients/python/tests/test_secured.py`.
Without the fix both find the older value. Each has a control, in which a renewed certificate confirms the write.

## Cost

The writes that are unanswered when the name changes end as unknown. A program that sends its own ids, by gRPC or through `Client::write`, must keep the rule itself between its calls, as the protocol now says.

The Python client does not read the role. So it misses a certificate that keeps its subject and changes from a client's role to a proxy's or a machine's, or back, which also changes the ids.
