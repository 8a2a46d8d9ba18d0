# A disk has two proofs

## The problem

A replica could prove its disk in four ways: by its mark, by the reports of every other voter, by a [token](two-of-three.md) that it had left with one peer at a clean stop, and by
an operator's word for any disk. The last two let a process take part without some voter, and three bugs stayed open because of them.

| Bug | The run |
|---|---|
| [5](bugs/05-restored-image.md) | One restored image was believed beside a replaced process that still held its token, or beside a holder that had missed a `vouch` |
| [10](bugs/10-original-after-a-vouch.md) | After `vouch` for a copy, the original returned on its mark, and served old values with the member that had been away |
| [63](bugs/63-refusal-after-a-clean-stop.md) | A token bound a machine to one peer, so two sound disks refused when that peer failed |

Each had an argument that it could not be fixed. Those arguments assumed that a clean reboot beside a dead member needs no operator, and that a copy can be vouched for. We had chosen both
features ourselves.

## Options

| Option | Verdict |
|---|---|
| Mend tokens further | [Three attempts](bugs/63-refusal-after-a-clean-stop.md#attempts-that-failed) each let an old disk be believed |
| Let `vouch` cover a copy, and publish that in the roster | This was the previous design. The original and the absent member need not hear of it |
| Let a watermark excuse a silent voter, or a lost disk | One restored image loses a write (`WatermarkExcusesSilence`, `WatermarkExcusesLostDisk`) |
| Outside witnesses excuse the silent voter | Every write would have to wait for them, or they would not know of it. A group could then not serve alone. This was only argued |
| **The mark, or every other voter. `vouch` turns a watermark that fits into a mark** | Chosen |

The price is [bug 64](bugs/64-refusal-after-a-power-loss.md), which now includes a clean reboot beside a dead member. It is part of [the fault model](../docs/fault-model.md#what-is-refused).
`status` names the machines that should not be rebooted, and a node that is stopped in that state logs the command that it will need.

With tokens went their holders, nonces, relayed reports and roll call, and the renewals of an incarnation. With tests and documents, the change removed 2,867 lines and added 1,947.

## The rule for claims

A vouched replica now inherits its incarnation, and that made the old numbering of claims unsafe. A machine reboots, has both reports, and hangs just before it claims. It is replaced, and the replacement
acknowledges a write. The first wakes and claims, with a number from the time of day, which is the higher. A `vouch` for it is true, and it then serves without the write.

So a claim's number is the highest known plus one, and two claims of one number merge into one that nobody holds. The model `proofs` refutes each half by itself (`ClaimsGoByTheClock`,
`EqualClaimWins`), and so does the script `rule12-late-claim-ties-with-its-replacement`. The roster's log still takes the higher of two claims, since an entry of format 7 must keep its effect.

## The watermark and the mark must not be lost by accident

- **One error at a start discarded the watermark.** Any failure in its directory was taken to show that the place was unfit, so the node took the next place and deleted the real file. Now a watermark that exists is always used,
  and an error that says nothing of the place fails the start. The mark's file had the same fault, and has the same cure. A node that can keep no watermark does not start, since `vouch` could never cover it.
- **A new container has a new `/dev/shm`,** so a crash counted as a reboot, and nothing said why. Keeping the mark on a volume would let it be restored with an image, which is what it exists to rule out.
  So the log and `status` name the missing file, and the runbook says what a container must keep.

## Rewritten promises

| | Before | Now |
|---|---|---|
| D21 | A healthy range depends on no dead group: not on its parent's home, nor on the roster's group. | The same, and: A range that is moving belongs to both its groups. See [bug 105](bugs/105-handoff-needs-both-groups.md) |
| D22 | With `--watermark-dir`, any two members of a group serve a few seconds after they have started, also after a power cut, with no operator. | With `--trust-watermark`, and otherwise the same |
| D23 | Without a watermark, two members serve in every "yes" row of the table of reboots, and in each "no" row when the third returns or an operator vouches. | Two members whose processes have only restarted serve with no word for their disks. If one has rebooted, they refuse until the third returns with its disk, or until one `vouch`, which `status` prints. |
| D37 | A watermark that is missing, damaged, stale, deleted or turned on or off is safe. A disk that is behind its watermark is known to have lost data. | "moved" takes the place of "turned on or off" |

## Replaced tests

Each of these demanded service by a token or by a word for a copy. The harmful runs are kept, and now demand a refusal.

| Was | Is |
|---|---|
| The three scripts `known-05-*`, which were expected to fail | `rule9-image-beside-a-replaced-process-that-was-cut-off` and `-frozen`, and `rule9-image-from-before-a-vouch`, which pass |
| The two scripts `known-10-*`, `rule12-roster-tells-an-original-of-a-vouch`, `rule9-token-holds-back-the-original`, and both of bug 10's tests on real processes | The four scripts `rule12-vouch-does-not-cover-a-copy*`, and `fixed/10-vouch-does-not-cover-a-copy.py`. The copy must acknowledge nothing |
| `known-63-holder-loses-its-disk`, `63-holder-of-the-token-goes-down.py` | `rule9-two-marks-outlast-a-lost-disk`, `fixed/63-members-stop-in-turn.py` |
| `known-63-abandoned-claim` and `-evicts`, which demanded service | `rule12-abandoned-claim-fences-the-real-disk` and `-evicts`. **These are weaker:** the group waits for its third member |
| `known-63-holder-is-paused`, the two scripts `known-64-*` and the two `64-*.py`, which demanded service | `rule9-clean-reboot-beside-a-dead-member-needs-a-word`, `rule9-power-cut-and-lost-disk`, `rule9-reboot-beside-a-stopped-member-needs-a-word` and `reboots.rs`. **These are weaker:** they demand service after one `vouch` |
| `rule12-image-uses-the-token`, `rule12-holder-of-a-used-token-forgets`, `rule12-holder-is-stopped-after-an-image-used-the-token`, `rule9-token-outranks-the-mark` | The three scripts `rule12-*-needs-more-than-a-witness-*`, and `rule9-image-from-during-a-stop` |
| The other scripts with a token, a holder or a last report in their names | The same runs under new names, with a `vouch` where a token proved a reboot |
| `races/tokens.rs`, the model's runs with a token, and eleven planted bugs of tokens and renewals | Deleted with the code. There are three new planted bugs, and the model `proofs` |
| Six tests in `cut_off_witness.rs` of advice about a holder | Two that keep their harmful runs: a member that missed the word, and a word that is useless alone |
| A clean reboot with no operator, in `reboots.rs`, `no_operator.rs`, the seeds' `demand_two_of_three` and the audit's `reboots` and `tokens` | They vouch once, or restart the process with no reboot. The audit's `power` and `chaos` vouch as `status` advises, and `relay-watermark-alone` is gone with the old D22 |
| `vouch` for a lone machine whose watermark was deleted, in `reboots.rs` | It must be refused |
| `machines_that_keep_no_watermark_are_noted` | No such machine starts. `a_reboot_that_would_need_a_word_is_announced` is new |
| `reboots.rs` expected a file with the last cluster beside the watermark | It expects only the watermark, since no node writes that file any more |

## The rare cases at `e06e3247`

The manual gave these in full.

The voters are those of the newest membership that any report shows. An old disk and a peer that lags could agree on one that is long past, so a machine whose replica is dropped or empty names the holders in its roster, and they must report too, unless a majority of those voters are proven and have no later membership in their logs.
For a group that was removed it gives no report. A newcomer has never voted, so it needs only enough reports to meet every majority, and the leader's. A learner whose promotion is in some log is asked as a voter is, and its log counts if it holds that promotion.

While it catches up, a replica acknowledges only what is committed already. It tells the leader separately how far its log goes, so that the leader sends the rest.

A disk from when its machine was a group's only voter shows no witness at all, so with nothing to speak for it, it is never proven alone. With its watermark, it waits a second, in which it may be given a newer roster, and then needs the word of every
member that its roster lists. If it is from when the machine was the whole cluster, it
stands aside when a machine calls that it never admitted, or is in the roster of a `--join` seed. After a reboot it also waits until every seed has answered as a member of some cluster (`RosterCheck::may_have_missed_growth`).
**A cluster of one admits no machine** (`Roster::check_admission`), so only a cluster that grew in format 7 can have such an image, and one machine in format 8 waits for no seed.

| The watermark is | What happens |
|---|---|
| missing or damaged, or its volume is not mounted | A new one is begun. This start has no proof from it or from the mark, so it claims an incarnation that every voter records. That gives away a copy of the disk that fits the old watermark |
| stale, because some start ran with another | The data directory has disowned it, and it is ignored |
| newer than a restored data directory, which names none or another | It proves nothing, but still shows that the disk has gone back |
| restored by itself, from an earlier start | It is ignored. A copy from the latest start is believed, and is right about a disk that was left alone |
| copied to a new file, as by a restore from a backup of files | It proves nothing, but still shows that a disk has gone back. A watermark holds the second in which its file was created, if that is on ext4, XFS or tmpfs. Elsewhere a power cut may change that time, so the copy is taken for the original |
| unreadable, unwritable or inside the data directory | The node does not start, or stops. Nothing is discarded, so a later start finds its proofs |
| on the data's file system | It works, and `status` notes that one snapshot would hold both |

A watermark cannot show that it has gone back together with the data. That is a *rollback*. It also happens if the data has gone back by only what the watermark lost, at a power cut or with its newer slot.

A replica that first returns after its group was removed is compared with the roster, which keeps the hashes of the last terms of the log that was handed over or salvaged (`roster/identity/endings.rs`).
It keeps 32 terms of each. The groups that were retired last share 4,096 more, up to 512 in all for one group. Unless those show that its committed entries
were in that log, it is unsalvaged. So is one that has missed more terms than that, or whose group the roster has forgotten, since it remembers only as many as the cluster has groups, and 64 more.

**Nor does a higher edition prove a later roster.** Each edition is signed with that hash of the roster's log, and a roster lists the signatures of the editions before it, for the last 256 terms that made any (`roster/identity/ancestry.rs`).
The roster's leader makes an edition whenever a member of its group has claimed an incarnation, so a group that has gone back soon has one that differs. Two rosters that differ in an edition which both have never replace each other. They are
rivals, and the machine that started later stands aside. If a replica of the roster's group makes an edition that differs from the one that its machine has heard of, the replica has lost data.
