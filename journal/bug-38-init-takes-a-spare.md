# Bug 38: `init` founded a second cluster on a spare of a live one

Status: partly fixed

## How it showed

An outside review ran `init` on a spare that was asking to join a cluster whose roster had no majority. It exited with 0, and the spare then served an empty cluster of its own.

## Cause

The thread that applies to the seeds had learnt their cluster, but the code that answers `init` had copied that field before.

## Fix

Both share one cell, which is set once: by a seed's answer, by an application, or by a founding. A machine that has chosen a cluster refuses `init` for any other, already at its first question.
A spare that has reached none of its seeds cannot tell them from founders that have yet to start, and still accepts `init`. `--cluster-id` covers that case.
`tests/known-issues/38-init-takes-a-spare-that-hears-nobody.py` shows it. No fix was tried for it.

## Test

`waiting::a_spare_that_is_asking_to_join_a_cluster_founds_no_other` in the server's tests. Without the fix the spare went on offering itself as a founder.

## Cost

None.

## Second reading

An independent reader read the change and found no fault, but ran no cases of its own.
