# Bug 807: the manual's simple way lost a batch

Status: fixed

## How it showed

An independent test of what callers can see found it. A program that followed it took a `Batch` for stored because the call ended with OK. With a group down, 0 of its 100 scans were.

## Cause

The warning that each operation has a result of its own was in the part that the reader was told to skip.

## Fix

The simple way now says to look at each result, and to send the failed operations again. The call itself is unchanged, since released programs rely on its results.

## Cost

None.

## Test

None. Only the manual has changed.
