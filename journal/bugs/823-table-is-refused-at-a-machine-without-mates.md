# Bug 823: a machine whose own groups were down refused to look a table up

Status: fixed

Found by an independent test of the fix of bug 706, which had caused it. No release had it.

## How it showed

Two of nine machines were killed. At the third member of their groups, `get` worked, but `get --table loads` mostly exited with 3, although the table was in a group that served. With the roster's group down too, it always did.

## Cause

A machine that heard no majority of its own groups counted as cut off, except in the instant when the roster's leader had confirmed its copy.

## Fix

A confirmation now counts for a second, and so does an answer from the leader of any group. While such a machine waits for the roster's leader, it asks a few other groups who leads them.

## Cost

A machine that really is cut off takes 200 ms to refuse a name.

## Test

The script `tables-are-found-at-a-machine-whose-groups-are-down`.
