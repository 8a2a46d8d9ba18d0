# Bug 25: giving up a damaged page destroyed the sound writes beside it

Status: partly fixed

## How it showed

An outside review damaged one page on all three replicas, and then wrote a new key into its leaf. The put was acknowledged, since a write needs no page. The command that `status` gave removed it.

## Cause

`delete --unreadable` emptied whole leaves, or put a laggard's older copy in their place. It never read their other pages, or the writes that were in no page yet.

## Fix

The command now always goes through `recovery/revert.rs`. It asks each replica for the sound part of each leaf (`Leaf::sound_part`), and lays them over each other: first the records beneath a damaged
page, then a laggard's copy, and last the puts and deletes above the damage, which are known to be the latest. The entry that replaces the leaf names the last change that was read, so it cannot undo a
later write. A leaf that has outgrown one frame is split and reverted in parts. If a laggard's copy is damaged too, `--without` still keeps its sound pages, but not the
entries that it has logged and not applied.

`remains --save` left out whole leaves in the same way, and then offered `--discard`. It now saves their sound parts. `vouch --accept-loss --unreadable` still passes over whole leaves, but it keeps
those replicas, so `remains` can save what is sound of them.

## Test

In `sim/tests/damage.rs`: `writes_that_were_acknowledged_beside_a_damaged_page_are_not_given_up_with_it`, `sound_writes_that_fill_several_frames_are_all_kept` and
`the_sound_pages_of_all_replicas_are_put_together` lost their records when the leaf was emptied, as before. `a_revert_does_not_undo_a_write_that_came_after_the_leaf_was_read` fails without the check of the last change.
`the_sound_writes_beside_a_damaged_page_of_a_returning_member_are_saved`, on real processes, did not get its record back from the backup.
`the_sound_pages_of_a_damaged_older_copy_are_kept` lost its record until the laggard was asked for its sound parts too.

## Cost

- Each leaf takes one read of every replica and one log entry, where a run of leaves used to be dropped unread. A plain `delete --from --to` still does that.
- A key whose latest write was in the damaged page may now go back to an earlier value, where it used to lose its record. `restore --merge` does not overwrite it. The command says so.
- If two replicas have different values for a key beneath their damaged pages, nothing says which is the later, and either may be kept.
- `GroupRequest::Revert` and its log entry have changed, and `RecoveryRequest::SoundPart` is new.

## Tests that changed

The simulator's operator gives leaves up as the command now does, and no longer with a range delete. So the history cannot expect those keys to be gone, as it used to. The second reading says what it expects instead.
`unreadable_leaves_in_a_handoff_can_be_emptied_whole` covers `--in-handoff` without `--unreadable`, which that operator no longer uses.

## Second reading

An independent reader found no way to undo a write that came after the damaged pages, and showed four cases in which a sound write is still given up. Each has a simulator test
that is expected to fail (`known_issue` in `damage.rs` and `status.rs`):

- A laggard's older value replaces a later one that lies in a sound page beneath the damaged one.
- A delete that one replica can read beneath its damaged page is undone by the older record of another. That key used to stay deleted, since the leaf was emptied.
- A damaged laggard's logged entries are dropped.
- A leaf of over 256 KiB in a handoff is refused. Leaves split at 32 KiB, so this is rare.

The first two need each page to carry the log index that it was written at, which changes the format. No fix was tried for any of the four. The command said only after its consent, and too mildly, that keys can go back.
It now says so first, and names deleted keys. That `vouch --accept-loss --unreadable` keeps the replica whose leaves it passed over is now asserted in `sim/tests/salvage.rs`.

The changed history was too loose: it excused every key in the range, even if the command changed nothing. It now excuses only the keys of a reversion that was sent, and none whose latest write
a replica has reported as readable (`concede_reversion`). With those writes left out on purpose, the history alone caught it.

Another reader read `concede_reversion` and ran nothing against it. It excuses fewer keys than the history did before it. But it takes the replicas' word for what they can read, and dates the loss at the reversion and not at the command's start.
So the history alone would not notice a write that every replica left out of its sound part.
