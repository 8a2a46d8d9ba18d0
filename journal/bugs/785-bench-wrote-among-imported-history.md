# Bug 785: `bench` wrote among imported history

Status: fixed

## How it showed

An independent test that followed up earlier leads found it. After one run and an import of real scans that were dated among its own, the next run added 5,000 invented scans without asking.

## Cause

It sampled three places of each depot.

## Fix

It reads every record of its depots first. A table of its own would have been cheaper, but would measure another path than the default table's, and not the parcel index.

## Cost

A run on a cluster that is already full begins by reading it, which takes time and warms the caches. It says so after a million records, and `--beside-real-records` skips it.

## Test

`bench_finds_one_real_record_amid_its_own`, in `crates/cli/tests/processes/commands.rs`.
