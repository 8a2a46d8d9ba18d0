# Bug 11: an interrupted erasure revived a drained founder as a cluster of one

Status: fixed

## How it showed

An outside review killed a drained founder while it erased its directory. Restarted, it ran for ever, and `status` advised accepting a loss.

## Cause

The data went first, and left an identity whose roster was from when the machine was alone. It had said farewell, so nobody called it.

## Fix

An erasure begins with a durable note, `data-CLUSTER-MACHINE.drained`, and removes that last. A start that finds it finishes the erasure and exits with 0.

## Test

`startup::an_erasure_that_was_interrupted_is_finished_by_the_next_start`, in which the node ran on without the fix. `directory::tests` checks that the note comes first.

## Cost

None.

## Second reading

An independent reader traced a crash after each step of the erasure, and found nothing. That was by reading only.
