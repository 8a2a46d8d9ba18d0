# Bug 24: a lost stamp discarded a sound store

Status: fixed

## How it showed

An outside review zeroed the 8 KiB file `stamp` on two machines. Both set their whole stores aside in `damaged/`, or deleted them if the disk was nearly full. `status` did not mention those files, and no command read them.

Independent readers of the first fixes found that a start on a full disk still deleted an unusable store, that a second such start deleted the first one's files, that the log's head had the same weakness as the stamp,
and that a stamp which could not be read failed the start although its mirror was sound.

## Cause

Nothing else said which commit of the index counts, and the stamp's two copies were neighbouring sectors of one file.

## Fix

- The stamp and the log's head each have a mirror, which is written before a commit is reported.
- If both files of the stamp are lost, the start searches the index for the last commit. Each manifest names the start that wrote it, and the log's head names the last start, so a commit that never counted is not taken.
  The store is kept if the log goes on from that commit. The machine counts as damaged, so it must catch up before it votes, but a recovery reads its records.
- A store that is unusable is always set aside, beside any earlier one. It is given up only on a full disk, once enough sound members of each of the machine's groups have answered to rebuild it.
- `status` names each machine that keeps such files. That is a problem, listed before the advice, while a group is stopped or a leaf is unreadable. Otherwise it is a note.

A sound store is still set aside if both files of the stamp are intact but old, or another disk's. [docs/design/storage.md](../../docs/design/storage.md#what-a-fault-costs) says how to put it back.
A store whose index is damaged in both copies is not sound, and no command reads what is left of it.

## Test

`damaged_store::either_file_of_the_stamp_is_enough_and_restores_the_other` and `a_missing_stamp_is_damage_and_spares_the_store` found the store empty without the fix.
On real processes, `damaged_files::a_write_outlives_the_stamps_of_both_machines_that_have_it` lost its write, and `status_names_the_stores_that_were_set_aside_before_it_advises_accepting_a_loss` found no warning.
`a_commit_that_never_counted_is_not_taken_for_a_lost_stamps` fails if the manifests of earlier starts are accepted. `crashes::a_power_cut_at_any_moment_loses_nothing_that_was_confirmed` also removes both files of the stamp after each cut,
and each single file of the stamp and the head after every fifth.

The readers' findings have `recovery::what_was_set_aside_is_kept_on_a_full_disk_until_it_is_released`, `what_was_set_aside_is_kept_when_the_next_store_is_set_aside_too`, `a_start_needs_only_one_readable_file_of_a_note`
and `damaged_log::either_file_of_the_head_is_enough_and_restores_the_other`, each of which failed first.

## Tests that changed

- `a_missing_index_or_stamp_is_damage` is now two tests. For the stamp it demanded an empty store, and now demands the whole store. Both still demand that the damage is reported.
- Tests that lose, age or swap the stamp or the head now do that to both files, and tests of a note's two copies remove the mirror, which would hide a failure. An independent reader found them as strict as before.
- `what_was_set_aside_gives_way_to_the_copy_that_replaces_it` releases the files first. The disk's seeds let the log wait for a stalled repair of the head's mirror, as they did for the head.

## Cost

- Speed: two more small syncs for each checkpoint, each start and each change of the log's length. A start without a stamp reads both copies of the index whole.
- Availability: a start that must set a store aside fails on a disk with no room at all, until an operator makes some.
- Format: two more files, and new fields in the manifest, the log's head and a machine's status.

## A reading of the search for the last commit

An independent reader went through crashes at each step of a start without a stamp, a torn last commit, and an index or a log that is older than the other, by reading, and found no loss. With the search turned off, its tests fail.
The steps for putting a store back had been tested only on the disk's files. `damaged_files::a_write_is_kept_if_the_stores_that_were_set_aside_are_put_back` now follows them on real processes that have run on empty stores meanwhile, and the write is kept.
The change to `crashes.rs` had loosened it, and it is [strict again](../replaced-tests.md#tests-of-damaged-pages-and-stamps).
