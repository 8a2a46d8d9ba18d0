# Bug 5: a machine that was restored with its watermark was believed

Status: fixed as far as any protocol can be. [The last section](#waiting-for-witnesses) has the last change. The cases below that involve a token [ended when tokens were deleted](../two-proofs.md).

[Receipts](../receipts.md) now detect most of what is left.

## How it showed

An outside review restored an image of a whole machine while the only other holder of a write was paused. Two seconds later the image and the third member served without that write.
Independent readers then found the same loss with the other holder's disk lost or unmounted, and with a replaced process that woke holding the image's token.

## Cause

A watermark stood in for the word of a voter that was silent or had forgotten, although it may have gone back with the disk.

## Fix

A watermark makes a disk a sound witness, and excuses no other voter (`replica/identity/trust.rs`, `replica/identity/rejoin.rs`). Beside a voter that may have forgotten, one of the disks for which only a watermark speaks counts as
forgetful too, unless that voter is catching up and some log is as new as its goal. An operator whose machines are never restored from images can have the old rule with `--trust-watermark`.
The holder of a token forgets it after a pause of five seconds, and takes none that was sent before it woke: the message must repeat a nonce that the holder has drawn since (`replica/identity/token.rs`).

A first fix had marks record what was committed, so that a lost disk's watermark gave the image away. Readers broke it three times: by a clean stop, by a start that waited in vain, and by a machine with no replica.
It also missed the last write, and a watermark that was lost too. The present rule needs no such record, which was taken out. So was the rule by which a start on an empty directory spoiled the real disk's proof when it witnessed
a replacement: no replacement can now succeed on its word. The models have neither the new rule, nor the pause, nor the nonce.

No fix is possible for two images, or for an image beside a replaced holder that noticed no pause. [The arguments](../../docs/fault-model.md#what-no-protocol-can-cover) set B17 against D24 and B7.
`tests/known-issues/05-two-images-are-believed.py` and the two scripts `known-05-*` show them.

## Test

| Test | Without the fix |
|---|---|
| `rule9-image-waits-for-every-voter` | With the planted bug `WatermarkExcusesSilence`, an entry that was applied is replaced by another |
| `rule9-image-and-lost-disk`, and the three `rule9-image-and-late-mount` | With `WatermarkExcusesLostDisk`, the group goes on without the write |
| `an_image_is_not_believed_beside_a_machine_that_has_no_replica` | The old value is read |
| `rule9-image-and-holder-that-wakes` | With `PausedHolderKeepsToken`, the two go on without the write |
| `a_holder_takes_no_such_token_after_a_second_of_ticks`, and the three tests before it in `races/tokens.rs` | If the holder keeps its nonce through a pause, the old value is read |

Seeds restore images, and start twins from them.

## Cost

Bug 64 stays open by default, and is wider (`known-64-power-cut-and-lost-disk`): a machine that loses power waits for `vouch` while another member is down, or is back on a disk that nothing speaks for (`rule9-power-cut-and-lost-disk`). D22 holds only with `--trust-watermark`.
A clean reboot needs `vouch` if the holder of its token is paused for five seconds. Reports have two more fields, and a replica's status has one more state.
The nonce adds a field to `Deposit` and the message `Challenge`. Leaving a token takes one more round trip, within the same two seconds, so over a link with a round trip near a second it may come too late, and the reboot then needs `vouch`.
So it does if the holder stops answering for those two seconds, although it reads the token afterwards. The stop has since been given six seconds ([bug 63](63-refusal-after-a-clean-stop.md)).

## Last reading

An independent reader found a deadlock that the rule about lost disks had caused, in seed 1000149. Two machines had every voter's word after a power cut, and waited for the third's longer log. The third then lost data,
and took the two for possible images, so nobody could go on and `status` gave no advice. A disk that has had the word now counts as an image only while no log meets its goal. `rule9-word-outlasts-a-witness` was refused without that.

The reader found no way for a replacement to succeed on a stand-in's word. The arguments for the two remaining cases hold: each harmful run leaves the same bits as a run in which D24 or B7 demands service.
`crates/sim/tests/sim/no_operator.rs` now demands that crashes, reboots and power cuts which harm no disk need no `vouch`, also while machines join and leave.

A further reader found no fault in the rule about goals, but got an old value past the rule about pauses. The holder hung after the roll call and before it had read the token, and was replaced. When it woke it forgot its tokens,
then read this one from its socket, and confirmed it to an image of the owner. Three repairs had the holder take no token for a second after it woke, and readers broke each: by a second pause, by many pauses with one tick
between them, and by pauses short enough to pass for the time between ticks. No count of time can tell how long a message was on its way.

The nonce replaced that timer. The holder answers a `Deposit` that lacks its present nonce with a `Challenge` that names it, and the owner sends the token again at once. An owner that has exited cannot do that.
`Deposit` is the only message that leaves a token or a last report. One that is delayed across a restart of the holder or of the owner was dropped already, because its envelope names both starts
(`a_late_token_is_taken_only_if_neither_holder_nor_owner_has_restarted`). A last report that the holder passes on repeats the asker's own number.

An independent reader of the nonce got no old value past it, and found no way to make a second holder or a stop that hangs. Its two tests in `races/tokens.rs` deliver copies of the messages after a pause, and lose, repeat
and reorder them while the nonce changes. Several owners, several groups and a change of holder were checked only by reading: each replica has its own nonce, and a token names its holder before any message is sent.
The reader found one cost that had not been recorded. A holder that is paused for only two seconds, just after the roll call, then took no token ([bug 63](63-refusal-after-a-clean-stop.md)).

## An image that only the holder knew of

An independent reader got an old value with one image and no `vouch`. A machine was stopped while a member was down, and went on from an image on another computer, which its token proved. Only the holder recorded that claim.
The holder then started before its volume was mounted. The original took that empty report for the end of its token, was trusted by its mark, and served with the member that had been down. On real processes, `status` said "All is well".
The same happened to a stopped member whose last report had proved an image of the third machine.

The rule for a holder that may have forgotten covered only machines without a watermark, because a copy of the data directory lacks that. An image does not. Now every disk with a token counts as a possible image, and is not trusted by its mark,
until the holder has reported from a sound disk or the token is void (`Token::lacks_witness`). `rule12-image-uses-the-token` forks the history without that.

The cost is availability. If the holder loses its data or is replaced while the owner is stopped, the owner now needs `vouch` even if it has not rebooted ([bug 63](63-refusal-after-a-clean-stop.md)). No format or message changed.

The same reader showed three runs with one image and a `vouch` that is true of its disk:

- The holder is out of the operator's reach when the owner is vouched for, and later confirms the token to an image of the owner (`known-05-image-of-an-owner-that-was-vouched-for`). To those two it is a clean reboot while a member is down,
  so B17 conflicts with B7. Only the operator can know that the holder has stopped. The advice of `status` now names a holder that does not answer, and begins by saying to stop it
  (`the_word_for_an_owner_comes_with_the_demand_to_stop_its_silent_holder`, which fails without that). A replica's status has one more field for it. That is no fix, and no rule can be one: the image and the holder have the bits of a clean reboot, and
  have received nothing since the stop. The only step that could be refused is the `vouch`, which cannot tell a holder that is cut off from one that is dead, and is then the only way to serve without giving up the group.
- The same holder gives the owner's last report to an image of the third machine (`rule9-image-beside-a-holder-that-missed-a-vouch`).
- A last report proves an image, the holder goes down, and the stopped member is vouched for. It then serves with the image's original (`rule12-last-report-does-not-prove-an-image`).

The last two are fixed: a disk that may be an image no longer uses a last report. Both scripts fail without that. The cost is a row of the table of reboots, which D23 promises: a machine that went down
with no token and has rebooted now needs `vouch` while another member is stopped, however cleanly (`known-64-reboot-beside-a-stopped-member`).

A further reader checked that [the promises conflict](../../docs/design/identity.md#proving-a-disk). The first of the two fixed runs does not prove that, since the operator's word there also attests, falsely, that the holder is down. The second does.
One could keep the row and demand a second word, for the original, whenever a token's owner is vouched for. But `status` could not tell when that word is false and would ask for it in both runs, so whoever followed its advice would still lose the write.
That was not built.

That reader also played random stops, crashes, reboots and partitions of three machines, with one image or imaged twin, one missing volume and no `vouch`. The old rules forked the history in 5 runs of 1,000, and the present ones in none of 7,500.
In 1,000 further runs with no harmed disk, every cluster served without an operator once all its machines were back. With one machine left down, 260 refused under the old rules and 289 under the new.
Nine of those were a fault of the new rule, [since mended](63-refusal-after-a-clean-stop.md#a-holder-that-is-stopped-in-turn). In the other new refusals a machine had rebooted with no usable token and another was stopped cleanly, as in the row that was given up.
The model in `crates/model` has no twins, and still lets a watermark use a last report, so it says nothing about these rules.

An independent reader read the advice to stop a silent holder, ran its test, and found no fault. It is only advice: `vouch` does not check that it was followed.

## A watermark that is restored as a new file

An independent reader rejected the argument for two images in one respect. It holds for an image of a device, but a restore from a backup of files makes a new file, which the file system can tell from the old.
The test that showed the bug had restored its watermarks in just that way. A watermark on ext4, XFS or tmpfs now holds the second in which its file was created (`disk/src/identity/watermark.rs`).
A watermark in another file proves nothing, not even which recoveries the machine has answered, but still shows that a disk is behind it. `tests/known-issues/fixed/05-watermarks-restored-file-by-file.py` read the old value before that.
`one_that_was_copied_to_a_new_file_proves_nothing` shows the rule by itself.

The time follows each slot's value, where an earlier build ignores it, and a watermark without one is believed. The cost is that a watermark which an operator copies to a new disk counts as lost, so a cluster whose machines are all copied at once needs `vouch`.

A second reader found two faults in the first form of this fix, which mixed the time into the link's id on every file system.

- **Trusting every file system was a failed attempt.** Btrfs did not log the time of creation until the kernel's change "btrfs: populate otime when logging an inode item", and a replay of its log overwrites the whole inode.
  On a kernel without that change, a power cut can so give every watermark another time, and the cluster would wait for `vouch` against D24. That is from the kernel's source and change log, since we ran only Linux 7.3, which has the change.
  Now only three file systems are relied on, so a copy from Btrfs, ZFS, an overlay or a network file system is believed as before. `fixed/05-file-system-changes-times-of-creation.py` was refused before that.
- **An earlier build of the same format took the watermark for a stale one.** After a step back, a cluster of one needed `vouch`, and so did three machines that had lost power. `an_earlier_build_finds_the_watermark_that_the_link_names` failed before that.

The reader ran three nodes with their watermarks on loop devices with ext4, XFS and Btrfs. They served after a remount, and after their devices were replaced by images taken while mounted, as a power cut leaves them. No computer was really rebooted.
With real builds, no operator was needed for a rolling upgrade and the step back, for a power cut just after either, for a change of build during a power cut, or for the upgrade from format 6.

A third reader read the repair of those two faults. They found no way for a restart or a power cut to lose a watermark, nor for a stale one to be believed, beyond the cases in the table below.
They ran the disk's 17 tests of watermarks, which pass, and tried no new case and no real power cut.

The first reader also played 900 random stories of three or four machines under load, with stops, crashes, reboots, pauses and partitions, and images and twins of one machine. Half had true words for disks, and half had missing volumes and lost watermarks.
None forked a history. In the 862 that settled without a further word, no answer was wrong. The other 38 were still waiting at the end, so their answers were not checked.

That reader's verdict on each case that is left:

| Case | Verdict | Test |
|---|---|---|
| Two images of devices, or two watermarks that are written over in place or whose file system is not known to keep times of creation | No fix: B17 against D24. A file's time of last change would not do, since `chown` or a relabelling changes that too | `05-two-images-are-believed.py` |
| An image beside a replaced holder that was cut off | No fix: B17 against B7. A holder hears nobody during every clean reboot beside a dead member | `known-05-image-beside-a-holder-that-was-cut-off` |
| The same, if the holder was paused for under five seconds | A lower limit would not close it, since the holder may be cut off instead | The same script, whose holder is also paused briefly |
| The same, if the holder was frozen with its clock | No fix: it has noticed nothing | `known-05-image-beside-a-process-that-wakes` |
| An image of an owner that was vouched for | No fix: B17 against B7, and the word that the holder was down is false | `known-05-image-of-an-owner-that-was-vouched-for` |

## Tests that changed

- `rule12-token-does-not-prove-a-copy` ended with the very state in which `rule12-image-uses-the-token` must refuse, and demanded service. It now demands that `status` asks for the word for the original, and service after that word.
- Those that had watermarks in order to serve without a silent voter now trust them: the scripts with `trust-watermarks=true`, `hung_witness.rs`, the seeds of `reboots.rs`, `reboots.rs` of the processes, torture's flag,
  and the five stories of `tools/audit` that hold D22.
- While the simulator waits for a healed cluster to settle, it vouches for a machine whose replica has waited for that very reason, and only if another disk of that group was harmed in the run.
- In the three scripts `rule12-stand-in-*`, and in `rule9-stand-in-spends-the-token`, an image replaced a machine beside an empty directory, and the old pair then had to refuse. They now demand that the image is never proven and that no write is taken.
- `rule9-token-outlasts-a-late-mount` vouches for the third machine at its end, since that has rebooted beside a disk that went back.
- `known-05-image-beside-a-process-that-wakes` stops the holder's clock too.
- The four tests of a token that is read after a pause hold back the `Deposit` that repeats the nonce. The first one, which has none, would be refused even by a holder that kept its nonce.
  An independent reader found them as strict: their faults, waits and assertion are the same, and all four read the old value if the holder keeps its nonce through a pause. That reader's test of copies delivers the first `Deposit` too.
- The tests on real processes that restore an image now write over the watermark, so that it is still believed ([the list](../replaced-tests.md#images-and-machines-without-a-watermark-bugs-5-and-17)).

## Waiting for witnesses

A replica without a mark waited one second for its witnesses. After a power cut, machines boot minutes apart, so two images could serve without a write that three other machines had on disk.

| Option | Verdict |
|---|---|
| Confirm a write only once a witness has it | Not built. It adds a round trip to every write, makes groups depend on outsiders, and saves no data |
| Wait for two witnesses or a `vouch`, without end | Not built. A group that has all its members must not depend for good on other machines |
| **The same, for a minute at most** | Chosen. `status` says what the group waits for, and prints the `vouch` |

The first form made every rebooted replica wait unless a majority was proven. Two scripts showed that this was too wide. A newcomer waited beside two members that had never stopped, because a move had given the group four voters. And the roster's group waited for its only witness, although the restart check had asked half of all machines.
So the long wait is only for a disk that may be an image, in a group of the tree that has fewer than two other proven voters.

The cost falls on a site that loses power and comes back with machines missing. In a cluster of four or five, one missing machine delays the groups that it is not in by a minute. From six on, it takes two of a group's three witnesses.
`receipts-witnesses-that-boot-later` reads the older value with the planted bug `WitnessesHaveOneSecond`, and `receipts-witnesses-that-stay-away` shows both ends of the wait. Two scripts in which a group serves without its witnesses now let that minute pass first.
