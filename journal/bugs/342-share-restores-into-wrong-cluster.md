# Bug 342: a share of a restore wrote into a cluster with other records

Status: fixed

## How it showed

An independent test of backups aimed four shares at a cluster in use. Three exited with 0, and added 11,956 records.

## Cause

Each looked for other records only among its own keys.

## Fix

Each also compares every other range in which the cluster has a record. A sample would be cheaper, but would not keep the promise.

## Test

`backup_claims::no_share_of_a_restore_writes_into_a_cluster_that_has_other_records`. It fails with `ddb46317`.

## Cost

A share that starts late reads what the others have restored by then. Each still verifies only its own parts beforehand.
