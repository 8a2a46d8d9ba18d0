# Bug 42: closing a Python client turned a stored put into `ValueError`

Status: fixed

## How it showed

An outside review closed a client while another thread's put was in flight. The put raised gRPC's `ValueError`, which callers take for a bad argument, and the record was stored.

## Cause

The put was tried again on the closed channel, and the client caught only gRPC's `RpcError`.

## Fix

A closed client makes no more attempts, and a call that meets a closed channel counts as an attempt with no answer (`_machines.py`, `_setbacks.py`). So a write that may have been sent raises
`OutcomeUnknown`, and any other call raises `Refused`.

## Test

`test_closing_a_client_leaves_a_write_in_flight_unknown_and_refuses_later_calls` in `clients/python/tests/test_interruptions.py`. Without the fix it gets the `ValueError`.

## Cost

A call on a client that is already closed now raises `Refused`, where it raised `ValueError`.

## Second reading

An independent reader closed 50 clients under four writing threads each. Every call raised `Refused` or `OutcomeUnknown`, and no refused put was stored.
