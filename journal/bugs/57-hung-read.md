# Bug 57: one hung read blocked its keys for good, and leaked every freed page

Status: fixed

## How it showed

An outside review made one block of a leader's disk hang, under other reads. Every lookup of its keys failed while `status` said that all was well, and that machine's file of pages grew without end.

## Cause

A disk counted as hung only while no read at all finished, and a page as damaged only once its read had failed. A read also held back every page that was freed after it began.

## Fix

A read is *stuck* once one that began two seconds later has finished. Its page then counts as damaged, and is fetched from a peer. A plain timeout would take a long queue for damage. If there is no later read,
the machine writes a canary page and reads that. A read that has been stuck for five seconds makes the disk count as hung until it ends. A read holds back only its own page.

## Test

`pages_whose_reads_never_end_are_fetched_from_a_peer_and_their_disks_are_reported` and `a_page_whose_read_hangs_on_every_replica_is_reported_and_can_be_given_up`, in `sim/tests/sim/damage.rs`. Without the fix the
first had no page repaired, and the second was given no command. `a_read_that_never_ends_holds_back_no_other_page`, in `disk/src/store/directory.rs`, got no page back.

## Cost

One read that never ends is enough for a machine to give up its leads, and to be replaced after `repair-after`. Each read of a page takes one more lock twice. No format has changed.

## Second reading

An independent reader broke the fix. A read from the system's cache overtakes one that waits for the device. So when all reads from the devices of three real processes stalled, `status` advised giving up sound
records after 11 s, in both of two runs. A replica now reports no unreadable leaves, and gives out no sound parts, while it has a stuck read that no canary has overtaken (`Pages::may_have_stalled`).
Two runs of 40 s then gave no such advice. The price is that a machine which cannot store a canary withholds that advice for as long as one of its reads is stuck.

The tests are `pages_are_not_offered_to_be_given_up_while_their_devices_may_have_stalled` in `sim/tests/sim/damage.rs`, which was given the advice without the check, and a unit test in `pages.rs`.
By reading, a late read cannot be of a reused extent: it pins its own until it ends, and the checksum covers the page's id.

Another reader read that change, ran nothing against it, and found no hole. A holder that answers `Busy` keeps its leaf from being reverted, and a page whose read ends is no longer counted as damaged.
