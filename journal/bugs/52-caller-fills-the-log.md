# Bug 52: any certificate could fill the log, and a crafted manifest panicked `backup --verify`

Status: fixed

## How it showed

An outside review wrote 80 MB a second into a node's log, by answering HTTP/2 pings that had never been sent. It also saw `backup --verify` panic on a manifest
with a sound checksum and a date beyond the year 9999, and a stranger hold the door's thread by flooding after TLS's `close_notify`.

## Cause

The node logged every library's warnings, and `h2` warns of each such answer. The date's formatter fails beyond four digits. The door read from a stranger for as
long as anything came.

## Fix

Libraries are logged only at the level `debug` and beyond. Such a date is shown as impossible. The door turns out a stranger after eight reads in a row that bring no greeting.

## Test

`a_caller_cannot_write_into_the_log` found a line for each answer without the fix, and `a_date_that_cannot_be_written_is_called_impossible` panicked.
The door's bound has no test, since a caller shows the fault only while it outruns the door.

## Cost

A library's own warnings are no longer in the usual log.

## Second reading

An independent reader made 4,000 connections to nodes and a proxy, with a scanner's certificate and a proxy's. It sent random frames of HTTP/2, odd headers, garbage, and 100,000 operators' requests, most of them forbidden or malformed.
No node's log gained a line, and no process died. It did not attack the door's bound. It found that a crafted manifest could still make the totals of records and bytes overflow.

## Crafted counts in a manifest

The manifest's counts were added up as they came, so a release build printed wrong totals and a debug build panicked. A count that was too low also made `restore` underflow.
A manifest whose totals overflow is now refused where it is read (`Archive::manifest`). `backup --verify` and `restore` also check each part's fences and counts against its entry before they use them, and before anything is written.
That costs one more pass over each part in memory. No format changed.

`a_manifest_whose_totals_overflow_is_refused` and `a_manifest_that_miscounts_a_part_is_refused`, in `crates/cli/tests/processes/backup_files.rs`, both saw the command panic without this.

A second reader checked, by reading only, that the comparison cannot refuse a sound backup. This build and `61b4a9f` both make every entry from the stored part, by the function that the comparison uses.

A third reader ran `backup --verify` and `restore --merge --partial` on 700 altered manifests with sound checksums, some with extreme numbers or repeated parts.
Neither command panicked or hung, and the cluster ended with just the backup's two records.
