# Bug 719: `finalize` overlooked an old proxy behind a new one

Status: fixed

## How it showed

An independent test of upgrades left the proxy of a depot at `49cb1986`, behind a hub that was upgraded. `finalize` did not name it, and a backup through it exited with 0 and had no table's records.

## Cause

Only a machine knows the cluster's format, and it saw only the hub. The old proxy drops the field that asks for all tables.

## Fix

A proxy appends to an old proxy's poll for revocations which format that reads. A machine lists or refuses the poll by that, through any number of proxies. A backup also fails when it gets the page of a reader of the default table.

## Cost

Every connection is now watched for polls, which costs a test of the kind of each request.

## Test

`backup_tables::an_old_proxy_behind_a_new_one_is_named_before_finalize_and_refused_after_it`.
