# Bug 528: replacing the disks in turn lost the audit trail

Status: fixed. [The last two sections](#the-third-attempt) closed what the others call open.

**Found by** an independent test of the operator's tools.

**How it showed.** Three machines had 5,002 acts. Each disk was emptied in turn, once `/readyz` and `status` had called the last one ready. All records were left, and no act. For a second or two after one replacement, `audit` at that machine alone listed a part of the trail and exited with 0.

**Cause.** An empty machine got the trail only by anti-entropy, which began with a partner's next digest and sent 32 KiB a tick. Nothing waited for it.

**Fix.** Every start fetches the trail from the machine's partners and the members of the roster's group (`audit/catch_up.rs`). It uses the messages of format 8, so it works beside the last release.
Until all is synced, `/readyz` fails, `status` says so, and `drain` does not leave the cluster to such machines alone. Readers of the trail count the machine as unread. If they reach no other, `audit` prints what it got and exits with 3, and an increment waits.
A source that is silent is passed over, but one at least must have answered.

**Rejected.** Waiting for equal digests would let a flood of range deletes keep a machine unready, so it counts the buckets that each source has compared. Holding back the replicas' votes would make records unavailable for the trail's sake.

**Cost.** Each start asks about log n + 3 machines, with 2 KiB each. `audit` at a machine that has restarted and heard no other exits with 3 even if its trail is whole.

**A full disk.** An independent test of the fix found that a machine which restarted on a full disk stayed unready until space was freed, since it could not store what it fetched. A rolling restart stopped there.
`/readyz` no longer waits for the trail while the disk is full. `audit` and `drain` still count such a machine as lacking it, and `status` reports the full disk. So `/readyz` alone does not show that a full disk has the trail.

**A late answer.** A reader suspected that an answer to a machine's earlier start could end the fetch, although it leaves out all that the old disk had. It can, and that is open.
We addressed each answer to the start that asked, and had any other drop it. That mended it, but `rule9-image-beside-a-replaced-process-that-was-cut-off` then read a replaced value with seed 0. That script was at fault ([bug 547](547-stale-scan-beside-a-replaced-process.md)).

**Two machines that lack it.** Also open: while the only machine with the whole trail is silent, two others end their fetch on each other's word. An independent test replaced its disk as soon as all was well, and kept about 1,100 of 4,000 acts. After a wait of 5 s it kept all.

**A second attempt mended both, and was left out too.** Besides addressing the answers, it had a machine remember the sources that it passed over. When one returned, the machine was unready until it had fetched from it, and `status` knew of that at once.
On real processes it kept all 3,000 acts, of which fewer than 600 are kept without it. But it changes what is sent after each restart, and so what the simulator's seeds do.
Seed 33 of the range deletes then left a replica of group 4294147025 on a machine, and in seed 99203073 records outlived the retention. We had no time to learn whether the change causes those or uncovers them.

The first process case never showed the bug. It made its acts by range deletes, so the replicas took as long to catch up as the trail did. It now announces certificates, which are in no group's log.

**Tests.** `an_answer_for_an_earlier_start_does_not_end_the_fetch_of_the_trail` and `tests/known-issues/fixed/528-ready-without-the-whole-trail.py`, `tests/known-issues/fixed/528-restart-on-a-full-disk.py`, `a_long_trail_outlives_disks_that_are_each_replaced_as_soon_as_all_is_well` and `tests/known-issues/fixed/528-disks-in-turn-lose-the-trail.py`.

## The third attempt

An entry is on two disks before its act, and only a disk that loses data can reduce that. So such a disk must ask *every* machine, and the starts that have lost nothing can go on as before. That spares a power cut of 300 machines 90,000 exchanges.

- A start knows of a loss by its mark or its watermark. In format 10 it records that, so a second restart does not end the duty.
- It passes over a silent machine, or one dead machine would keep it unready. But it remembers that one, and is unready again from when it answers until it has been asked. `status` has the list, and does not wait for the machine to notice.
- An answer is addressed to the start that asked.

Storing the trail in the tree would have given it the records' repair. But acts are recorded while groups are down, so it would need all of this as a second path.
We first meant to keep the duty in the mark, as that of an invented group. The log's reader treats a mark with untouched groups differently, so we did not.

`/readyz` can lag by one ping if the machine that returns shares no group with the new disk. A rollback does not know that it has lost data, and asks only its partners.

On real processes the last release kept 213 and 361 of 3,000 acts in the two cases of `fixed/528-ready-without-the-whole-trail.py`, and this one keeps all. `entries_outlive_a_disk_that_is_replaced_as_soon_as_its_machine_has_returned` adds twelve machines and the second restart.

At first we took only answers that named this start. But `49cb1986` names none to a machine with which it shares no group, so an upgraded node of twelve never became ready (`fixed/528-ready-beside-the-last-release.py`). An answer that names no start now counts, so a late one from that release still can.

## Rollbacks, and the machine that returns

Both gaps that the third attempt left were real. Among twelve simulated machines, two had 2,000 entries, and the disk of one was replaced as soon as all were ready.
If the other had been rolled back, over 1,900 were lost. If it had been wiped while the first was paused or cut off, all were lost in five runs of six.
On twelve real processes, with the first one paused, none of 1,000 acts was left in either case, and all are now.

**A rollback** looks like any reboot, so every start without a mark now asks every machine. A power cut of 300 machines therefore costs the 90,000 exchanges that we had spared it, at 2 KiB each. A restart of the process costs what it did.

**The new disk cannot speak for a machine that returns.** However fast it pings, an operator can probe it before the return and the other machine after. So the duty has moved: a machine that has started, been paused, or regained a leader is unready until another node has synced all its entries (`audit/hand_over.rs`).
It uses the messages of format 9, and usually takes two round trips. The new disk passes over a machine only after two seconds of silence, or if the roster has it as missing, so that machine has noticed its own absence.

| Option | Flaw |
|---|---|
| Stay unready until every machine has been asked | One dead machine keeps every rebooted one unready |
| Be unready again when a silent one returns, as before | After a power cut, the last machine's return would make all the others unready at once. `status` still reports it |
| Make readiness a lease that a partner renews | An idle cluster would send more, and every reboot would wait the lease out |

If only the link between the two is cut, neither is unready, and the entries are safe once the holder's partners have them, which anti-entropy does at 32 KiB a tick. `status` reports that cut for as long as it lasts.

**Tests.** `entries_outlive_a_rollback_and_then_the_disk_of_their_other_holder` and `a_machine_that_returns_is_not_ready_while_it_has_the_only_copy_of_an_entry`.
The first passes with either half of the fix, since its holder has been cut off. So `a_machine_that_has_rebooted_owes_every_other_a_question_and_one_that_has_restarted_does_not` checks the asking by itself.
