# Bulk loading

`import` stored 300,000 sorted records a second, and 80,000 shuffled ones. `restore` stored 450,000. Each record was a request of its own, with an id, a waiter and a reply. A shuffled input was stored one stretch
at a time, all over the tree. One thread parsed the input, twice.

## A batch for a vacant range

`Write::Fill` has up to 64 KiB of ascending rows. It is a conditional write: the leader takes it if the range from its first key to its last lies in one leaf and has no record. Otherwise the answer is `Kept`, and
the loader sends those records singly, as before. The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| A batch of ordinary puts, applied as far as the group's keys go, with a cursor | `restore` would need a second kind that judges each key. A sparse batch would touch hundreds of cold leaves, past the checks on page stacks and on damage. Roles that may only add, and retention, would need an answer for each row |
| Whole leaves, adopted as a recovery's are | A client would choose fences and versions, and the revisions and the feed would need a second way in |
| A batch that is declined whenever anything is unusual | It is no faster than before where the cluster has records already, and each declined batch is sent in vain |

So one write serves both commands, and its retries, its limits on memory and its race with unapplied puts are those of any conditional write. The leaf can still split inside the range before the command is applied,
so each replica checks the fences again, and stores all rows or none. A cluster in format 7 and an old proxy refuse it as invalid, and get single puts.

## Sorting

Lines go straight out while their keys ascend, so a sorted input of any length needs no temporary file. From the first line that does not, they are sorted in runs of 128 MiB, and merged. After 32 runs the section is
stored and another begins, which bounds the temporary files at 4 GiB. A later section lies among the records of the earlier ones, so it goes in single puts, though in key order.

- Only the last line of a key in a section is sent. The others still count as imported, or as left out if that one has expired.
- A full `TMPDIR` is an error. Ending the section there would have let the import go on, but its stretches would then differ from run to run. Their digests are the sessions by which a repeat shuts out the late puts of a failed run.
- Each record's write id depends on its place in the stretch, whether or not its batch was taken. Two imports of one input that share their numbers must mean the same write by each.
- Lines are parsed on up to eight threads. One thread still finds where they end, since a quoted field of CSV may span lines.

## Figures

These are thousands of records a second from `tools/measure/bulk`: 3 million records, three nodes on 8 cores, and every record compared afterwards.

| | Sorted | Shuffled | `restore` |
|---|---|---|---|
| `53923e61`, quiet 32-core EPYC, one run | not kept | not kept | 645 |
| `23a3ddfd`, the same sitting | not kept | not kept | 1,534 and 1,423 |
| `f1e1af3d`, such a machine, one run | 1,016 | 668 | 1,491 |
| The first build with batches, on a computer with a load of 17 to 42, one run | 556 | 480 | 1,110 |
| The same build, with a load of 107 and its data in memory | 525 | 580 | 679 |

A filter on the output dropped the quiet runs' figures for `import`, so the later run, at 3.4 and 8.4 times the rates at the top of this page, has no run of the release beside it. That first build also lacks the append without a search, which was 8% of the nodes' samples.
A sorted import is half as fast as a restore. It reads its input through once before it sends anything, and parsing cost about 2 µs a record for the two passes.

By hand, shuffled inputs with a tenth of their keys repeated were stored exactly: while two nodes were killed in turn, twice over, into nodes of `53923e61`, and with values of 4 and 60 KB. No input was long enough for a second section.

## Replaced tests

- `a_repeated_key_waits_for_its_earlier_write` tested a mechanism that is gone: no stretch has a key twice. `other_lines_are_sorted_and_wait_for_those_before_and_only_the_last_of_a_key_stays` and the process tests of "the last line wins" cover its purpose.
  That also replaces `a_stretch_has_a_range_of_its_own_only_if_no_earlier_line_can_share_a_key_with_it`.
- `after_a_failure_what_was_sent_is_awaited_and_no_more_is_sent` fills its window by bytes, where it used a repeated key.
- The two tests `the_puts_of_a_failed_import_do_not_undo_its_repeat…` delayed the put of a line that a later one corrected. That put is no longer sent, so they would have passed whatever happened. They now change the record after the repeat, and
  demand that the late put, or batch, leaves it so.

The simulator's seeds send no batches. `machine/races/fills.rs` has their races, one by one.
