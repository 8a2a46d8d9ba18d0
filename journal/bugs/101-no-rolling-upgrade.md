# Bug 101: no build before format 7 can be upgraded a machine at a time

Status: closed. [Only the last release is supported](../one-release-to-live-beside.md), and it upgrades a machine at a time. Builds before format 7 still move by backup and restore.

## How it showed

In the story `upgrade-rolling` of [the check of the promises](../../docs/promises.md), machines of formats 6 and 7 refused each other. Groups stopped until the last machine was upgraded, and the step could not be taken back. Nothing was lost.
That breaks D50, by which neighbouring releases work together in both directions. A build of format 5, such as `61b4a9f`, is refused too, and so are its directories.

## Cause

[A new format should take two releases](../../docs/design/formats.md#the-machines-format): one that only reads it, and then one that writes it. Fixes of other bugs changed what machines send and store, and both formats
were written at once ([bug 67](67-format-number.md)). A build of format 6 reads only 6, and this one writes 7.

## Why it is not fixed

The old programs refuse any peer that writes a format which they do not read, and they cannot be changed. To be admitted, this build would have to write format 6. To only say so in its greeting would have the two misread each other's queries, which breaks the other half of D50.

Really writing format 6 means doing without all that format 7 added, which includes the roster's record of a `vouch` ([bug 10](10-original-after-a-vouch.md)) and the fixes of bugs 48 and 62. The first of those keeps an old disk from serving old values (B17). So no single build can both work with the old ones (D50) and keep B17.
So a release in between would be one with those bugs back in it, and with a second encoding of each changed message. We chose the data over that: those directories are refused untouched ([bug 102](102-upgrade-leaves-different-rosters.md)), and their records come over by backup and restore.
A bridge from format 5 would also have to do without the fixes of format 6, and could serve only one build, such as `61b4a9f`, since those that wrote that format did not all encode it alike.

[The manual](../../docs/operations.md#upgrading) has the steps. From format 7 on, a cluster [upgrades a machine at a time](../rolling-upgrade.md).

## Test

`known_101_a_peer_of_the_previous_release_is_admitted`, in `server/tests/server/versions.rs`, greets a real node as a machine of format 6 does. It is expected to fail.

## Second reading

This file said for a while that no fix is possible, and an independent reader did not accept that. D50 and B17 conflict for any one build, but releases in between could keep D50 at each step, with no bug that the old program lacks, and end in one that keeps both.
Nobody has tried to make them. Leaving them out is a choice about cost, so the bug is open.
