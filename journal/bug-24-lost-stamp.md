# Bug 24: a lost stamp discarded a sound store

Status: partly fixed

## How it showed

An outside review zeroed the 8 KiB file `stamp` on two machines. Both set their whole stores aside, or deleted them if the disk was nearly full.

## Cause

Nothing else says which commit of the index counts, and the stamp's two copies were neighbouring sectors of one file.

## Fix

The stamp is also kept in `stamp.mirror`, which is written before a commit is reported. A start uses it if the stamp is lost or leads to no sound index.
A store is now set aside only if both files of the stamp, or both of the index, are damaged.

## Test

`damaged_store::either_file_of_the_stamp_is_enough_and_restores_the_other`. Without the fix the store was empty.

## Tests that changed

Four tests that demand that a lost, old or foreign stamp is noticed now do that to both files: `a_missing_index_or_stamp_is_damage`,
`a_stamp_that_has_gone_back_or_is_another_disks_is_noticed`, `a_stamp_that_is_one_commit_behind_hides_no_batch` and `a_power_cut_during_a_repair_does_not_hide_the_damage`.
`either_copy_of_a_note_is_enough` removes the mirror, so that it still tests the copies.

## Cost

Speed: two more small syncs for each checkpoint. Format: one more file.

## Second reading

An independent reader found the changed tests as strict as before. But a start on a full disk still deleted an unusable store, before it knew of any other copy. The store is now always set aside,
and may be given up only once enough sound members of each of the machine's groups have answered to rebuild it. `recovery::what_was_set_aside_is_kept_on_a_full_disk_until_it_is_released` failed
without that, and `races::set_aside` tests when the files are released. `what_was_set_aside_gives_way_to_the_copy_that_replaces_it` now releases them first.
The cost is that a start fails on a disk with no room at all, even without its ballast, until an operator makes some.

The log's head had the same weakness, and its loss cut the whole log. It is now also kept in `log.head.mirror`, at two more small syncs for each start and each change of the log's length.
And a stamp that could not be read failed the start although its mirror was sound. `damaged_log::either_file_of_the_head_is_enough_and_restores_the_other` and
`recovery::a_start_needs_only_one_readable_file_of_a_note` failed first. Two tests that lose the head now lose both its files (`a_missing_file_of_the_log_is_damage_and_spares_the_store`,
`a_power_cut_during_a_repair_does_not_hide_the_damage`). Four tests of a note's two copies now remove the mirror, which would hide a failure (`either_copy_of_a_note_is_enough`,
`the_scrub_repairs_one_copy_before_the_other_is_damaged`, `a_torn_copy_of_a_note_is_repaired_before_the_other_is_written_over`, `a_lost_write_of_one_copy_of_a_note_costs_nothing`).
The disk's seeds let the log wait for a stalled repair of the head's mirror, as they did for the head.

A further reader found that a start which set a store aside still deleted the one before it, released or not. So a fault that struck twice put an empty store in the place of the last copy. The earlier files now stay, with a number
after their names, and take room until the disk is full and they are released. `recovery::what_was_set_aside_is_kept_when_the_next_store_is_set_aside_too` failed without that.

The mirrors held. That reader removed each file of the stamp and of the head after each power cut of `crashes::a_power_cut_at_any_moment_loses_nothing_that_was_confirmed`, and nothing was lost. The test now does so after every fifth cut.
The tests that changed for the mirrors are as strict as before.

The last reader read the numbering for a crash between any two steps, ran nothing, and found no way to overwrite a file. Each name takes its own next free number, so the files of one store can end in different numbers if an earlier store lacked one.

## What is left

The review also found that `status` does not mention the files in `damaged/`, and that no command reads them. That is still so, and no fix was tried. It now takes the loss of both files of the stamp, or of the same block in both
copies of the index, on two machines. `tests/known-issues/24-status-is-silent-about-damaged-files.py` shows it.
