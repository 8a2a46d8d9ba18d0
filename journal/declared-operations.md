# One place for an operation

## The problem

The commits that added fills, the feed and counts changed 30, 53 and 57 source files. `Op::is_read` was defined by exclusion, so a new operation counted as a read whose
key was elsewhere. Roles, the forecast of replies, the client's windows, the traffic counters, the read backlog, follower reads and the gateway each had a list of
operations of their own. `handle_query` had 162 lines, in which checks and the names of operations alternated.

## Options

| | For | Against |
|---|---|---|
| A trait, with a type for each operation | The usual answer, and all of an operation is in one `impl` | `Op` is named in over 400 places, and its variants are format 9's bytes. The trait would span `wire`, `access` and `protocol`, which cannot see each other. Not built |
| A macro or a table that generates the matches | One line for each operation | Errors and searches end in the macro, and the test of formats reads the enums from the source. Not built |
| A method with an exhaustive match for each property | Plain | Six matches to edit, and an operation is still described in six places. Not built |
| **One match that returns a `Declaration`** | An operation is one struct with no default, and callers go by small enums that they match in full | It must cost nothing to build for one field |

We chose the last. The declaration borrows from the operation and is always inlined, so the compiler keeps only the field that is read. That is why `Keys::Rows` holds the fill and not its range.

Access and the right that a role needs were two fields at first. They could only have disagreed, so they are one.

## What it cost

`pipelined_cost` under callgrind, in a release build, as the difference between 600,000 and 200,000 operations of the standard workload:

| | Instructions an operation |
|---|---|
| Before | 11,281 |
| With the declarations and the gates, and without the branches for formats 7 and 8 | 11,135 |

The three changes were measured only together. The example runs the machines and the client's router, and not the server's threads or the roles.

## The traces

We compared the whole output of `rightlink-sim --trace --messages`, before and after, for the seeds 0 to 15 and the seeds 1 to 3 of each of the nine kinds. All 43 were the same.
That made us keep two oddities: a fill presents receipts for its first key only, and the check for an expired put comes between two that belong together.

The lists did differ in one place. `PutIfAbsent` was the only put that did not wait for a leaf with too many pages. We changed that after the comparison. It reads its leaf in any case, and we found no harm that it did.

## The trial

[patches/size-operation.patch](patches/size-operation.patch) adds a read that returns a value's length. It changes 14 source files: four in `wire`, one in `protocol`, one in the Rust client, two in the program,
two for gRPC and four for Python. A read with a module of its own in `protocol` would change 16, or 12 without Python. Two mocks in tests also listed every operation, and no longer do.

On real processes, with no line written for any of this, it went through a proxy, was denied to another depot's scanner and allowed to a reader, was refused in the index's range, and was refused in format 9 with the advice to finalize.

We did not try a write. One with a new effect must still be taught to the feed's tail, to `Growth` and to `Undecided`, which go by the log's commands and not by operations.

## A group that is still in an old format

A finalization looks only at groups that have a leader, so a group of format 7 or 8 can outlive it. Parking requests in `handle_query` would have left handoffs, chores and follower reads each with a check of its own.
All of those already wait for `Core::is_current`, so such a leader is simply not current, and proposes nothing but the format.

## The rules at the place of applying

Only six of the twelve rules can be seen where an entry is applied. Rules 6 and 11 cost a comparison an entry, and are asserted in every build. Rules 1, 2, 8 and 10 are checked around each command by
`ops/rules.rs`, in debug builds only: they would cost a write two more lookups, and a wrong assertion there would stop all three replicas at the same entry, again after each restart. They are also off while a bug is
planted, or they would hide whether the simulator's own judges notice it. They found nothing in 324 runs of seeds.

# Typed reasons

Thirteen failures were told from the others by their words, in the router, the Rust client, the gateway, four commands, the load generator and the Go example.

| Question | Options | Choice |
|---|---|---|
| What carries it | New kinds; a field beside the kind | A field. `49cb1986` takes a kind that it does not know for an unknown outcome |
| Between machines | A tagged field; a variant of `Answer` | The variant, in format 10. `Failure` is in `wire`, below the crate that has tagged fields |
| No reason | One value; `UNSTATED` and `OTHER` | Two. With one, the words of every ordinary failure would still have been read |
| In `client::Error` | A new field in each variant; a richer type for `reason` | The type. A field breaks every pattern that names `reason` without `..`. With `Explanation`, only code that builds an error or needs a `String` changes |

**What went wrong.** A search that had lapsed made its failure of `Failure::lapsed().message`. The words were the same, so the tests of that area passed, but the reason was gone, and with it the stamp that such a
response must bring. It was committed before the traces had been compared, and three scripts failed. 20 of the 43 traces differed, and the first line of the difference showed the cause. With the fix all 43 are the same, apart from the new field.
`Failure::new` now asserts, in debug builds, that frozen words and their reason come together.

Three places still look for "Nothing was changed." in a message, only to avoid saying it twice or wrongly. The audit's recorder reads the words of an expired put, since the promise that it checks is about them.
