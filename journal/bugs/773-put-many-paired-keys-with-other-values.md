# Bug 773: `put_many` paired keys with other keys' values

Status: fixed

## How it showed

An independent test that followed up earlier leads found it. One thread changed a `UserDict` while another gave it to `put_many`. The call succeeded, and 300,000 keys had the next key's value.

## Cause

It read the keys and then the values, and compared only their numbers.

## Fix

It reads `items()` once.

## Cost

A list of pairs for the length of the call.

## Test

`test_put_many_keeps_each_key_with_its_value_while_the_mapping_changes`, in `clients/python/tests/test_callers_code.py`.
