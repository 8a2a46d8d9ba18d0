# Bug 825: `where` at a machine whose own groups were down left out scans that it could read

Status: fixed

Found by an independent test of the fix of bug 709, which had caused it. No release had it.

## How it showed

Two of nine machines were killed, and one of a parcel's two scans was in their groups. At the third member, `where --max-staleness` gave neither scan, and said that the entries could not be read. Other machines gave the one that was left.

## Cause

A machine that may be cut off ended a lookup at the first search that failed before a scan had been found. A search for a group that is known to be down fails first.

## Fix

It does so only if none of the lookup's searches has been answered, and no other could give a scan.

## Cost

None.

## Test

The script `index-is-read-at-a-machine-whose-groups-are-down`.
