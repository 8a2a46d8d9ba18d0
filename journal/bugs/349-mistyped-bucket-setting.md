# Bug 349: `backup` panicked at a mistyped setting of S3

Status: fixed

## How it showed

An independent test of operations in the field gave an endpoint without a scheme, and a key id with a line end.

## Cause

The library unwraps when it puts them into a request.

## Fix

The variables are checked first. The command names the bad one, without its value, and exits with 2.

## Test

`backup_overlaps::a_mistyped_variable_is_named`. It fails with `ddb46317`.

## Cost

None.
