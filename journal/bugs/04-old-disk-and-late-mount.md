# Bug 4: an old disk and a late mount outvoted the intact disk

Status: fixed

## How it showed

In an outside review, one machine rebooted on an old copy, and another started before its volume was mounted. With all three up, the group served the old value, and overruled the intact disk when that came back.

## Cause

A disk counted as a sound witness unless it was *known* to have lost data. After a reboot, and with no watermark, nothing is known.

## Fix

A disk that no mark, watermark, token or operator speaks for counts among those that may have forgotten (`Inquiry::may_have_forgotten`). One in a group of three still heals by itself. Two wait, and `status` asks for `vouch`.

By itself that would make every power cut need an operator. So every machine now keeps a watermark, by default in the user's state directory (`server/src/identity/default_watermark.rs`). We rejected a place beside the
data directory: that is usually the same volume, and would be copied with it. A machine that can keep none says so in its log and in `status`.

## Test

The script `rule9-old-disk-and-late-mount`. With the planted bug `UnmarkedDiskIsSound`, which is the old rule, an entry that was applied is replaced by another.
`rule9-reboots-need-no-operator` and `a_node_keeps_a_watermark_in_the_users_state_directory_unless_it_is_told_otherwise` hold the default to its promise.

## Cost

- Every batch of writes waits for a second sync. [We had measured](../two-of-three.md#what-it-costs) 0.1 to 1.6 ms more at the median, and up to a fifth more CPU. We did not measure again.
- Two members that lose their watermarks at once need `vouch`, and so does the machine of a cluster of one. A container needs a lasting volume for its watermark.
- Founders that lose power before their first sync count as disks that may have forgotten.

## Tests that changed

- Simulated machines keep watermarks by default, as real ones do. So that old disks still go undetected, the scripts `rule9-*` and `rule12-*` that had none say `watermarks=false`, and in seeds two harmed disks in three lose their
  watermark or go back with it. `old_rosters.rs`, `sole_voters.rs`, one test of `restarts.rs` and one of the processes' `reboots.rs` restore the watermark with the disk.
- The model's checks that had no watermarks now have ones that may be restored with the disk, which lets the same old disks pass for sound. Two new checks have none. The flaw `WatermarkGoesBack` is now `WatermarkExcusesSilence`.
- Six scripts in which two or more machines reboot with no operator now have the default watermarks: `rule9-power-cut`, `-long-uncommitted-tail`, `-vouch-while-catching-up`, `-token-none-when-all-stop`,
  `-token-holder-reports-for-the-stopped` and `rule12-missing-mounts`. `rule12-leftovers-under-the-mount-point` still has none, and vouches.
- In four scripts a copy replaced a machine with a stand-in as its witness, which is now refused. They use an image with its watermark, which still gets that far, and vouch at the end:
  `rule9-stand-in-spends-the-token` and the three `rule12-stand-in-*witnessed-*`.
- In the seeds of `reboots.rs`, a lost watermark counts as the one injury that is allowed at a time. Seeds beyond the promise used to lose disks only in sight of a mark, and now do so at any time.

## Second reading

An independent reader tested the promise that no operator is needed. The simulator played 400 seeds of each of three kinds, with default settings and no `vouch`: process crashes and clean stops in any order; the same with power cuts,
of one machine and of all; and repeated clean reboots while a member was down, paused or cut off. The first two had one to eight machines, with joins and drains. Every cluster settled with a correct history.

A fourth kind crashed all the founders in the first 300 ms. Of 400 seeds, 127 needed an operator, because founders had not synced their first batch. Such a cluster has acknowledged no write. That is [bug 82](82-founders-lose-power.md).

The fix held for a copy of the data directory. With an image in its place, [it did not](05-restored-image.md).

The reader also checked the tests that changed for this bug and for bug 5. Every check of an answer or a lost write is as strict as before, and the seeds' disks are harmed in more ways. The added `vouch` commands come where the new rule demands one.
Two things had lost cover. The only test of the note "No watermark" had been turned round, so `machines_that_keep_no_watermark_are_noted` now holds it. And no seed runs a whole cluster without watermarks any more: only scripts do, and we left it so.
