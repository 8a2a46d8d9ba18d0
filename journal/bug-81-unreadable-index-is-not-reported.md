# Bug 81: `status` says that all is well of a node whose index is unreadable

Status: not tried

## How it showed

An outside review suspected it. With every read of both copies of one node's index failing, that node logged `index_unreadable`, and `status` said "All is well".

## Cause

The event is only logged. A machine's status has no field for it.

## Fix

None was tried. The machine should report it, and `status` should advise a drain.

## Test

`tests/known-issues/81-status-is-silent-about-an-unreadable-index.py` is expected to fail. In its control one copy stays readable.

## Cost

None, since nothing was changed.
