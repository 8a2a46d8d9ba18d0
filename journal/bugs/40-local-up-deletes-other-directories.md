# Bug 40: a failed `local up` deleted directories that it never made

Status: fixed

## How it showed

An outside review gave `local up` a `--watermark-dir` that held another local cluster's data, and a mistyped setting. The clean-up removed that cluster's three directories.

## Cause

The clean-up removed `node-I` under the watermarks' directory, and had checked only that the data directories were new. It would also have removed a `node-I.log` or `node-I.pid` that was there before.

## Fix

It leaves the watermarks' directory alone, and removes nothing if any node's file was there before the start.

## Test

`bad_input::a_local_cluster_that_fails_to_start_removes_no_file_that_it_did_not_make`. Without the fix the other file was gone.

## Cost

A failed start may leave watermarks behind. Each names its cluster, so no later cluster reads it.

## Second reading

An independent reader read the change and found no fault, but ran no cases of its own.
