# Bug 25: giving up a damaged page destroyed the sound writes beside it

Status: fixed

## How it showed

An outside review damaged one page on all three replicas, and then wrote a new key into its leaf. The put was acknowledged, since a write needs no page. The command that `status` gave removed it.

A first fix laid the replicas' sound pages over each other. An independent reader showed that it could replace a sound write by another replica's older value, bring back a deleted key, drop what a damaged
laggard had only logged, and refuse a leaf of over 256 KiB in a handoff.

## Cause

`delete --unreadable` emptied whole leaves, or put a laggard's older copy in their place. Nothing dated a page, so the pages of different replicas could not be put in order.

## Fix

A leaf now notes, for each of its pages, the log entry that had last changed it. So each replica can say which spans of the log it can still read (`Leaf::sound_part`). A write is known to be the latest if
sound spans, of any current replicas, cover the whole log after it (`recovery/sound_parts.rs`). The command keeps exactly those writes.

Any other record that can be read may have been replaced or deleted by a damaged page, and nothing can tell. The command leaves such a leaf as it is and names it, until the operator adds `--doubtful keep` or `--doubtful drop`.
With `keep`, the newest readable write to each key wins, be it a put or a delete. A laggard is read in the same way, with the entries that it has logged and not applied, and all its records are doubtful. A replica with another history refuses to be read.

The entry that replaces a leaf names the last change that was read, so it cannot undo a later write. A leaf that is too large for one entry is split. One in a handoff cannot be, so the group gathers its parts and applies them together.
`remains --save` saves the sound parts of damaged leaves. `vouch --accept-loss --unreadable` passes over whole leaves, but keeps those replicas for `remains`.

## Test

In `sim/tests/sim/damage.rs`, `writes_that_were_acknowledged_beside_a_damaged_page_are_not_given_up_with_it` lost its records while leaves were emptied. These failed with the first fix, and were marked as expected to:
`an_older_copy_does_not_undo_a_sound_write_beneath_a_damaged_page`, `a_delete_that_one_replica_can_read_beneath_a_damaged_page_is_kept`, `the_log_of_a_damaged_older_copy_is_kept`, and
`a_large_leaf_in_a_handoff_can_be_reverted` in `status.rs`. `no_key_goes_back_and_no_sound_record_is_given_up_unless_the_operator_says_so` fails if the command does not wait for the choice.
The tests of `sound_parts.rs` compare 5,000 random stacks of pages with the log that made them, and cover a replica that has yet to apply a merge.

## Cost

- Where there are doubtful records, the operator must run the command twice, and the leaf stays unreadable meanwhile.
- Each leaf takes one read of every replica and one log entry, where a run of leaves used to be dropped unread. A plain `delete --from --to` still does that.
- Memory: 8 bytes for each leaf, and 8 for each of its pages.
- Format: a leaf's row and a group's ledger have new fields. `GroupRequest::Revert` and the answer to `OlderCopy` have changed, and `RecoveryRequest::SoundPart` is new.

## Tests that changed

- The simulator's operator gives leaves up as the command does, with `--doubtful keep`, and no longer with a range delete. Its history excuses only the keys of a reversion that was sent, and none whose latest write a replica has
  reported as readable (`concede_reversion`). A reader noted that this takes the replicas' word for what they can read. `unreadable_leaves_in_a_handoff_can_be_emptied_whole` covers `--in-handoff` alone.
- `older_copy.rs`, on real processes, expected the command that `status` gives to go back to the older copy. It now demands that the command asks first, and then that the same record is kept.
- `follow_advice` in `damage.rs` gives no choice, so its tests now also show that their records are not doubtful.

## A reading of this fix

An independent reader broke `--doubtful keep`. A laggard's copy was dated by the last entry of its log that touched the leaf, even if the group had replaced that entry. A leader that was cut off under heavy writes has many such entries.
Its copy then seemed newer than a sound page of the current replicas, so an acknowledged write in that page was undone.

The command now fetches the group's history of terms from the current replicas, and a laggard leaves out its entries from the first that differs. `entries_that_only_a_deposed_leader_logged_do_not_undo_a_sound_write` lost the write without this.
It costs one more round trip for each run, `RecoveryRequest::History`, and a field in `OlderCopy`.

By reading, the same reader followed the dates of pages through splits, merges, range deletes, expiry, snapshots, handoffs and repairs, and found no way for an old record to count as the latest. It suspected the date of a repaired page, which the next section is about.

## A repaired page passed for older than it was

A repair gives a leaf a peer's records as of some entry, but the new page kept the date of the damaged one, and the leaf's later pages stayed above it. If one of those went bad before the leaf was rewritten, the pages in between
hid the repaired page's newer values. The replica then offered an older record as the newest that could be read. A second independent reader reproduced this with `a_repaired_page_counts_as_newer_than_the_pages_whose_writes_it_has`,
in `protocol/src/machine/races/mending.rs`.

The repaired page is now dated by the peer's entry, and replaces every page up to that entry (`Leaf::mend`). That is sound only if the peer's records are of the whole leaf and from after its last merge, so others are not used.
Without that condition, the file's other two tests lose a write and bring back a cleared record. The cost is that a repair which races with a merge is asked for again, about twenty requests later. No format or protocol changed.

The same reader followed the comparison of a laggard's log with the group's history through a term that only the laggard began, a term that the group ended sooner, and a holder that is behind, and found no hole.

A third reader followed the new repair through a peer that is ahead or behind, a split, a range delete and a merge, and found no fault. The first test failed with the old repair, and the other two without the condition.
