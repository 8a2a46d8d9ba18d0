# Bug 51: idle connections and small range deletes held memory without a bound

Status: fixed

## How it showed

In an outside review 900 idle connections of one scanner, each with one byte of a request pending, held 900 MiB. And 20,000 range deletes of one key, each followed by a put,
left 530 MiB on every replica, also after a restart.

## Cause

The first byte of a frame kept the whole buffer of the frame before it, and was charged as one byte. A range delete cut the tree at both its bounds, and only empty leaves are merged.

## Fix

A connection is charged for all that its input buffer has held, and moves the beginning of a frame to a buffer of its own. Its output buffer shrinks as it is sent.
Every connection is also charged for what it takes while idle, since a machine may be allowed a million files.

A range delete that would add leaves cuts none if the leaves around it are on average less than an eighth full. The leader then reads the leaf, and logs the keys to remove,
with those that its own proposals are about to store. If part of the range has moved by the time that this is applied, the step is answered `BUSY` and changes nothing.
Memory still grows with the leaves that stored records need, which is bug 71.

## Test

| Test | Without the fix |
|---|---|
| `the_first_byte_of_a_frame_does_not_keep_the_buffer_of_the_last` | The buffer was still shared |
| `idle_connections_are_charged_however_many_files_there_are` | The party got seven eighths of a million |
| `small_range_deletes_do_not_leave_a_leaf_for_each_record` | There was a leaf for each record, or more |

`a_range_delete_that_cuts_no_leaf_removes_exactly_its_keys` guards the new step, and fails if it leaves out the keys of the proposals.

## Cost

With TLS one name can have 10,240 native connections to a machine, or 3,400 for gRPC and HTTP. There is a new command in the log. Among small leaves, a range delete that lies within one or two of them must read them.

## Second reading

An independent reader found that the first form of the step could be starved. It was refused whenever its leaf had changed while it waited in the log, so steady puts to that leaf kept it from ever ending. It now names the keys
of the proposals before it. `a_range_delete_that_cuts_no_leaf_is_not_starved_by_puts_to_that_leaf` was still being tried without this.

The simulator's leaves are too small to be an eighth full, so its seeds had no reason to take this step. `range_deletes_that_cut_no_leaf_remove_exactly_their_keys_through_faults_splits_merges_and_moves` now makes every
range delete take it that would add a leaf. The first form passed 400 such seeds and the present one 1,200. With one key left out of each step, the judge of histories objects.

Two tests in `door/quota.rs` now pass zero as the idle cost of a connection. They count connections and bytes as before, and another test covers that cost.
