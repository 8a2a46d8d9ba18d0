# A replacement that was made on a relayed report had one witness

Status: fixed

## How it showed

In an outside review a machine was replaced while a second member was stopped. The third then lost its disk, and the replaced machine came back and served an old value.

## Cause

The holder of the stopped member's token gave its last report to the replacement. That stood in for a voter which had not recorded the claim.

## Fix

Only a disk that something speaks for uses a relayed report (`replica/rejoin.rs`).

## Test

The script `rule12-replacement-needs-every-voter`. With the planted bug `RelayedReportServesAnyDisk`, which is the old rule, the replacement helps to acknowledge a write while the stopped member is away.

## Cost

A replacement waits for a stopped member. A reboot beside a stopped member still needs no operator, unless the machine keeps no watermark.
