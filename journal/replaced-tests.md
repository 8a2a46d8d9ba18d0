# Tests that were changed after they failed

When a fault test fails, we fix the system. If the test itself was wrong, its replacement must be as strict, and someone who
did not write the change checks that. These are the verdicts. Most of the wrong versions were never committed, so for those we
could judge only their authors' account and the test as it now stands.

## Weaker, and made strict again

**`brief-fan-out`.** Its bound of 600 relays was wrong: relays are paid for by the round, so no fixed number fits a storm of
unknown length. But holding the posts changed the workload, and left a lasting storm unbounded. `brief-fan-out-in-a-lasting-storm`
holds nothing, and bounds two seconds of storm by arithmetic: 3,450 relays on 30 machines. The system passes. With relays sent at
every tick, not every other, it fails with 5,085. Its first draft guessed that 1,000 splits would fit in that time, and saw 971;
it now asks for 500, which at one message to each machine would still be four times the bound.

**The simulator's last clear.** The test was wrong, since a put that is still on its way may land after a clear. But the five
seconds of waiting came before the demand for expiry, and so lengthened that deadline too. They now come just before the clear.
The longest delay that a seed draws is 2.5 s.

**A replica that could not be read.** It was wrong to take it for empty, and the replacement fails if it stays unreadable for the
same 30 s. Reading a machine's *copies* had the opposite fault: a failed read gave no copies, and none of those is stale. That now
counts as unsettled too.

**The audit's excuse for an outdated stamp.** The judge that replaced the older one in `tools/audit` excused any write that was refused for its stamp within 62 s of a recovery.
The older one also demanded that the stamp was fetched before the recovery's end, and before the range had to serve. Now both hold, and `TestOutdatedWrites` has the older test's cases again. The stories
`recovery`, `sound-survivor` and `retention-after-recovery` pass under the stricter judge.

Three demands of the older audit had no story in the new one: `status` under a partition that divides no group, old members that return while the rest cannot reach them, and the room that is left in a log when deletes are first refused.
Simulator tests cover the first two (`a_partition_that_divides_no_group_is_reported_once_it_has_cost_a_request` and `an_old_member_is_not_up_until_it_has_heard_of_the_recovery`). The third is back, with the same limit, as the story `last-megabyte`.

## Wrong, and replaced by one as strict

| Test | Why it was wrong | Why nothing is lost |
|---|---|---|
| `456-restoring-computers-clock.py` sets a lone wrong clock right after a refusal, where it only started a third machine. `456-clocks-of-a-running-cluster.py recovery` gives `--trust-clock` | They demanded that wrong clocks be outvoted or ignored, which [overrules a true one too](revisions-after-rollbacks.md#wrong-clocks-outvoted-a-true-one) | The faults and the demand on revisions are the same, and a refused restore must still write nothing. [Checked](#a-reading-of-the-changes-from-62ea5b78-to-59a1296c) |
| `revisions-rise-across-a-move` also moves the leaf back | The receiver's leap hid the planted bug `ForgetRevisionsOnMove` | It only gained steps, and one of the two ways must lead to the lower counter |
| An outage judges a majority by the voters, not the roster | A listed newcomer may have no vote | It cuts both ways: a range judged dead must be refused, and one judged healthy must serve |
| A leaver counts as a member when disks are injured | It still votes, so that was two forgetful disks in one group | One seed in eight loses more disks than is promised, and its history is still checked |
| A level that a replica has just gained is read | It was taken for empty | More is compared than before |
| `overlapping` in `check` tests the overlap | A child was compared with an entry for other keys | It drops only facts that do not overlap. In an ordered list there are none |
| The range delete's scanners work beside the range | They demanded records that the test had deleted | The exact contents are still compared. Clears that race with puts and reads are in torture, where a history judges them |
| Torture's contended keys are dated far ahead | Retention was switched on in the same commit, and would rightly have removed them | The operations and their order are the same, and a key that goes is still a violation |
| `check_groups` and `require_whole` wait for seats to settle | They did not know of moves | They only gained conditions, within the same deadlines |
| Three scripts count leaves and levels, not split entries | One entry can make several leaves | The counts only show that the storm took place. The limits on hops and restarts stand beside them |
| Two scans are refused at a fence | A page ends at a fence | The exact rows and the refusal are both demanded |
| Three scripts wait for a leader after a restart or a vouch | No service is promised in that instant | The wait is bounded, and the exact value is demanded after it |
| A write down a dead connection is "unknown" | It may have arrived | A refusal is still demanded, of a new client |
| Two scripts that missed their moment | They tested nothing | They now reach it |
| The audit does not judge a scan against a key that was sent after it ended | It only cost time | Such a key is rightly absent, and a row that shows it is still judged |

## The five breaks that seeds did not catch

| Break | Now |
|---|---|
| Raft runs while a snapshot is installed | The planted bug `RaftDuringInstall`. In `rule6-snapshot-only-in-memory` a write is then acknowledged with one copy that would survive a crash |
| A page is mended from the future | `disk-cure-from-the-future` fails with the break put in by hand. It sees the early mend, and no wrong answer, so the bug is not kept planted |
| A vote in a reported term; a message for an earlier start is taken | Still only the [model](model-checks.md), whose flaws `VotesInReportedTerm` and `NoFence` are the nearest. We found no script in which either alone does harm: a candidate stands down when a peer restarts, and an unproven replica votes only for the newest log |
| An unproven acknowledgment counts | Only a unit test in `replica/identity/rejoin.rs`, added later. Such an entry is really on that disk, and we found no story in which counting it does harm |

## A second reading, of later changes

### Weaker, and since put back

**A removed machine with nobody left to ask** (`3c96850`, seed 92302). The simulator demanded that every removed machine erases its
data and exits. It now kills one whose roster names only machines that have left. Such a machine cannot learn its fate, but the test
asked for just what the README and architecture.md promise, so it was the promise that was too wide. The replacement is not as
strict. It kills the machine at the first look, in every wait and not only in that for drains, so nothing shows that it "runs on and
serves nothing" from then on. And a roster that names nobody else also counts. To be strict about the rest, it should leave the
machine running among the clients, and excuse only its leaving.

*Since that reading* the [system was fixed](drain.md#a-machine-with-nobody-left-to-ask), and the commit's change to the simulator was reverted line
for line, so no machine is excused. `sim/tests/sim/old_rosters.rs` tells the story, and fails without the fix.

### Wrong or slow, and replaced by one as strict

**`history` drops misses that an earlier one implies** (`7fab770`). Exactly as strict. Say that a page missed a key, and began after every
acknowledged put and every sighting of it had ended. Take any legal order of what is kept, and strike out the puts that nobody saw and
nobody acknowledged. All other puts lie before that miss, so the key is absent from there on, and any miss that ends no earlier fits in.
A later sighting prevents the dropping altogether. On 1,000,000 generated histories, 240,861 of them illegal, the old and the new checker
agreed every time, and misses were dropped in 84,277 of the legal ones. With "began after" weakened to "ended after", 826 verdicts differ.

| Test | Why it was wrong | Why nothing is lost |
|---|---|---|
| The watch remembers removed groups (`b162d9f`) | With all machines down it used an old roster, and took a restored disk's removed group for part of the tree | It ignores only groups that it ignored before, whenever a machine was up. Their numbers are never used again. One that is removed with a node still leaves a gap, and any answer from it is judged in the history |
| No disk is lost while a machine that is down takes it for the only voter (`b162d9f`) | For all that the other knows, that disk alone had acknowledged writes, so it must refuse | No judgment changed, but fewer faults are drawn: also none where the promotion is in the other's log and not yet applied. Seeds that go beyond the promise still draw them. Seed 3433 no longer tells its story. A test in `sim/tests/sim/restarts.rs`, added since, does: it demands a refusal from both machines, and the reason in the first one's status |
| The operator does not vouch for a disk that was restored or damaged (`3ed4c56`, recorded in `87715b9`) | The word was false, and the command warns of the loss | The same disks are injured, and a true word is still given and judged |
| A leaving voter must recover before its mate is injured (`8dcda05`, recorded in `87715b9`) | That was two forgetful disks in one group | Settling demands more than before |

`87715b9`, `e1465f6` and `4d3a9ed` only add seeds to the simulator.

## A third reading

**`at_rest` counts replicas exactly** (`9c42bdf`). *Wrong, and now stricter.* The process tests wait with it until "no replica is left over". It
divided the replicas by three and dropped the remainder, so 73 replicas passed for 24 groups. `three_machines_grow_to_twelve…` then found
seven on one machine, in three of four runs on a crowded box. The wait now multiplies. Whatever it accepts the old one accepted too, and it
already waited out three leftovers, so only one or two were overlooked. The deadline and the demand for exactly six are the same.

**`a_flawed_backup_is_rejected_before_anything_is_written`** (`1044213`, changed in `d2862a7`). *Wrong, and replaced by one as strict.* It needs
seven parts to damage, and backed up a tree whose upper levels were not yet posted. No number of parts is promised, and it failed on an index
before any fault. It now waits for the tree to converge, which also checks the tree. The records, the nine flaws and the assertions are the same.
The wait went into the other tests that fill a cluster too, so only the test under load still backs up a tree that has not converged. By hand,
five backups straight after an import were each restored exactly.

**The check of the backup runs by hand** ([backup](backup.md#under-faults)). *Wrong, but its replacement could not be read.* It demanded every old
value while its own load overwrote some, and a backup may hold either. Its author's second check excused a record only if it had the source's
last value, which is sound as told. But neither script was kept, so the reader made the first demand again, of a load that overwrites nothing:
three million records on five nodes, 20,000 operations a second, 25 kills and freezes during the backup and its load, and three kills of the backup.
It was restored into nine nodes through seven faults and two kills of its own. **No old record was missing or different**, and none was invented.

### Changed with the system

A leader [no longer waits for its own disk](failover.md), and two tests had relied on that wait (`e4185a6`).

| Test | Why it no longer worked | What it does now |
|---|---|---|
| `shipped-abandoned-split` | It hung the leader's disk to keep it from applying a put until it was cut off. The leader now applied the put at once, and the split was never abandoned | It hangs the followers' disks instead, and cuts all that the leader sends, to the client too, before they sync. Every demand is unchanged |
| The planted `SickLeaderStays` | Its harm was writes that stalled behind a hung disk, and they no longer do | The new `disk-hung-under-reads` must show harm: reads of leaves on that disk are refused. `shipped-hung-disk` is unchanged, and still demands that the leader gives way |

*Both are as strict.* The old `shipped-abandoned-split` now stops at its `await`, having missed its moment, and not at a wrong answer. The new one's
trace shows the old leader proposing a split that reaches nobody, and its successor proposing another. With `SickLeaderStays` planted,
`shipped-hung-disk` still fails, so nothing that was caught now passes. The two new scripts pass with 200 timings each.

## The outside check's own corrections

It corrected itself three times after failures ([its findings](outside-checks.md#findings)). Each was then read by someone else.

| Change | Verdict | Since |
|---|---|---|
| Two machines are cut off singly, not together | Sound. Together they were still a majority | No story now cuts off a connected pair |
| A stream that advances forgets earlier refusals | **Weaker:** it could hide a healthy machine's wrong refusal | Undone |
| The drain of a dead machine is faulted only once it has been accepted | **Weaker:** a fault during the request was no longer tried | The race is back. A refusal is excused only if a mate of the dead machine was the victim, the reason is a lost majority, and nothing changed. The second try is faulted too |

Our first repair of the last excused any refusal, and its reader sent it back. The second was judged as strict. It can still fail on a rightful refusal, and does not insist that the second try meets its fault.
The same commit as the first two also gave `storm` more data and moved a backup's fault by 0.1 s, so that faults would fall during the work.

## The slow handshake after a siege

`strangers_who_fill_every_file_keep_nobody_out` ends by sending one byte of a handshake, and demands that the machine closes the connection. It failed once on a busy box, where it read
a reset and not an orderly end.

It had told its attackers to stop without waiting for them, so their last wave could still push the slow caller out for want of room, as security.md says that it may. In 24 runs the connection ended
before the limit of five seconds in 21, so the test seldom tried that limit at all. Closing a socket whose byte is still unread resets it. We infer that this is what happened, since
none of those runs met a reset.

It now waits for the attackers. The siege and every demand are unchanged. In 24 runs of 24 the connection ended after five seconds.

*Its second reader found it as strict* (`9cccc75`). The attackers, their waves and the ten calls of `status` are the same. The slow caller must still see an orderly end within the same
time, and a crowd can no longer bring that about in place of the limit. An attacker's panic now fails the test too.

## A fourth reading

Of every change to a fault test or its judge since `73ed987`. None was weaker.

| Change | Verdict |
|---|---|
| The disaster's verdict (`e8ec221`, `e99dde3`) | **Stricter.** The faults, the load and both waits are the same, and so are the demands for leaders, service and refusals. Probes are drawn from all of a group's leaves, not its first page of them. It adds that no healthy range is turned away, and that few machines survey. A timeout under the load is counted and not judged, as it was not before |
| The disk's tests, when the index replaced `redb` (`661be84`) | **As strict.** No assertion or fault changed. `rows_that_go_bad…` still demands that damage is seen, but its two commits no longer copy a row, so it cannot see laundering. Only a merge copies, and `a_merge_that_meets_damage…` tries that. One case was left untried: a stamp so slightly old that its manifest is still there, which now opens an older store. `a_stamp_that_is_one_commit_behind_hides_no_batch` was added, and passes |
| The seeds' flood (`36592af`) | **Stricter.** It has a cluster and dice of its own. Its three moments are kept out of the first cluster's ambushes, which so draw from the same list as before, and a batch must now crash at each of them |
| `Retire` became `PrepareToStop`; the simulator's clients were parted from their connections; torture's `last_words` and `require_readable` | Names and places only |

## The disaster's verdict

`e8ec221` added [two demands](disaster.md#the-verdict) and took none away. It called a failure a refusal if it came 20 ms before its timeout, by the history's clock. On a starved box, with the
old system, that clock was read so late that a timeout after 240 of 300 ms passed for a refusal. `ab686eb` goes by the client's own deadline, to the millisecond. No run of the new system had failed it.

## A fifth reading

Of the last outside check's five [corrections](outside-checks.md#findings), and of three commits. One is weaker than its promise. None can hide a lost write or a wrong answer that the documents forbid.

| Change | Verdict |
|---|---|
| A run outlives the shell that started it | Sound. No judgment changed |
| A step of a range delete whose cursor did not advance may have removed keys | Sound. The old rule was promised nowhere, and protocol.md now says otherwise. The excuse holds only within the step's range and while it is open, and a step with a doubtful attempt is judged more strictly than before. Porcupine's model lets the key vanish later too, but it is only the second opinion |
| With TLS, clocks are at most 12 hours wrong | Sound. Certificates are judged by the clock, as monitoring.md says. Without TLS it is still 400 days |
| The client sends no more after four refusals | As strict. protocol.md stops at three. An unknown answer, or none in 5 s, still fails. The old failure's cause is inferred, and not shown |
| On full disks a delete may be refused | **Weaker than the promise.** Deletes must work until the log's last megabyte, but a store that refused them all at once would pass. The counts show that this one does not: all 250 were made in the plain run. `disk-full` and the disk's new test demand it, each of one layer, and we found no test that does of real processes. It is stricter about puts, judges all 30 probes and not three, and would still fail `b74257a` |
| The simulator drops an envelope that is too large (`643aa9a`) | **Stricter.** So does the server |
| A refusal is told by the client's deadline (`ab686eb`) | As strict. Only a failure in the last millisecond or later is a timeout, where it was the last 20 |
| `LogFull` in the disk's tests and the simulator (`9d0447f`) | As strict. The old tests pass over the new event, and keep every demand and fault. The seeds do not draw a full log; one script tries it |

The code of `9d0447f` and `5e4f83f` was read too, and no way to lose data or answer wrongly was found. The log still syncs its new length before its head names it, and a delete is refused before it is proposed.
By reading, `drain` can now succeed while an earlier attempt is still on its way, which could undo a `--cancel` made just after. The machine would then be drained in the usual way, with nothing lost.

## The disk's tests, after the mirror and the error-correcting code

A second reading of `d1aeceb` and `5701198`. Three tests had become weaker, although none had lost an assertion.

| Weaker | Why | Since |
|---|---|---|
| `a_merge_that_meets_damage…` | The new scrub reached the damaged block at the fourth commit, and a merge begins only at the eighth. So no merge met it | It drives the merge with writes that commit nothing, which the scrub does not follow. The old body stays, as a test of the scrub |
| The property in `space.rs` | It gained the demand that no sector is shared. But with lengths of up to 20,000 bytes and not 50, a hole was hardly ever filled exactly, as the log and the index fill them | Half of the lengths are whole sectors |
| The log's fuzz target | Sectors had grown eightfold and its batches had not. No frame spanned two sectors, so none lay inside another, and a truncation hardly reached one | Batches are eight times as large, and truncations go further |

| Obsolete or wrong, and replaced by one as strict | Verdict |
|---|---|
| `damaged_log.rs` flips two bits where it flipped one | One bit is now corrected, and a new test demands that. The header's fields and the body are sampled as before, with the same demands |
| `damaged_store.rs`, `merges.rs`, `crashes.rs` and `full.rs` damage both copies of the index | One copy no longer loses anything. The demands are the same. A single copy was tried only with a flipped bit or missing, so we added one that is old, short or another disk's |
| `a_flipped_bit_costs_one_page` skips padding | Padding belongs to no page, so the old demand was false there. Every other offset must still cost exactly one |
| `rows_that_go_bad…` opens the disk again before the damage | The scrub raced with the test's own writes. The damage is still done under a running disk, and the demand is the same |
| `killed.rs` allows no mark | Only if no batch was ever confirmed. Otherwise it is stricter, since the mark now has a lower bound |
| The test of `Pages::verify` expects `Verify`, not `Read` | Stricter: the cache may not serve it |
| The nemesis also draws `FailingReads` | It adds a fault and excuses nothing. Each of the other six is drawn a seventh less often |

That reader also replaced two tests, in `cd03a50`. `a_mark_that_is_ahead_of_the_disk_is_shown_once…` and its twin for the watermark demanded that a start erase such
a mark, which was [the fault](bugs/unnumbered.md#faults-that-an-independent-reading-of-storage-found). They now demand that it stays until a batch replaces it. That it cannot vouch later
is demanded of the machine, by `a_mark_that_was_ahead_of_the_disk_proves_nothing_once_the_log_has_reached_it`.

A reader who had no part in that change then judged it.

| Change | Verdict |
|---|---|
| The two tests no longer demand that the second start finds no mark | The old demand was wrong. It required that the only evidence of a loss be destroyed before the loss was recorded. Their other demand, that the first start is shown the mark, is kept, and now holds at every start |
| "Cannot fit later" moved from the disk to the machine | **Weaker.** Erasing had made it true of the mark and the watermark, however the disk then advanced. The new test tried only the mark, and only a log that grew, although a checkpoint can overtake the log. `a_disk_that_fell_behind_a_mark_never_fits_it_again` now tries both with both, each with a control. It also tries a start that never saw the mark, which neither version had tried, and [that failed](bugs/unnumbered.md#faults-that-an-independent-reading-of-storage-found) |
| The simulator's `Disk::recover` no longer erases marks | Stricter. The model had been doing the machine's work for it, and now does as the real disk does |
| `the_mark_still_fits_after_any_number_of_starts_that_never_moved_it` | As strict. Its body became a function, with the same 100 starts and the same assertions, and it passes the mark unchanged |

## A sixth reading

Of every line that was removed from a test, a script, a judge or the simulator since `77fe66f`, apart from the disk's own tests.

### Weaker

| Change | What was lost | Now |
|---|---|---|
| After seed 339951 failed, a disk that was wiped while nobody ran got the newest roster (`9de6d72`) | That roster came from the very disks that were wiped, so the run that reused a group's number no longer happened. The seed had found a [real fault](bugs/unnumbered.md#two-recoveries-on-different-disks-give-out-the-same-numbers) | Undone, so the seed reuses the number again. A lineage has since made the two uses [distinguishable](recovery.md#two-recoveries-that-share-no-disk). The judge forgets an era once every disk that knew it is wiped, and makes all its other demands of the run. **That excuse is still less than Rule 11 asks** |
| Seeds draw sizes (`facfc58`) | The draw shifted all later ones, so every seed that once failed got another workload and other timing of its faults | Each also runs its first cluster with the plan that it had before. All pass |
| A restored replica must not confirm a deposed leader | Nobody touched its demand, but since `04004ff` a new process is heard only once the old one is silent. The leader had stepped down by then, and the test passed with its bug planted | It waits out that silence first, and asserts that the leader still leads |
| `TokenUsedTwice` also takes out the fence (`04004ff`) | Either safeguard stops the harm, so the script needs both gone. That left the token's own without a test | It has a unit test |
| An old disk is restored only under a mark that covers every group (`04004ff`) | The old condition is obsolete. After a reboot and an empty start, Rule 12 lets the real disk return, and an old copy looks the same. So this one case of an old disk was detected before and is not now. In its place the seed harmed no disk at all | It wipes the disk. With the old condition, 900 seeds still passed, so our case against it is an argument and not a run |
| Torture sets the retention again if expiry is far behind (`1c285ce`) | Outages do delay expiry now. But the cluster was excused on its own report of the delay | Torture's own count of outages must bear that out |
| Torture's retention covers only three depots, and the test of roles only switches retention off (`6d1fc62`) | The other workloads' records no longer met expiry, and no reader or scanner tried to switch it on | Both are back |

### As strict

| Change | Why nothing is lost |
|---|---|
| One leader a term tells twins apart; the simulator fails on an envelope that is too large (`04004ff`, `30e7b14`) | Both are stricter. The server's test of such an envelope demanded that it be dropped, which was the fault |
| `many_sessions.rs` (`30e7b14`) | It demanded that a leaf with 520,000 sessions does not move. The same number must now go with a snapshot and with a leaf |
| `chunk-bytes` counts all bytes; the script of crashes between pieces has four times the keys; a stream may run two windows ahead (`30e7b14`, `df76c62`) | The scripts still meet many pieces, and that one asserts that each fault fell before the last. The bound follows the design, in which a window has eight pieces |
| `demand_split` skips a leaf whose keys would be too long (`facfc58`) | Such a put is rightly refused. No seed had such a leaf before |
| The saved retention gets 45 s to do harm, not 10 (`6d1fc62`); the race with an expiry is staged once, not swept (`57a829c`) | Each fails with its bug planted |
| A shown fence need not divide keys as the fence does (`6d1fc62`) | It must now read back as the same bytes, which implies that |
| The malformed keys of the console and of `put` (`c2e01f7`, `6d1fc62`) | Text without a slash is now a key. The new examples are still malformed |
| A connection from before the founding is closed (`27e6f9d`) | Serving it was the fault. The refusal, the close and a new connection's answer are all demanded |
| The old `accept-loss` (`2a33a40`) | Its one script keeps every command and outcome, and gains the command's own. No other script of Rule 9 changed. `status` may now name the command when a majority is down, but only once and as the last resort |
| A key may go back, and the tree have holes, during a recovery (`2a33a40`) | Only keys that the simulator itself finds without an owner, and only once. Two owners are never excused |
| The simulator's operator (`c25dfdd`, `6da7349`) | It was added after the old demands, and the old vouching is still there |
| `status` may admit trouble while a request is overdue, and not only after it failed (`db058a0`) | The old judge blamed a `status` that was right, since the trouble had ended. The operator goes on until every request succeeds |
| One flaw of the model of incarnations is shown by a written run, not a search (`04004ff`) | The run loses a write with the flaw, and is impossible without |
| A group may refuse if a mix-up ended beside another injured disk (`d9c1864`) | That is two forgetful disks in one group, which is beyond the promise. The faults are the same, the nemesis must have noted that very group, and the history is still checked |
| The audit excuses a put that is aborted for a stamp from before a recovery (`a8cbff8`) | Rule 11 refuses such a write, and the outcome is still in the history. It is a little loose: the stamp need only be older than the period being judged, and the judge does not look for the recovery |
| The simulated disk keeps a mark that is ahead (`cd03a50`) | So does the real one, and the machine must now cope with it |

## A seventh reading

This reader wrote none of these changes, and judged them from their diffs. Only the audit's unit tests were run.

### The sixth reader's own changes (`2d7a28d`, `3ee51ac`)

| Change | Verdict |
|---|---|
| A wiped disk no longer gets the newest roster, and the judge forgets an era once no disk knows it | The first half exactly undoes `9de6d72`, which is right. The second is **weaker** than the judge that failed seed 339951. That judge was not wrong, since Rule 11 says that no number is used twice. The excuse is narrow: it follows only a wipe, and the tree may then have holes only until the roster's next edition |
| Where the mark does not cover every group, the nemesis wipes the disk | It is stricter than `04004ff`, which harmed no disk there. It is still **weaker** than the nemesis before that, which could restore an old disk in that case |
| Seeds that once failed also run with their first plans | It is stricter, because the old test stays beside the new one |
| A restored replica must not confirm a deposed leader | The old test was wrong, because its leader had stepped down before the read. The new one keeps both assertions, and also asserts that the leader still leads |
| Torture confirms the time only if its own count of outages allows a delay of 30 s | It is stricter than `1c285ce`. With at most five outages of the whole cluster it demands what it did before that commit. With more it is **weaker**, because any reported delay above 30 s is excused, even one far above that count. The count leaves out the outages that go with harming a disk, which errs on the strict side |
| Torture's retention covers all depots, and every role tries to switch retention on | Both are stricter |

### The audit (`6e36861`, `211d3b9`, `a8cbff8`)

| Change | Verdict |
|---|---|
| "All is well" is blamed only once a lookup has failed or has waited for a second | It is **weaker**, and the old judge was not wrong by the documents as they stood. They excused a partition that no request had had to cross, and here requests were waiting to cross it. The system does need about half a second to give a group up, so [the manual](../docs/reference/metrics.md#what-all-is-well-means) now says so. The promise was narrowed, and the system was not changed. Two forged records now pin the one second |
| A gRPC write that is aborted for an old stamp is excused | The old judge was wrong, because grpc.md allows that answer after a recovery. But the excuse was **weaker** than it had to be, since it also held in stories that have no recovery. Now the record must show a recovery that had begun by the end of the write, and that was not over when the stamp was fetched. Three forged records in `TestAbortedWrites` fail without that |
| An aborted write counts as refused, unless an earlier attempt was in doubt | It is stricter. It used to count as unknown, so it was allowed to take effect |
| A key may go back once in a range that a recovery names | It is as strict for every story that existed, since none of them tells the judge of a loss. The range must also have been out of service before the recovery |
| While every range must serve, no map of the ranges is consulted | It is stricter. A request whose group was not known used to go unjudged, and a period in which nothing is served now fails |
| Each host has a `/dev/shm` of its own, which a reboot empties | It is stricter and more like real hosts. A mark still outlives a kill, a wipe and a restored disk, and twins no longer share one |
| The disk shim reads the old bytes through a second descriptor | The old shim was wrong, because an unaligned read of a direct descriptor fails and it then aborted the node. The same writes are undone as before. It covers only the data directory, so it never loses or delays a write to a watermark |
| On full disks, the logs are compared from the first refused put, and not from before the disks fill | It is stricter. Fewer blocks count as used, so more room seems to be left when a delete is refused |

### Later changes, from `a8cbff8` to `be020ca`

| Change | Verdict |
|---|---|
| The simulator's operator may ignore a complaint about a disk or the network for only 15 s (`be020ca`) | The old test was wrong. It blamed the advice of `status` when the operator had never followed it. The demand, its 60 s and the coin are the same, and nothing is repaired unless `status` complains. The faults are **a little milder**, since one that a run of tosses would have kept now ends at the first complaint after 15 s |
| That operator checks again before it gives up leaves, and does not give them up while a missing machine can still be started (`a6fd40d`) | It is as strict. The real command now makes the same check, and there used to be no such advice while a voter was away. Every key must still be served in the end |
| `damage.rs` and `status.rs` match the new form of that advice (`a6fd40d`) | They are as strict. Each still tells a leaf in a handoff from one that is not, and `damage.rs` also demands that no disk is missing |
| The seeds' recoveries do not wait for a silent survivor, although the real command waits 5 s (`d717b2b`) | They are as strict, since they run as they did. But no seed tries the new wait, and only `rule11-survivor-is-left-out` does so in the simulator |
| The process tests of unreadable keys and of a lost roster (`a6fd40d`, `d717b2b`) | They are stricter, since each only gains demands |
| The test of the scrub passes the contents of its constant file (`6d8290e`) | It is as strict. Only the option's type changed |

No seed was taken off the list of those that failed, and no existing script was changed. But two kinds of known failure lie outside CI, so its passing says nothing about them.
[Seed 9700825](simulator.md#seeds-with-sizes-twins-reboots-and-recoveries) is not on that list, and neither the system nor the test was mended for it.
At that time no test ran four scripts that showed known faults. [bugs.md](bugs/unnumbered.md#three-ways-in-which-a-second-process-did-harm) says what became of each.

### Changes to identity, recovery and full logs, from `694922a` to `2ed06aa`

This reader wrote none of these changes.

| Change | Verdict |
|---|---|
| The simulator follows the history that the operator chose last, and forgets no era (`9152e5e`) | It is stricter about two leaders in a term, which nothing excuses now. A returning machine may stand aside, but only if it is a rival. The groups of a history that was given up leave the check of the tree, and their answers are still judged. But runs were numbered 1, 2, 3, so no seed had a later era with **lower** numbers, which is what that commit made possible. Their blocks now go up and down |
| A disk that is healed finishes its slow write at the usual pace (`9152e5e`) | The old test was wrong, because it demanded service of a disk that was still slow. Faults of slow disks are a little shorter for it |
| The disk's tests take `LogRoom` in place of `LogFull` (`65cfff2`) | They were **weaker**, since they no longer demanded that only changes are reported. They do again |
| A simulated full log has a finite reserve (`65cfff2`) | It is stricter. It used to take any amount |
| The simulator's operator reverts leaves, and the history then lets those keys go back once (`1bc20d1`) | It is what the command now promises, and the same concession as a recovery's. It allows a key to go back to nothing, so only the two direct tests would notice a revert that kept no records |
| A further cluster loses a majority among drains (`2b9a6f7`) | It only adds. The earlier clusters have no upkeep, and draw what they drew |
| `check` compares sightings by place (`be6034c`) | The old judge was wrong. Every pair that it compared is still compared, and a node that one replica lacks is still found |
| The operator of a lost majority starts a spare when asked (`2ed06aa`) | The old test was wrong. It is as strict, since `status` asks only when one machine is up, and the number of looks is the same |
| Two scripts of known failures became scripts that expect what happens today (`96dff21`) | They are **weaker**, and the old ones were not wrong. An abandoned claim still makes a sound process exit, and a start without the volume still spends a token. The promise was narrowed, and the system was not changed. The new scripts do run in CI, and demand the newest value afterwards. The first limit was in no document, and [the manual](../docs/design/identity.md#one-process-for-each-machine) now states it |

This reader changed one judge, and that is still to be checked by another: the simulator takes groups for whole only when their replicas know the same incarnations ([seed 9904623](bugs/unnumbered.md#what-the-last-runs-and-readings-left)).

### Copies as runs, thrifty replication and proxies

| Change | Verdict |
|---|---|
| `brief-fan-out-in-a-lasting-storm` expects no relays, in place of 1,000 to 3,450 (`edffa95`) | It is stricter about splits, and the old lower bound was wrong once a split was no news. But it was **weaker** as a whole, because no test was left that bounded relays while news keeps coming. `relays_are_paid_for_by_the_tick_and_not_by_the_move` now does that for a storm of moves |
| `brief-split-storm` and `split_storm.rs` count `moves_inside` in place of `moves_right` (`edffa95`) | They are as strict. Those are the steps that the old counter counted in these tests, and the second now also demands a forwarding fact |
| `check` compares copies with runs, and a copy that has missed only splits is not stale (`edffa95`, `91d4559`) | It is as strict about what a copy still holds. Whatever was a contradiction is one still, and so is another home at another count of splits. Excusing a forwarding fact whose handoff was never taken only restores the old judgment |
| `most_copies` counts the machines that have any copy of level 1 (`edffa95`) | It is a figure and no judge |
| `monitoring.rs` and `bounds.rs` move leaves to make copies stale or large (`edffa95`) | They are as strict, and demand the same of the result. Pages of copies are now tried on level 1 instead of level 2, by the same code |
| The model's copies hold runs, and it announces the children of every interior node (`f3ad1a3`) | It is as strict, and follows the real code. Its bound on hops and its planted flaws are the same |
| The test of a waking proxy compares the value instead of checking the history (`6fa78b9`) | The comparison is stricter, but dropping the check was needlessly **weaker**. It now does both |
| The test of a proxy before another cluster matches "behind this proxy" instead of "refused" (`7cc3557`) | It is as strict, since the exit code still says refused |
| The simulator's clients can call proxies, a busy machine is also told that it is saturated, and the process tests' helpers take addresses (`0062b14`, `ddb39a4`, `5321e9a`) | They only add. No judge changed, and seeds now also meet reads that a leader has sent to its followers |
| A planted bug and a sample file get tests (`5ff9c7b`, `e92df81`) | They only add |
| The test of sockets that change threads is new (`1ab8727`) | It was **weaker** than it claimed, since its driver woke every 10 ms and so hid any wake-up that was lost on that side. The driver now sleeps until it is woken |

## Probing, back pressure, health, placement and gathering

A reader who wrote none of these changes judged them from their diffs, and ran the old tests again where they had been replaced.

| Change | Verdict |
|---|---|
| The overload test moved from two cores at the full costs to one at a quarter of them (`e506c67`) | It is **weaker**, and the old test was not wrong. It had failed, and its workload was changed instead of the system, as [probing.md](probing.md#what-else-fed-the-overload) admits. Run again, it served 7,274, 6,110, 8,858 and 5,460 a second at 1, 2, 4 and 10 times the load, with up to 1.41 hops. With gathering and the window's raised floor it served 7,966, 9,452, 6,286 and 6,957. That fall came with 38 handoffs. **The system has since been mended, and the test is back in CI** as `overload_does_not_feed_itself_on_slow_cores`, in the form that the reader wrote down ([bugs.md](bugs/unnumbered.md#edges-moved-on-in-the-middle-of-an-overload)) |
| The same commit took the peak from the lowest rate, and not from the best of all | It was **weaker**, and is strict again. The system passes |
| It also replaced `machines_that_run_late_keep_their_leaders` by a test of one late leader | The new test is sound, but has no load and no late followers. The old one passes, and is back beside it |
| Hops count only operations that were sent (`99bd138`) | It is stricter, since unsent refusals used to lower the mean |
| A lost request is sent again after 1,500 ms, not 600 (`4a47270`) | It is **weaker** in time, because the design dropped the second try. It gains a count of the attempts. The bounds on failover in the tests of a silent leader did not change |
| A late answer completes a write that went out once, with three probes (`4a47270`) | It is as strict. It pins every request, as it did |
| A repair ends whatever becomes of a full successor (`eb7da27`) | The old test pinned down a wait that was a fault. The new one keeps both its cases and adds a third. It no longer lets the successor be full for 10 s before room is made, which cannot happen now |
| One accuser is not enough, with the link cut one way (`5ed2b2b`) | It is stricter, and keeps the old case |
| The roster's tests count seats without the old helper (`1ca6f64`) | They are as strict. The planner's own properties are not checked while any machine is missing, which includes one that has been replaced |
| One seed in six draws costs, and seeds draw a batch rate (`adc2b36`, `9e7256c`) | They are as strict. Neither shifts another draw, and the seeds that once failed also run without costs |
| The busiest machine's share is the mean of three seconds, not the third alone (`9e7256c`) | It was **weaker** for that second, and now demands both. The system passes. These tests also set a batch rate of 100, without which their load would rightly be gathered |
| The spread of reads moved from real processes to the simulator (`9e7256c`) | It keeps its bounds and its demand that moves stop, and checks the history. It no longer compares the replicas afterwards, and real processes no longer show the spread |
| Edges must gather, where they had to spread over all groups; the drain's test deals them by hand (`9e7256c`) | The old demand is the opposite of the design. `gathering.rs` demands the spread under a heavy load. The drain's test is as strict |

## Twins among reboots, and the log's room

A reader who wrote none of these changes judged them from their diffs.

| Change | Verdict |
|---|---|
| The simulator takes groups for whole only when their replicas know the same incarnations (`4a3e39b`) | The old judge was wrong. It let a seed strike a second member while the first was still out of date, which is more than is promised. The new one adds a demand within the same time, and its direct test fails without it. Seeds no longer strike in that short interval |
| A further cluster mixes twins with reboots, and the runs' ids take larger steps (`4a3e39b`) | They only add. The new cluster comes last and has its own random numbers, and the older theme draws what it drew |
| The disk's tests demand that only changes of the log's room are reported (`1dcfac2`) | It is as strict as the demand that was lost. A report counts as a change if its batch differs, which is right, since the room is counted from that batch |
| The test of a founder's copy leaves the newcomer down until its end (`f7672c4`) | It is as strict. It still fails if a later start may found a group that is being added |

## The window, reads from followers, and large copies

This reader wrote none of these changes.

| Change | Verdict |
|---|---|
| The offload's test needs five readings of saturation for the first rise, not one (`75fbe25`) | It is as strict about the new rule, which reacts a second later on purpose. With the new test of a burst it pins the wait from both sides, and the fall still starts from 100% |
| The test of a slow leader runs without the window (`e88ff33`) | It was **weaker**, since no real client runs so, and the old test was not wrong. With the window its counts of writes, probes and pings are the same, but the slowest write takes 1,222 ms instead of 1,000. It now runs both ways, and allows 1,250 ms with the window |
| The test of a deep pipeline runs without the window, and has a twin with it (`e88ff33`) | It is as strict about retries, and **weaker** about service. The old test demanded that all 150,000 writes succeed at machines that take a second over each answer. With the window 25,306 do, and the twin lets the rest be refused unsent. The client takes such latency for a queue. The promise was narrowed. It has [since been mended](bugs/60-window-and-slow-disks.md), and the test runs with the window again |
| The onset of an overload is bounded by its 99th percentile (`e88ff33`) | It is stricter. About 30 ms of the capacity may be slow, where 120 to 600 ms could be |
| The test of sockets that change threads sleeps until it is woken, and a new test bounds relays (`27abdfc`) | The first is stricter, with the same load and the same changes of thread. The second only adds, and its upper bound is below what one message for each machine and move would cost |
| `overload_does_not_feed_itself_on_slow_cores` (`861a980`) restores the test from before `e506c67` | It is as strict. The cluster, costs, rates, spans and bounds are the same, line for line |
| A split no longer makes a copy stale, so an outside review's script can no longer show whether `check` skips large copies (`edffa95`) | Our tests were **weaker** than that script. They showed that pages are small and that a refused page makes a check incomplete, but not that `check` reads beyond the first page. `a_check_finds_stale_copies_beyond_their_first_frame` now does, with keys of 1 KiB, and fails if `check` stops at one page |

This reader changed two tests, which are still to be checked by another: the test of a slow leader above, and [the test of a resumed scan](bugs/unnumbered.md#a-test-moved-a-leaf-that-had-not-split-yet), which now waits for a split.

Another reader then checked two of those repairs. `a83c69af` only waits for the split that the test of a resumed scan had assumed, and keeps every assertion. `b9643dab` keeps the old case as it was, and adds one. Both are as strict.

## The audit's changes since `0bd5777`

This reader wrote none of them.

| Change | Verdict |
|---|---|
| Power cuts also reach the default watermark (`rig.py`) | It is stricter. That file's unsynced writes used to survive every cut, and no other file is treated differently |
| `split-storm` accepts exit code 4 from `bench` | It is as strict. Those runs exited with 0 before. A failed preload also exits with 4, but prints no report, and the story now demands "0 wrong answers" in one |
| An outdated stamp is excused only if it was fetched before the recovery ended (`6499074`) | It is stricter: one condition is added, and none is removed |
| `rivals` runs the plain `vouch` that `status` gives | It is as strict about data, and fails if `status` advises a loss. It is **weaker** about service, and the old story was not wrong: it had found bug 79. That demand now lives in the bug's expected-to-fail test. Remove the `vouch` when the bug is fixed |
| Five stories run with `--trust-watermark` (`122818b`) | They are as strict about the mode that `--watermark-dir` used to select, with the same faults and limits. They are **weaker** about D22, which promises service with that flag alone. Four had failed by bug 64, and `cold-outage` had not. The old `relay-watermark` is back as `relay-watermark-alone`, so that the audit does not report D22 as held |

## Two tests waited for edges that need not move for five minutes

`a_range_delete_spares_its_neighbours_and_an_emptied_tree_shrinks_to_one_node_a_level`, and the test of a backup under load, began by waiting two minutes for eight handoffs. The first ran out of time on a crowded computer.
A young tree is dealt out at once only under 16,000 requests a second. Below that, its edges stay by design for ten seconds or more, and for five minutes if the leaders are congested. So the tests demanded a speed, and the default watermark's
second sync probably makes them miss it more often. Of six clusters that shared a disk, none had moved anything after 10 s. Six in memory had each made 18 handoffs or more after 5 s.

Both tests now ask for each depot's edge to be moved to another group, under the same load and with balancing still on. They then wait for the same eight handoffs, and go on as before.

**An independent reader found the old set-up wrong, and no regression of the balancer.** Nothing in `load/` or `replica/balance/` has changed since `61b4a9f`. The reader ran that build beside one from a few commits before this change,
with `bench` on eight depots and leaves of eight records, once for each row:

| Machines | Operations a second | Handoffs of `61b4a9f` | Handoffs of the later build |
|---|---|---|---|
| 5 | 300 and 1,500 in memory, 3,000 on a disk | None in 126 s, and some once the load had ended | The same |
| 5 | 20,000 offered, of which about 12,000 were served | 103 after 21 s | 434 after 19 s |
| 9 | 1,500 | 120 after 20 s | 131 after 20 s |

So `61b4a9f` also misses the old wait under a light load. The fixes' cost in speed may make the tests' load light more often. Congestion is not needed for it: the median was under 1 ms for the first 40 s of the runs in memory.
By reading, the cause is the size of the cluster. Edges move on only to a group with no filled machine, and among five machines every group shares one with the first. A light load sitting in one group is bug 66.

The replacement is as strict about what the two tests are for. Every later assertion and limit is the same, and each of the eight edges must now be seen in another group, where any eight handoffs used to do.
It no longer shows that the balancer moves edges unasked. `balance::a_single_edge_goes_round_the_machines` still demands that. The reader read the changed tests, and did not run them.

## Tests that restarted every living machine while another was down

They now give the word for a roster, which covers no disk. [The journal of bug 17](bugs/17-retired-majority-takes-writes.md#tests-that-changed) lists them, and [that of bug 82](bugs/82-founders-lose-power.md#tests-that-changed) has one more change.
A reader who did not write the changes read those in `crates/` and `tests/`. They are as strict about data. They are **weaker** about service wherever they used to demand it with no operator, and the old tests were not wrong: that
demand is bug 79, and lives in its expected-to-fail test. The same reader wrote `fixed/15-member-returns-without-its-volume.py` and added the word to the cases of bugs 5, 10 and 63.

Another reader checked those four, and read the others again with the same verdict. The three cases are as strict: each gives up unless the word was needed, and the word covers no disk. The case of bug 15 is as strict about data and about the advice,
and **weaker** about service, by bug 79. The order of syncs that `a_node_syncs_its_files_…` now demands is as strict: every name is still durable before the log relies on it.

That reader found four more tests in which the wait hid another rule, and gave each the word for a roster. No assertion was removed.

| Test | Without the word |
|---|---|
| `a_retention_that_was_switched_off_removes_nothing_after_a_restart` | The key's group never had a leader, so the test passed with the rule taken out. It now demands a leader, and fails with the rule taken out |
| `rule9-watermark-waits-for-a-majority` | Its refusal came while the roster was waited for. With the rule taken out it still failed, later |
| `rule9-image-and-lost-disk` | Its first refusal came while the roster was waited for |
| `rule11-unmounted-disks-return` | Both of its refusals did. The old members now refuse even after a false word for their roster |

## The tests of bugs 65, 71, 72 and 77

These are the verdicts of a reader who wrote none of the changes.

| Change | Verdict |
|---|---|
| Two expected failures of bug 65 became tests in `races/memory.rs` and `long_log.rs` | They are stricter about what waits for the disk. They are **weaker** about the promise itself, since they do not measure a real node's memory. The old cases were run by hand, and passed. Both are [now back in CI](bugs/65-memory-passes-its-bound.md#tests-that-changed), with the same loads and bounds |
| The expected failure of bug 72 became `races/page_stacks.rs` | It is stricter, since it judges every leaf and not the mean. It no longer has a real disk set the pace |
| The expected failure of bug 71 loads its records with a large cache, and restarts with a small one | It is as strict. The old load is now refused, and a test on a real process holds that load to the same bound |
| Torture's excuse for late expiry | It is stricter. Whatever it excuses now was excused before |
| `rule12-abandoned-claim` no longer demands that a process is fenced | That demand was for a fault. Its other demands are unchanged |
| The simulator's operator drains a departed machine again | It is as strict. The judge is unchanged, and a drain that is refused fails the seed |

## Images beside lost disks, and tokens (bugs 3, 5 and 63)

Two tests of `roster_proof.rs` lose a disk in a power cut, and demand that its mates need no word, or only that for a roster. They now run with trusted watermarks, since by default the mates need the word for their disks, which covers both.
They are as strict about the roster. They are **weaker** about service with default settings, which is the wider bug 64.

An independent reader checked these changes, which [bug 5](bugs/05-restored-image.md#tests-that-changed) and [bug 63](bugs/63-refusal-after-a-clean-stop.md#tests-that-changed) describe.

| Change | Verdict |
|---|---|
| The three `rule12-stand-in-*` and `rule9-stand-in-spends-the-token` demand that the image takes no part | They are as strict. They used to let the image take a write and then demand a refusal. They now forbid that write, and demand the true value at the end with no `vouch` |
| `rule9-token-outlasts-a-late-mount` vouches at its end | It is as strict about data and about the token. It is **weaker** about service in its last step, which is the wider bug 64 |
| The simulator vouches for a replica that reports `MayBeImage`, if another disk of its group was ever harmed | It is as strict about data, since a false word would show as a lost write. It is **weaker** about service in those seeds, by the same price. Seeds with no harmed disk get no word, and `no_operator.rs` forbids one |
| `known-05-image-beside-a-process-that-wakes` stops the holder's clock | It is as strict. The old story, with a pause of five seconds, now passes as `rule9-image-and-holder-that-wakes`, and a shorter pause has an expected-to-fail script |
| `rule9-two-late-mounts` pauses the claimant | It is as strict. Both stand-ins still witness the claim, which the old order of events can no longer bring about, and it also forbids a `vouch` |
| `03-other-history-holds-up-a-reboot.py` and `03-roster-of-another-history.py` are now expected to pass | They demand what they did. Their controls are gone, since those only showed that the scripts could pass |

That reader then changed two tests of `races::forks` that remove a group by hand. They now give the roster the replica's own ending, or they would pass for the lack of one. Their assertions are the same.

A further reader checked these.

| Change | Verdict |
|---|---|
| Two tests of `roster_proof.rs` trust watermarks | They are as strict about the roster, whose check never reads that setting. They are **weaker** about service by default. That demand had no test left, and is now the expected-to-fail script `known-64-power-cut-and-lost-disk` |
| Two tests of `races::forks` supply an ending | They are as strict. The ending takes away the new reason to keep the replica, and both fail if a kept replica is not taken for unsalvaged |
| The simulator vouches beside a harmed disk | The verdict above stands. All scripts pass without that word, so it hides nothing in them |
| `rule9-token-outlasts-a-late-mount` vouches at its end | The verdict above stands. The word comes after both demands on the token, and is for the sound disk. The true value is still demanded |

That reader made the drain test of `races::forks` stricter: it demands that the honest disk can be erased. For that, the rig now restarts each machine with the roster that admitted it, as a real node does.

## Tests of damaged pages and stamps

An independent reader checked these changes for bugs 24 and 25.

| Change | Verdict |
|---|---|
| `older_copy.rs` runs the command a second time, with `--doubtful keep` | It is as strict. The same two records are demanded, and so is the question before the leaf goes back |
| `a_missing_index_or_stamp_is_damage` is two tests | It is stricter. The half about the index is the same. The other still demands the report of damage, and now the whole store and log too |
| `crashes.rs` expected damage whenever an image had neither file of the stamp | It was **weaker**: a power cut that itself lost both files would have been excused. Damage is now expected only where the test has removed them, and it passes |
| The simulator's operator gives up leaves with `--doubtful keep` | It is as strict as with the first fix, which always kept such records: the same keys are excused. Those are all the keys beneath a damaged page, so the seeds cannot see a wrong choice among doubtful records, and they never run `drop`. Only the tests of `damage.rs` and `sound_parts.rs` judge that |

## Rigs that founded a cluster on a machine whose seeds did not answer

`init` refuses that since the fix of bug 38. An independent reader checked the two rigs that changed with it.

| Change | Verdict |
|---|---|
| `Site.found` gives the founders only each other as seeds | It is as strict. Every later start still names all the machines |
| `Successor` had a waiting machine for its seed | It was as strict. The reader then made its seed its own address under another name, since a seed must now be a founder. No assertion changed. A further reader found it as strict: the machine still has a seed that is in no cluster, so it ignores the old cluster's calls and stays waiting |
| Two tests of `other_clusters.rs` give `init` the flag `--take-from`, since the old cluster still calls their `Successor` | No assertion changed. A second reader found them as strict, since a test of its own demands the refusal without the flag |
| The expected-to-fail test of bug 38 pauses the other members | Its former case is now kept, and is its run `called` and an ordinary test. A second reader found it as strict, though `called` gives the members three seconds to call. A third ran the case, `called` and the control, and agrees |
| The expected-to-fail test of bug 38 became `init_founds_no_cluster_on_a_spare_of_one_that_is_down` | It is stricter, since it demands the refusal itself |

Two scripts of an outside review, for bugs 3 and 7, founded their clusters in that way too, and no test ran their cases on real processes. They are now `03-copy-that-ran-alone-rejoins.py` and `07-copy-of-a-lone-machine.py`
in `tests/known-issues/fixed`, with the same faults, waits and demands. All three cases fail on `61b4a9f`.

## Edges are dispersed (bug 66)

Three tests of `sim/tests/sim/gathering.rs` depended on all edges being in one group, which is [the bug](bugs/66-all-edges-in-one-group.md).

| Test | Was | Is |
|---|---|---|
| `edges_spread_within_seconds_of_a_flood_and_gather_again_when_it_has_passed` | On 18 machines a light load has one leader, a flood has 4 to 8, and 20 steady seconds have at most 2 handoffs | A light load has 3 or 4 leaders, and a flood 5 to 8. The steady seconds may have 2 handoffs, as before, and no edge may be spread or dispersed in them, which is new. `edges_gather_on_one_leader_among_three_machines` keeps the demands of one leader and 2 handoffs |
| `edges_move_on_to_fill_every_disk_and_clients_hear_of_it_first` | Nine machines make over 20 handoffs in 40 s, with under 2 forwards for each, and fill evenly | Among nine machines every set of three now has edges, and they made 17 handoffs. The test has twice the machines, depots and load, and demands twice the handoffs in the same 40 s. The limits on forwards and disks are the same. `every_disk_fills_where_the_edges_are_already_everywhere` keeps the old cluster, load and demands on the disks |
| `edges_leave_a_group_that_has_lost_a_member` | The only leader is killed | The first of the leaders is killed. The demands are the same |

An independent reader found that the first two had been made weaker, with 8 steady handoffs and with 80 s. It restored the limit of 2, [mended the system](bugs/66-all-edges-in-one-group.md#an-independent-reading) for it, and wrote the second as the table has it.
The old form of the second is wrong now: nine machines make three sets, each with its share of the edges, so moving one set's edges to another would put more than half of the load on one pair of machines.
The third is as strict as it was, but covered only nine machines, and so missed that edges no longer left such a group among four or five.

A further reader found the first two as strict as before in their limits on handoffs, forwards and disks. But they hold for their own seed, and not for all. Of twelve other seeds, the first failed five (two had 3 and 4 steady handoffs, and three had
a number of leaders outside the bounds), and the second failed one. A change of timing can therefore tip them. The first also passed with the longer stay taken out, which `dispersed_edges_stay_as_long_as_gathered_ones` did not.

## Tests that the fix of bug 62 changed

A reader who did not write the fix judged the first three rows, and made the other changes. Another reader judged those.

| Test | Change | Verdict |
|---|---|---|
| `nothing_is_copied_when_every_disk_is_full` | It demanded that the roster not change. It now demands one change for each machine, which says that it has no room | As strict: any other change would raise the edition further |
| `writes_wait_for_room_while_reads_go_on` | Its batch must exceed the reserves. The ballast grew by 1 MiB, and so did the batch | As strict |
| The case `follower` of bug 62 | It crashed whenever its lookup succeeded, since it decoded a random value as text | As strict |
| The case `restarts` of bug 62 | It waited for a delete to be refused, which no longer happens while checkpoints go on. It now sends the same deletes, and goes on to the restarts whether or not one is refused | As strict. The verdict is still a lookup within 20 s. A slow lookup no longer ends the restarts early, and the case now runs in CI. It no longer proves that the logs were brought low, which `known-62-restarts-use-up-a-full-log` does |
| Two tests of `disk/tests/disk/healthy.rs` | They bounded all the files together, with a ballast of 1 MiB. They now bound the other files by 1 MiB less, and the larger ballast by itself | As strict for every file but the ballast, whose growth is a recorded cost. The totals may be 1 and 2 MiB larger. The last bound, of 12 MiB, still includes the ballast |
| `a_repair_ends_whatever_becomes_of_a_full_successor` | The roster no longer picks a machine that it knows to be full. The disks now fill just after the choice, and a new test covers those that filled before it | As strict. The copy still meets a full disk, which the test now asserts, and the three sequels and their limits are the same |

## The client's window was taken out

The reasons are in the entries of [bug 60](bugs/60-window-and-slow-disks.md#tests-that-changed), [bug 56](bugs/56-dead-range-uses-up-a-callers-places.md#tests-that-changed) and [bug 77](bugs/77-loosened-tests.md).

| Change | Strictness |
|---|---|
| The test of 150,000 writes runs on machines that report no wait, and its twin that allowed refusals is gone | It is stricter |
| The slow leader's limit is 1,000 ms again, and the lost request's 600 ms | They are stricter, and as they first were |
| Two tests of `pressure.rs` that demand quick answers in an overload set `max_in_flight` to 500 | They are **weaker**: with the default limit they would fail. A new test demands throughput and prompt refusals with that limit |
| `requests_that_get_no_answer_hold_no_others_back` replaces the test of a window that widens | It is stricter, since it allows no delay |
| `a_write_that_would_be_answered_too_late_is_refused_unsent` replaces the test that filled the window | It demands the same of the refusal that is left |
| `those_that_meet_an_overload_keep_them` has slow refusals, and its old load moves to `until_it_has_lasted_and_they_are_refused` | It demanded that puts still wait for retries after two seconds of overload, which starved the machines of work. The two still forbid setting any aside, now at every moment, and demand exact counts |
| The expected-to-fail scripts of bugs 56, 60 and 69 are gone | Ordinary tests take their cases over |
| The expected-to-fail test of [bug 84](bugs/84-overload-during-handoffs.md), which tried seeds until one failed, is gone | `edges_are_not_gathered_from_leaders_that_cannot_keep_up` brings the cause about directly, with the same bar of 85%. A second reader found the removal **weaker**, and [restored the sweep](#a-reading-of-the-checks-of-bugs-84-91-and-92-and-of-the-tests-of-gathering). `overload_does_not_feed_itself` is unchanged |

A reader who did not write the other changes has judged them:

- **The two tests of `pressure.rs` were weaker,** and left the client as it ships without any bound on the latency of what is served, or on the time to recover. Both cases now also run with the default limit.
  The demands for throughput and for refusals within 50 ms are the old ones. Latency, the first refusals and recovery are allowed only the time that the longer queue takes, and recovery from a short overload stays within one timeout, as the test's name says.
  At twice the capacity, batches need only be as large as the caller's own. That is as strict as promise D27 and the guide. It is still weaker than the old tests, whose 100 ms only the window could meet, and which is a recorded cost of bug 60.
- **The two successors of `those_that_meet_an_overload_keep_them` are as strict as it was** about its subject, which is that an overload sets no operation aside. That puts were still waiting after two seconds was no promise, and the protocol says that a lasting overload is not retried.
- The other rows are as they say. `a_write_that_would_be_answered_too_late_is_refused_unsent` covers another refusal than its predecessor, whose own no longer exists.

## The seeds' operator, and a machine that starts without data, mark or watermark

After a restart of the whole cluster, the operator vouches for the roster only if every machine that is waited for has started without those ([bug 79](bugs/79-half-of-the-machines-wait.md)).
A second reader found both changes sound. The second gives the word in more runs, but only where the machine is no witness by the rule of `cluster/identity/roster_check.rs`, which also goes by what it found at its start.
The tracing that `no_operator.rs` has gained changes no seed, fault or demand.

| Change | Why |
|---|---|
| A newcomer that still has its application is no longer such a machine | It is stricter. Real nodes need no word then, and the simulator now models that file |
| Whether a machine has data is judged when its process starts, and no longer when the operator looks | The seeds 71000544 and 72000455 failed. A copy of a damaged disk ran on another computer, and some of its replicas then caught up. The cluster rightly went on waiting, since that restores no forgotten recovery, and the operator gave no word. A machine that starts with any sound replica, a mark or a watermark gets no word, as before |

## Lookups of names in `bench` (bug 83)

`a_name_that_no_longer_resolves_is_not_looked_up_by_every_dial` was rewritten for lookups that have a thread of their own. It still demands that the old address stays, and that no further lookup begins within the second.
Another reader found it as strict, and saw it fail without the pause between lookups.

## A race in the setup of a test of bug 32

`the_puts_of_a_failed_import_do_not_undo_its_repeat_after_the_64th_recovery` failed once on a busy computer, because the machine that it meant to spare was one of the two that it had killed.
It moved depot 99's leaf without waiting for the split that parts it from depot 17. It now waits for that split. Its faults and assertions are unchanged.
A second reader found it as strict. The wait comes before any fault, and fails the test if the split never happens. Without the rule of bug 32 in `Sessions::admit`, the test failed in three runs of three, with the key back at its first line.

## The simulator's last reading of a healed cluster (bug 90)

`World::settle` failed a cluster that had settled 13 s before the deadline, because a node had moved during a reading that ended after it. It now reads the replicas once more in that case, and accepts the result only if no entry has been applied and no copy has changed since the deadline, and no work is left.
A second reader confirmed that the check was at fault and not the store, but found the first version of the change **weaker** than the old check. It passed a follower that never caught up, and copies that converged after the deadline.
That reader added the conditions on copies and on work left, which can only turn a pass into a failure. [The bug's file](bugs/90-reading-outlasts-the-deadline.md) has the details.

## The machine for whose roster the simulated operator vouches (bug 91)

`World::vouch_for_bare_machines` gave its word to the first running machine, which in seed 75000125 had been removed from the cluster. It now gives the word only if `status` asks for it, and to the machine that `status` names.
It may do so under the same conditions as before, and the time that `status` takes counts against the same deadline. So a run now also fails if `status` names a machine whose word does not help.
[The bug's file](bugs/91-word-for-a-drained-machine.md) has the details. A second reader of the change found it as strict: it gives a word in no case in which the old one gave none.

## Probes of a cluster that its workload overloads (bug 92)

`Probe::demand_service` failed any refusal by a healthy leaf, even where the plan gave sound disks more than they could write. It now accepts `Overloaded` for a put if the simulated disk of the leaf's leader was sound, at work
and past its limit for more than half of the put's time. It then demands that the leaf takes a put once the workload has paused, while the fault lasts. Every other refusal fails as before.
With two planted bugs that refuse too early, it failed the same seeds as the old check. [The bug's file](bugs/92-probe-of-an-overloaded-cluster.md) has the details.
A second reader, who only read the change, accepted it. It is looser in just the case in which the old demand contradicted D27, and in such a run the later probes follow a pause in the workload.

## A token whose holder has lost its disk (bug 5)

`rule12-token-does-not-prove-a-copy` ended with a token's owner, an empty holder and the third member, and demanded that they serve with no operator. Those three cannot tell that run from one in which the copy had its watermark and went on
(`rule12-image-uses-the-token`). The script now demands that `status` asks for the word for the owner, gives it, and then demands what it did before. Its first half, which catches `TokenProvesACopy`, is unchanged.
The old demand is now `known-63-holder-loses-its-disk`, which is expected to fail.

An independent reader accepted this. With the old rule put back, the expected failure was served, `rule12-image-uses-the-token` forked the history, and the new script failed for want of the advice. The planted bug is still caught.
The new script demands less service than the old, so it is as strict only together with the expected failure.

## A last report after a reboot (bug 5)

`rule9-token-holder-reports-for-the-stopped` demanded that a stopped member's last report proves a machine that has rebooted. That machine cannot be told from the image in `rule12-last-report-does-not-prove-an-image`.
The old demand is now `known-64-reboot-beside-a-stopped-member`, which is expected to fail. `rule9-last-report-needs-a-word-after-a-reboot` has the same faults, and demands that `status` asks for a word which works.

The same reader accepted this on the same evidence, with one gap. The old script was the only one to demand that a last report is ever used, and the rule had in fact stopped one sound use of it.
`rule9-holder-is-stopped-after-the-owner` now demands that. The change also removed `rule12-image-uses-a-last-report`, which needs an image to be proven by such a report, and so can no longer reach its fault.

## The holder that is paused during a stop (bug 63)

`known_63_a_holder_that_is_paused_until_the_owner_has_exited_takes_no_token` let the owner exit after two seconds of a pause of three. A stop now waits for six, so that pause is served, and is an ordinary test with the same assertion:
`a_holder_that_is_paused_for_up_to_five_seconds_after_the_roll_call_takes_the_token`. Both take the length of the stop from the constant that the server uses, and the expected failure keeps its holder silent for all of it.
The simulator's `stop` uses that constant too. Nobody else has checked this change yet.
## A lone machine and a lost zone (bug 70)

This replacement [has since been undone](#the-lone-machine-keeps-to-its-limit-again-bugs-70-and-100).

`a_lone_machine_does_not_inherit_a_lost_zone` lost one of three zones of four machines, and demanded that the only machine of a fourth had 13 seats of 26. The other 13 groups then have two members in one zone although three are up, which
[contradicts D43](bugs/70-repair-doubles-up-in-a-zone.md#what-is-promised). What it guarded against was a machine that is given more than it can hold.
`a_lone_machine_without_ample_room_does_not_inherit_a_lost_zone` has the same cluster, loss and assertion, for a machine that has said that it has no room to spare. With such room, `no_zone_holds_a_majority_after_the_repair_of_any_zone_of_four` demands D43 of that cluster.
`70-small-disk-in-a-small-zone.py` demands of real nodes that a small disk is not filled. No second reader has checked this yet.
## A reading of the checks of bugs 84, 91 and 92, and of the tests of gathering

A reader who wrote none of them ran these checks, and planted faults in the store.

**The operator of bug 91 is as strict.** We planted three faults: `status` gives no advice about a roster, it names the removed machine, and a machine ignores the word. Each failed both seed 75000125 and the bug's test.
The old operator never asked `status`, so it could not have noticed the first two.

**The probe of bug 92 was weaker, and still is where the keys are long.** A store that logs too much overruns a sound disk by its own fault, and serves again once the workload pauses.
We planted that by logging each batch of entries several times, and ran outages with the small limit and syncs of 8 ms:

| Keys | Copies of each batch | Plans | Plans with a refusal that only the old check fails |
|---|---|---|---|
| Long | 1 (no fault) | 33 | 0 |
| Long | 4 | 33 | 1 |
| Long | 20 | 33 | 5. The run as a whole still failed 5 plans, by other checks |
| Short | 30 | 33 | 0 |
| Short | 300 | 33 | 1 |

Only plans with long keys are known to overrun a sound store, so **a refusal is now excused only in those,** which are a tenth of all. The others have exactly the old check.
`an_overrun_disk_excuses_a_refusal_only_if_the_keys_are_long` fails without that, and the three older tests of the probe now run with long keys as well as short ones. [A second reader accepted it](#a-reading-of-the-stricter-probe-of-bug-92).
For long keys we know no stricter rule: the disk cannot show who is to blame for its bytes, and service after the overload is demanded already.

Checkpoints that begin too late failed 30 of 132 outages, and no refusal of theirs was excused. Neither the old check nor the new one noticed, in those outages, a leader that keeps its lead while its disk is behind,
one that calls a burst an overload, or one that refuses at a third of its limit.

`Probe::demand_split` is unchanged, and so accepts no refusal. It could fail a sound store in the same way, and it did fail four of the plans with 20 copies. Without a fault it passed 104 outages with long keys, leaves of two records,
the small limit and syncs of 8 ms. We left it as strict as it is.

**Removing the sweep of bug 84 was weaker, because the sweep still failed.** All 256 seeds serve at least 88% of their peak, where 85% is demanded, and none has an election. So the bug's own harm is gone.
But seeds 78 and 118 take 1.207 and 1.201 hops in the first overload, and the limit is 1.2. The other seeds take 1.10 to 1.20 there, and no later overload takes more than 1.005. We did not change the limit. The client has been fixed since, and the whole sweep passes. [They are retries](bugs/84-overload-during-handoffs.md#where-the-extra-hops-come-from).
The sweep is back as `overload_does_not_feed_itself_with_any_seed`, with its old demands. It takes 7 s for each seed, so it is ignored.

**The two tests of gathering fail other seeds because they count the wrong things, and we found no fault of the store there.** Of seeds 1 to 24, the test of a flood failed twelve, and the test of moving on three. No request failed in any of those runs.

| Seeds | The demand that fails | What happened |
|---|---|---|
| 1, 12, 19 | At most 2 handoffs in 20 steady seconds | There were 3 to 5, all of interior nodes. No edge moved |
| 2, 14, 15, 17, 23 | At least 5 leaders in the flood | Four leaders are enough, since each may have 1,700 of the 6,000 requests a second. The busiest had about 1,680 to 1,780 in the second that was sampled |
| 9, 11, 13, 24 | At least 5 leaders 12 s after the flood | There were four. In each run some edges had moved on to another group, and some were gathered. The 30 s of quiet bind only a leader that was itself busy |
| 9, 17, 18 | Over 40 handoffs as edges move on | There were 30 to 40. The demands on forwards and on even disks held |

We left both tests as they are, since bounds that every seed meets would be looser. In longer runs of seeds 2 and 11, an edge was still dispersed or gathered about once a minute under a steady load, so balancing does not always come quite to rest.

## A reading of the stricter probe of bug 92

A reader who did not write it found the rule about long keys **stricter, and sound.** It only adds a way for `is_true_overload` to say no, and draws no random number, so a run with short keys has the check from before bug 92.
The three older tests keep their assertions and their case of short keys. With the new condition taken out, `an_overrun_disk_excuses_a_refusal_only_if_the_keys_are_long` fails and those three pass.

Seeds 92000 to 92299 pass. In the bug's two seeds the probes are still refused and excused. Values of 64 KiB are larger than the small limit, so they might have failed a sound store under this rule.
We therefore ran the plans with such values and short keys among seeds 93000 to 94499, and none failed.
## A write in doubt beside a full follower (bug 62)

`disk-full-follower-and-a-write-in-doubt` demands that a leader which cannot tell whether a put is committed refuses to read its key. It left the put in doubt by restarting the successor, which now remembers, and rightly returns the
acknowledged value. So the full follower is now down during the put, and the leader does not sync that first. The lookups, scans and expected answers are unchanged. No second reader has checked this yet.
`70-small-disk-in-a-small-zone.py` demands of real nodes that a small disk is not filled.
A second reader accepted this. The new test has the old cluster, loss and numbers, and differs only in that the machine says `NoSurplus`. The old test's machine says `Enough`, and for such a machine its demand and D43 cannot both hold.
The old test also needed no report from the machine, whereas the protection now rests on one. The planner's tests cannot check that report; `small_zones.rs` does for memory, and the script for disks.

## A write in doubt beside a full follower (bug 62)

`disk-full-follower-and-a-write-in-doubt` demands that a leader which cannot tell whether a put is committed refuses to read its key. It left the put in doubt by restarting the successor, which now remembers, and rightly returns the
acknowledged value. So the full follower is now down during the put, and the leader does not sync that first. The lookups, scans and expected answers are unchanged.

A second reader found it as strict. With the old setup the lookup now returns the acknowledged value, so the old demand for a refusal was wrong. With the new setup and the check for undecided keys taken out, the lookup returns the old value
and the script fails, as it did before.
The simulator's `stop` uses that constant too.

An independent reader accepted this. The old run and its assertion are kept, and only the owner's exit has moved, as it has in the server. The ordinary test fails if the constant is two seconds again.

## Two tests of a cut-off holder, and a story of the audit (bugs 87 and 64)

The two tests in `cut_off_witness.rs` of a holder that "speaks for the machine" restored an image of the third machine. They now do that, and then the same with an image of the owner. No demand was dropped.

The step `last_report` of the story `reboots` still demands service, and so reports D23 as broken. After that refusal it looked for a `vouch --roster-only`, which is the remedy for another bug.
It now demands that `status` gives a word for the rebooted machine, and service after it.

An independent reader accepted both. The old runs are kept, and with the rule taken out of `owners_and_cut_off_holders` both tests have two leaders in one term. In a run of `reboots`, that step still reported B7 and D23 as broken,
and the word for the machine ended the wait. Its filter would also accept a `vouch --roster-only` for that machine, but service is demanded afterwards in either case.

## A computer that remembers its cluster (bug 38)

`a_proxy_does_not_serve_another_cluster_that_takes_over_its_machines_addresses` empties a member's directory and founds a new cluster on it, which `init` now refuses. It gives `--take-from`, and no assertion changed.
`with_trusted_watermarks_any_two_machines_serve_after_a_power_cut_unless_one_was_restored` demanded that the watermark's directory holds one file. It now demands exactly the watermark and the note of the cluster.

An independent reader accepted both. The first still founds another cluster at the same address, and makes the same demands of the proxy. The second is stricter, since it names the kinds of the files, where it only counted them.

## A copy that no longer ran alone (bug 3)

An independent checker noticed that `fixed/03-copy-that-ran-alone-rejoins.py` had probably stopped setting its trap: the copy refuses writes, and the script went on without them. The script now vouches for the copy, and demands that
it acknowledges all 60 writes before it rejoins. Its verdict is unchanged, and it passed three runs of three.

An independent reader accepted it as stricter. On `61b4a9f` it reads the old value and keeps none of the ten records, as its earlier form does.
Both forms pass on this build even with the hash of a replica's history turned off, so the script does not pin that part of the fix.

## A reading of six changes that had no second reader

The reader read each change. It ran the tests of the peers, the script and `faulty_disks.rs`, and only read the others.

| Test | Change | Verdict |
|---|---|---|
| `known-62-write-in-doubt-beside-a-full-follower` | The full follower is down during the put, and the successor no longer restarts | As strict. It demands the same answer, and the old run with its demand is now the ordinary script `disk-full-follower-and-a-successor-that-restarts` |
| `test_secured.py` | The body of the test of a changed name moved into a function that a new test shares | As strict. Every step and both assertions remain, for both names |
| `server/src/net/peers/tests.rs` | The rig takes events by a callback, and fills in a new field. One test is new | As strict. No assertion changed |
| `repair_and_memory.rs` | An expected failure became an ordinary test, and both tests count the machines that are short of memory | Stricter. The load and limits are the same. The two new tests of a drain call the forecast themselves, so they would not notice if `drain` stopped asking it |
| `nothing_is_copied_when_every_disk_is_full` | It demands `LittleDisk`, where it demanded no room | Stricter. But [its earlier change](#tests-that-the-fix-of-bug-62-changed) was weaker: a move is planned in the same edition as the report that causes it, and adds none until it ends. The test now also demands that no group's entry has changed |
| Torture's `init` | It adds `--take-from` for each earlier cluster that `init` names | As strict. Any other failure still ends the run, and no check of the history changed |

## The effect of an entry of format 6 (bug 102)

`known_96_an_entry_of_format_6_has_the_effect_that_it_had` was expected to fail. It demanded that this build apply an entry of format 6 as the old one did. This build now refuses a directory of that format, so the test and its roster are gone.
`a_directory_of_format_6_is_refused_untouched_with_the_way_to_bring_its_data_over` demands the refusal. `no_entry_changes_its_effect_while_an_older_log_is_read` makes the old demand of every format that the build reads, and fails if 6 is one of them.

`a_sound_file_of_another_format_is_not_damage` took its older format from the oldest that is read, which is now 7. It now tries both 5 and 6. The tests of bug 96 are unchanged.

## Images, and machines without a watermark (bugs 5 and 17)

A watermark that is restored as a new file is no longer believed. So the tests that restore an image on real processes now write over the file, as an image of a device does, and go on trying the rules behind that one. They are
`05-two-images-are-believed.py`, both `07-image-of-*` and three `03-*` in `tests/known-issues`, `with_one_machine_down_the_others_are_stopped_cleanly_and_rebooted`, and `roll_back` in `tools/audit`. No assertion changed.
The old form of the first is now `fixed/05-watermarks-restored-file-by-file.py`, and passes.

A machine with no mark and no watermark is no longer a witness of its roster. Three scripts restart every machine, one of them so, and now give the word for a roster, which fails unless it is needed and says nothing of any disk.
`rule9-old-disk-and-late-mount` demanded service without it, in a state that has the bits of `rule11-survivor-goes-back-without-its-watermark`. In `rule9-lone-copy-does-not-serve` and `rule9-lone-machine-reboots`, the new wait would have hidden the rule about disks.

The seeds' operator gave that word only if each awaited machine had also lost its data. It now gives it if each has no mark or watermark that knows of recoveries at its latest start, and still only when `status` asks for it.

## A caller that reads no replies (bug 65)

`an_identity_that_leaves_too_much_unread_or_half_sent_loses_its_own_connections` waited until a caller with 100,000 unread pages lost a connection, which happened at 256 MiB. The machine now stops reading its requests long before that,
and closes nothing. The test, whose name now ends in `harms_only_its_own_connections`, makes the same attack. It demands that the node grows by less than 160 MiB, that every connection is answered, and that another caller is served 500 times
where once was enough. Its second half, on gRPC, is unchanged. The script `65-unread-replies-pass-the-bound.py` keeps its load and its bound, and now also demands that others are served and that no answer is dropped.
Without the budgets, the new test found that the node had grown by 474 MiB.

`65-half-sent-requests-pass-the-bound.py` likewise demands more: no connection may be closed. `65-floods-and-pauses-pass-the-bound.py` must now pass, so it waits longer for its cluster to be founded, and its 50 s begin after that. All three lost their controls.

## Two tests of a slow link (bug 69)

`a_page_that_takes_seconds_is_asked_for_once_and_so_is_what_waits_behind_it` and `pages_shrink_to_fit_the_link_and_grow_again` need a page of full size to meet a slow link. They took a new client's first page for that,
and the second demanded that it is refused, which was the bug. Both now begin with five pages over a quick link, and check that the client has come to ask for full ones. No assertion changed.

## The lone machine keeps to its limit again (bugs 70 and 100)

`a_lone_machine_does_not_inherit_a_lost_zone` is restored with its cluster, loss and assertion, and its machines now report their room first ([bug 100](bugs/100-one-machine-takes-all.md)). The tests that demanded the opposite assert D43, so they keep their assertions and are now expected failures of bug 70:

| Was | Is |
|---|---|
| Zones of 2, 4 or 10 machines beside a lone one, in `no_zone_holds_a_majority_after_the_repair_of_any_zone_of_four` | Three tests named `known_70_*_and_a_lone_machine`. The old test keeps its other sizes, and gains 4, 4, 4 and 2 |
| `a_lone_machine_with_the_memory_for_it_holds_a_replica_of_every_group` | `known_70_no_zone_holds_a_majority_although_the_smallest_has_one_machine` |
| `70-repair-doubles-up-in-a-zone.py`, which lost a zone of two from 2, 2, 2 and 1 | `70-lone-machine-after-a-zone-of-two.py`. The old script keeps its control, and has the six machines that first showed the bug |
| The control of `70-small-disk-in-a-small-zone.py` | `70-lone-machine-in-the-third-zone.py`. The same case with two machines in the small zone must pass |

Three tests of seats beyond the limit needed the planner to give a lone machine such seats. The test of giving them one at a time now has a zone of two, and the same numbers.
The two tests of giving them up start from the roster that an earlier build left, with the machine in every group, and keep their assertions.

A lone machine's room no longer decides how many seats it gets, so the simulator's test of memory and the script's small disk no longer check what it says of that.
`a_machine_asks_for_no_seat_beyond_its_limit_unless_it_has_ample_memory_and_disk` does, and fails if a machine always claims ample room.

An independent reader accepted these changes. Every assertion is kept, and the planner's three expected failures and the simulator's for one machine show the bug only while the rule of bug 100 is in force.
The test of room fails if either the disk or the memory is ignored. The reader found two gaps, and closed them:

- The planner's expected failures end at the first zone, so the loss of the lone machine itself was no longer checked. `no_zone_holds_a_majority_after_the_repair_of_a_lone_machine` checks it.
- The simulator's expected failure for memory would now fail whatever the memory, so nothing showed the other half of bug 70. `known_70_no_zone_holds_a_majority_although_the_smallest_has_no_room_to_spare` does.

Two remarks remain. No case with real nodes now depends on a small disk being reported as such.
And `70-lone-machine-in-the-third-zone.py` takes two minutes to show what `70-lone-machine-after-a-zone-of-two.py` shows in half a minute. Its 160 MB of records and its watch on the disk are not needed for that, and its control is the fixed script's `large pair` over again.

The same reader then moved the rule from the planner to the machines, and had the planner's tests report rooms by it. Their assertions did not change.
A second reader accepted that step, with one gap. The random histories that demand D43 never report rooms, so no machine in them declines a seat, as a real one would.
`declined_seats_leave_no_zone_a_majority_while_every_machine_is_up` now makes the same demands with those reports.

## Three cases of an outside review whose setup is now refused

These scripts are not part of the project, but show old bugs that must stay fixed. We changed only their setup, and they pass, as do their controls.
An independent reader accepted the two new tests, and saw each fail with the fault that is named below. With editions numbered again, the first fails already in the recovery. The reader did not check the changed scripts.

**`accept-loss-rewinds-roster.py`, `set` and `join`.** Its three founders named a fourth seed that had not started, and `init` now refuses that (bug 38). At first they now name only each other.
All 40,000 records were then found, and every machine was listed. `rule11-roster-forgets-a-machine` covered a part of this.
The new `a_recovery_from_an_old_roster_leaves_no_machine_out_of_later_changes`, in `sim/tests/sim/old_rosters.rs`, has both cases, and demands that every machine has the later settings and lists every other. It fails if the recovery numbers editions again.

**`large-replica-rebuild.py`.** With a cache of 64 MiB, its load of six million records is refused after 1.3 million, at the limit on leaves (bug 71). The cache is now 1,536 MiB.
With two million leaves on each machine, the longest stall of a rebuild was 58 ms, where 250 are allowed, and there was no failure or election. No test of ours covered this.
The new `a_leader_copies_no_leaves_to_send_a_snapshot` checks the cause, and fails if a snapshot begins by cloning the nodes. It does not measure stalls, so it would miss one that had another cause.

An independent reader accepted both changes. The removed test's case can no longer arise, and the test of the refusal failed when such a directory was opened.
The digests are deterministic, since the histories draw from a hash and the roster's code has no clock, random number, hash table or floating point.

An independent reader accepted the test and the three scripts. Each keeps its load, and a bound at least as low. The controls stay out: they showed that a script which has to fail can pass, and now each script shows that itself.

An independent reader accepted both. The speeds and the assertions are as they were, and the new beginning fails unless the client asks for a full page. It clears the record of what was sent, so the first test still counts every request over the slow link.

A second reader found that this last change had loosened the seeds. A machine writes its own marks, so one that wrote no recovery into them was excused. With that fault planted, seeds 0 to 59 had no violation.
The operator now also demands, as it did before, that each awaited machine has really started with neither a mark nor a watermark. With the same fault, 34 of those seeds then fail.
The reader accepted the other changes. Writing over a watermark is the harder fault, and the three scripts keep every assertion. `rule9-old-disk-and-late-mount` does record a loss of availability, which bug 79 states.
`one_that_was_copied_to_a_new_file_proves_nothing` now checks nothing on a file system whose times are not relied on.

## A newcomer that escaped a cut (bugs 17 and 20)

`a_sole_voter_that_may_have_missed_the_third_machine_acknowledges_no_write` failed with seed 7 once a newcomer had to wait for a sync before it heard of its admission. The simulator's cut covers only the machines that exist,
so the third machine escaped it, became a voter after the test had looked, and the write was rightly acknowledged on two disks. The test now cuts that machine off too, as soon as it exists. Its seeds and assertion are unchanged, and all twelve seeds now set the trap.

## Unborn groups after a recovery (bug 103)

The seeds' check after a recovery now gives [groups that were never born](bugs/103-groups-that-were-never-born.md) the time that the roster takes to give them up. It demands the same of every other group as before.

An independent reader accepted the change: the test was wrong. With the old cut, only seed 7 had its put acknowledged, and by then the third machine was a voter and had logged as far as the first.
With `may_lack_edition` taken out of the sole voter's refusal, the changed test fails, and each of the twelve seeds has its put acknowledged on one disk.

## An image of a machine that started bare (bug 104)

The seeds' operator now also gives the word for a roster where the machine that is waited for is [an image of one that started with neither mark nor watermark](bugs/104-image-of-a-bare-start.md).

## Every change since `53923e61`

A reader who wrote none of the changes compared the tests, scripts and judges with those of `53923e61`, and did not rely on their authors' lists. The verdicts come from reading, except where a run is named.

### Loosened, and made strict again

| Test | What had been lost | Now |
|---|---|---|
| The audit's judge of expired puts | It excused any prompt failure of such a put, whatever the cause | The record says whether the answer was "the key has expired", and only that is excused. `TestExpiredPuts` has the other case, and `chaos` held in one run |
| Torture's count of refusals in a disaster | It excused that answer for any key, even one dated far ahead | It excuses it only in the depots whose records are meant to expire |
| Seeds of the theme `Outage` | Survivors that were no majority were not restarted at all, so the fault went with the demand for service | They restart under load. Their answers are judged, and all must serve once the others return. Those among seeds 0 to 399 pass |
| The excuse for a lost elector of two | In a joint electorate, one list could have two members and the other be the one that was lost | The list of two must itself have lost one. The excuse follows from [restart quorums](restart-quorums.md), and history is still judged |
| The sixteen scripts that gained bystanders | The bystanders later became witnesses, whose receipts can give the same refusals | `the_rules_for_disks_need_no_witnesses` plays every `rule9-` and `rule12-` script with receipts ignored. All pass |
| The audit's `stale-proofs` | With the word for a roster gone, the restart check can refuse before any disk is judged | `stale-proofs-with-bystanders` has the same plots on seven machines, and held in one run. `lost-files` and `whole-image` still have three |

### Loosened, and still weaker

On `871996fb` the balancer misses the old limits of both tests. It was not mended.

| Test | Verdict |
|---|---|
| `a_busy_edge_soon_goes_round_a_small_cluster` | Weaker. It demanded a peak below 1.3 after twelve seconds. It then took the best of eleven readings, so a balancer that levels the machines once and stops would pass. The peak is 1.02 after 10 s, 1.35 after 12 s and 1.42 after 13 s. The test now also demands less than 1.3 at every second from 17 to 24, a span that we chose after seeing the run |
| `balance_follows_the_busy_depot_and_data_stays_even` | Weaker. Seed 0 had to meet each limit, and now two good runs can hide a bad one. Two of its three runs miss one: seed 0 has a peak of load of 3.53 against 3.12, and seed 1 a peak of data of 1.37 against 1.3. **It is strict again:** each of three seeds must meet each limit. All of fourteen did, with no change aimed at it |

### As strict

| Test | Why |
|---|---|
| The retention test that waits 16 s | Its key has the ten seconds of grace that the old one was past, so 6 s are left where 12 were. The old key would have gone even if the horizon had stood still, and the new one would not |
| `the_groups_of_a_machine_share_its_room_for_sessions` | The test was new, and its first room was too small for the 64 KiB that every depot is promised. The assertion is the same. It shows nothing about many depots, which may take twice the limit |
| `nothing_is_copied_when_every_disk_is_full` | The count of editions became an upper bound, but all machines, groups and settings are now compared |
| The tests of import, of the right to erase, of an `admin` call that is cut off, and of expired puts on real processes | Each demands the new refusal, and keeps its other cases |
| The tests of forged write ids | They have a third thief and demand one session. The put that a thief has seen must end as unknown, which is the new rule |
| `rule9-vouch-while-catching-up`, `rule9-watermark-outlasts-a-witness` and `rule9-word-outlasts-a-witness`, which no list named | The disk hangs later or not at all, since a voter must now record a claim before it reports. Each still waits for the state that it tests |
| Tests that gained machines so that a write quorum is left, or that fork where they accepted a loss | The faults and the records that are demanded are the same |

### Weaker, because a promise was given up on purpose

| Test | The decision |
|---|---|
| The two rows that [two-proofs](two-proofs.md#replaced-tests) marks weaker | The old tests were expected to fail, so nothing that passed is lost. The new ones demand the refusal, and the exact value after it. The fault model lists both cases |
| A clean reboot beside an absent member, in scripts, seeds and the audit | Tokens are gone. Each test gives one `vouch` |
| `82-newcomer-loses-power.py emptied`, and the tests in which a restart waited for every machine | A majority is enough. They now demand the saved value. `rule11-survivor-loses-every-trace` keeps the harmful run |
| `init`'s checks of callers | Every request names its cluster. A trial on loopback has lost that protection |
| The scripts of a lone machine's image, and `a_machine_that_is_alone_asks_its_seeds…` | A cluster of one does not grow, and no longer waits for a silent seed. **But one of format 7 may have grown.** Its image from before then, restored with its watermark while its seeds are silent, serves old records, where `53923e61` refused. The changelog now says to destroy such images |

### Later changes, up to `3ff2e6ab`

These were read, and not run.

| Test | Verdict |
|---|---|
| The seeds' `demand_service` (seed 88000131) | As strict. It excuses a put only if its one machine has left the cluster meanwhile. A machine that is merely down is still blamed |
| The excuse for lost electors, which now covers two of four (seed 7700105) | Weaker. The fault model does refuse a restart in that state. But the judge excuses any stop of such a cluster, and does not check that the restart check is its cause, or that the two share no group |
| The check of formats, at a machine that waits for a fork | Narrowly weaker, on purpose. Only a newer tool can fork, but an older `status` may still ask such a machine, and that answer is no longer checked |
| `quorum-old-electors-of-a-joint-roster` | As strict. It reaches the same state with four machines, and guards the same planted bug |
| The test of a drain beside a dead elector | Stricter. The drain must end, and a revocation must still wait |
| `an_image_from_before_a_promotion_waits_for_the_witnesses…` | As strict. The word now comes before the network heals, and the same refusal is demanded |
| The audit's `two-copies`, and its check for false alarms | Stricter |

## A write whose answer is lost, in Python

`test_a_write_is_unknown_only_if_it_may_have_been_sent` failed once on a loaded computer. Its client had 8 s to compare clusters, probe a machine, fetch a stamp and send the write, and the stamp was not answered in that time.
The client rightly said *refused*, since it had sent nothing. We did not find which process had been kept waiting. The test now makes one write with a long timeout first, and the same 8 s cover only the write whose answer is lost. Its assertions are unchanged.

## Half of six electors

With another timing, seed 92302 took the watermarks of three machines of six, which shared no group at the time, and crashed the whole cluster so often that none was enrolled again. The restart check then never passed.
That is the second refusal of the fault model, but the seeds' verdict accepted it only for lists of two and of four. It now accepts it for any list of which injuries have taken half, and still checks the history.
That is weaker in one way: an enrolment that is merely slow could end in such a refusal unnoticed. A cluster that keeps its quorum must still enrol every machine before it counts as settled.

A reader then narrowed it. A stop is excused only if some running machine has also failed to pass its restart check, which is the refusal that the fault model names. That holds for lists of two and four as well, so the verdict is stricter than it was at `621e0d2b`.
In 45 stops that the wider excuse had covered, most in clusters founded on two machines, the narrower one held too. A simulated operator who forks there would be stricter still, and was not written.

## The changes since `621e0d2b`

A second reader compared every changed or removed test and judge with its old form. Unless a row says otherwise, they were read and not run.

| Test or judge | Verdict |
|---|---|
| The seeds' excuse for lost electors | It was weaker, and is now stricter, as said above |
| The simulated operator's `vouch` during an upgrade | Weaker. Half of the machines being bare is now enough, but the word is still given only where `status` asks for it |
| The simulated disk's watermark | Kinder than the product. It lags only in the clusters that stage reboots, so other power cuts keep a watermark that a real one may not |
| The simulated disk's digests | A crash left them queued, and none was served after it. Mended |
| The seeds' copy of the feed | Stricter. Its pages go into the history, and a count is compared too. It excuses only keys that retention may have removed |
| `a_feed_with_a_planted_bug_is_caught_by_some_seed`, and the script for `FeedIgnoresSteps` | As strict. Any broken history now counts, but those bugs touch only the feed |
| `an_edge_is_asked_about_often_and_old_keys_once_a_second`, which no entry listed | As strict. Three tests replace it, and bound the longest pause where it counted requests |
| `the_command_prints_late_uploads_and_deletes…`, which no entry listed | As strict. A restart makes it meet the same answer as before |
| The client's tests of [overload](windows.md#replaced-tests) | Six are weaker, as that table says, and cannot be restored while nothing is shed before a deadline is missed. Two more things are looser: an unsent call may end as *no answer*, and the scanner may serve 499 calls and not 500 |
| `a_lasting_excess_is_refused_long_before_its_deadline`, which no entry listed | Removed with the lane. The scanner's test has the same load, and demands about the same from 5.5 s on and not from 3 s. Weaker |
| The tests of the pacer and of the queue's report | As strict, for the new rules |
| `edges_move_on_…`, `edges_gather_on_few_hosts_…`, `disks_stay_even_…` | Weaker, as [the planner's entry](one-planner.md#replaced-tests) says. The first now judges its forwards by as few as 8 handoffs |
| `machines_that_inherit_a_dead_leaders_groups_…` | About as strict. Both limits lie two thirds of the way from even to doing nothing |
| `no_search_restarts_from_the_root…`, `dispersed_edges_stay_…`, `nothing_is_copied_when_every_disk_is_full` | As strict |
| The test of bug 73 | It demands more of each run, but of 8 seeds. A fault that showed in one seed of five would pass one time in six |
| The other tests that were expected to fail (56, 66, 85, 89, 106, and the tenfold step) | They now assert the same promises. That of 85 was split in two, since the server now has a part in it |
| The two tests in `races/forks.rs` | Slightly weaker. They no longer notice a live group that is wrongly listed as unsalvaged |
| The probe that overfills a leaf, and the test of a full memory | As strict. Each keeps its demand, and a new test covers sealing |
| The tests of a failed import's late puts | Stricter. They cover a batch too |
| The helper `verify` of the tests of damage | Stricter |
| `a_check_reports_damage_on_any_replica…` | Slightly weaker. Its relay refuses the digests of runs, and no longer the copies that are read when those differ |
| Python's lost answer, and the refusal of `s3://` | As strict |

## The changes since `7f1aaccd`

A reader who wrote none of them compared each with its old form, up to `c4fff81e`. None was run for this, and none was made strict again.

| Test or judge | Verdict |
|---|---|
| The seeds' judge of `status` | Weaker. With long keys, a refusal for overload passes if *any* machine reports one. It should be a member of the key's group, or the machine that was asked |
| The probe's excuse for an overrun disk | Weaker. While the leader's disk ails in any way, an overrun follower excuses a refusal too. It still needs long keys |
| Three tests of proxies in `session_reserve.rs` | Weaker on purpose (bug 48). They now begin with half of the reserve gone. Before that point a proxy does gain by inventing callers, and a new test bounds the gain |
| `ten_callers_that_flood_through_a_proxy…` | Stricter. There are a hundred |
| `a_thread_that_is_behind_refuses_only…` | As strict, for a limit that is now 64 MiB for the node and was 32 MiB for each thread |
| `pages_beyond_one_for_each_leaf_count…` | As strict. It waits 400 ms and not 200, since a quiescent machine ticks every 380 |
| `a_digest_leaves_out_only_the_pages…` | Stricter. A page with deletions must now give the right digest |
| `a_writer_that_has_fallen_behind_another…` | Stricter. It also runs without `latest` |
| The simulator's crashes, losses and incidents | The same with one shard. With several, the ordinary crash takes the whole node, and two empty starts are never paired |
| The simulator's checks of placement and of the audit trail | New, and so stricter |
| The simulated disk's background reads | Kinder than the product, in which other reads may overtake them for 250 ms |
| The frozen list of format 7's types | As strict. The fields of `Records` and `Rows` changed, but both are encoded as their packed bytes |
| Python's interruptions | Slightly weaker. On Python 3.10 they skip the moments at which a coroutine resumes, and they ignore two kinds of warning |
| Python's retry budget and forked sessions | As strict |
| Torture's census, and the audit's searches for files | As strict. They now cover every shard |
| The turns of the process tests | As strict. Only the scheduling changed |
| Python's recovery | As strict. It still demands every group, and asks `status` how many there are |
| `the_entries_of_a_busy_cluster_count_as_load_and_are_spread` | Weaker in one way. It bounded each machine's whole load, and now bounds only its share of the index's keys, to under half. That is what its name says |
| The incident of two lost disks, with several shards (seed 8554) | Slightly weaker. The test now saves the unsalvaged replicas that the node's other shards bring back, as an operator would have to |

## The changes since `e06e3247`

A reader who wrote none of them compared each with its old form. No seed was removed, and no limit on time or throughput was loosened.

| Test or judge | Verdict |
|---|---|
| The seeds' judge of `status` | Stricter. The machine that reports an overload must be a member of the key's group |
| The probe's excuse for an overrun disk | Stricter. The followers count only while the leader's disk is slow or hung |
| The judge of the audit trail (seed 98300703) | Slightly weaker, and rightly so. It goes by the fewest nodes that were present while the act waited, since it cannot see when that began |
| The probe of a split (seed 98301105) | Slightly weaker. With a tiny queue its puts come in waves, so it no longer overloads the leader. Every put must still succeed |
| The simulated damage of a segment without records | As strict. The simulator used to divide by zero |
| `a_copy_ends_although_it_has_seen_more…` | Stricter. The copy may not be given up |
| `overload_does_not_feed_itself_on_slow_cores` | Stricter. Two more seeds meet the same limits |
| `a_surge_on_many_groups_begins_with_small_windows` | As strict, for the new sizes |
| The test that a departed client's reply reaches nobody else | Stricter. The serial number now comes round |
| The script of bug 5 | Stricter. Its old case must now pass, and a narrower one is expected to fail |
| The test of bug 55 | Stricter. It must now pass. It allows writes of the first two seconds to be left in doubt, as it did |
| The process tests that count groups, seats and folders | As strict with one shard, and many now run with three too |
| The four process tests or helpers that say `--shards 1` | As strict, since they always ran with one. Nothing tests those cases with several |
| The tests that moved to the common rig, or to `Request::new` | As strict |
| `known_266_…` | New. It expects a panic with the words of its last assertion, so a load that stops does not pass for the known fault |
| The planner's test of dormant depots | Removed together with its mechanism, both of which were newer than `e06e3247` |

## Tests of the simulator that were made strict again

| Test or judge | Now |
|---|---|
| Divided turns | Every simulated machine divides its turns as a real one does. The script `known-62-write-in-doubt-after-a-power-cut` then no longer showed its bug. With one more put before the last, it does again. It depends on timing in a way that we have not traced |
| Fills | One seed in twelve has a cluster whose clients send fills, and `--kind fill` runs only those. The history judges each row as a put-if-absent. With the check that a fill's range is empty taken out, 17 seeds of 20 failed |
| Lagging watermarks | Nothing was left to do, since the product now syncs the watermark before it confirms a write |
| The excuse for lost electors | It is gone. The operator makes the fork that `status` must advise, the fork may lose nothing, and the seed goes on to its other checks |
| The saving of stashes | Any leap or recovery used to have every stash saved. A stash is now saved only if `status` lists it, and a group has leapt past its machine or a recovery has rebuilt some of its keys. A first version without the recovery's case failed 12 runs, since a member that lags through a recovery keeps a stash by design |
| The operator's judge of overload | A machine's report no longer excuses a refusal. It must be of a put, and the simulator must have measured an overrun of the disk |
| The probe's excuse for an overrun follower | It stays. While a leader's disk is slow or hung, a write does need the followers' disks |
| The judge of the audit trail | One disk is enough only if the entry was on it at an instant when all other nodes were missing |
| The probe of a split | All puts are sent at once again. Only if their keys alone overflow the queue may some be refused as overload, and those must succeed when sent again |
| The sweep of 256 overloads | CI runs it. No seed hangs: it takes 2,200 processor-seconds, and used to run on one thread |
| Three models | CI runs them, in 100 processor-seconds together |
| The case of bug 65 | It watches for 20 s again |
| The tests of bug 300 | Three tests in `dead_ranges/receipts.rs` fail if `cannot_have_lost` is made false. That of bug 301 passed with no bound on one group's places. `invented_receipts_of_a_hung_group_do_not_make_another_caller_wait` fails then, since the sound caller waits 458 ms. The story `invented-receipts` is unchanged |
| Limits and counts of seeds that the system does not meet | They are back as tests that are expected to fail: bugs [494](bugs/494-overload-is-shed-late.md), [495](bugs/495-planner-misses-its-earlier-limits.md), [496](bugs/496-idle-machines-send-too-much.md), [503](bugs/503-requests-fail-after-a-host-fails.md) and [504](bugs/504-overload-of-slow-cores-is-forwarded.md) |

## The changes from `840361ae` to `f03ac355`

A reader who wrote none of them compared each changed test, judge and promise with its old form. These were weaker, and were mended.

| Test | What it had lost | Now |
|---|---|---|
| Seed 85009125 as a test of bug 509 | The expected failure came before the check of the history, and before the seed's later clusters | Both are checked, and a staged test shows the bug |
| The sweep of bug 504 | A seed that showed the bug skipped the check of its history | That check comes first |
| `each_committed_step_of_a_range_delete_is_obeyed_once_and_no_request_is` | It went with the mechanism of bug 459 | It is back, in terms of cursors |

The sweeps of bugs 503 and 504 still accept any number of failing seeds, and that of 504 accepts an election as its symptom. Only the ordinary tests, with eight seeds and three, would notice if either grew worse.

## Two stories of the audit

| Story | What was wrong | Now |
|---|---|---|
| `moved-hosts` | `curl` 7.88.1 lost 40 of 500 refusals of calls that named no cluster ([the race](the-last-check.md)) | The recorder's gRPC client makes the same call, once. It got status 9 in 500 of 500. The story fails if the call is given the cluster's id |
| `revoked-proxy` | Since [bug 381](bugs/381-proxy-swallows-later-writes.md), a different write under a used id is not confirmed even before the revocation, so the story could not set its trap | It keeps its 16 writes, and adds 16 that the proxy has sent exactly and then undone. Without the revocation it fails 16 times |

## A seed's roster of another history (bug 390)

`a_restarted_machine_takes_a_newer_roster_from_a_seed_that_its_own_does_not_list` failed once in CI, and then in 7 of 24 runs on a busy machine.
It copied a new cluster's roster, raised the edition by 1,000, and had a seed give that out. Since the fix of [bug 390](bugs/390-callers-word-raises-alarms.md), a new cluster makes a second edition by itself, for the key of its receipts.
If that came after the copy, the seed's roster was of another history than the machine's, and the machine was right to refuse it. Each of four failures that we read had edition 2 against a copy of edition 1.

Waiting for the key would leave a race, since a founder that learns the roster as a caller asks for one more edition. So the seed's roster is now of the next era, as after the recovery that the test stands for.
The demand and the limit are the same. It passed 600 of 600 runs on the busy machine, and fails if the seeds are not asked.

## Races that repeated runs showed

| Test | What was wrong | Now |
|---|---|---|
| `test_without_a_majority_calls_are_refused_and_a_scan_keeps_its_place` | It expected the trailer of a failed scan to repeat the last page's cursor. Empty pages are not sent, and in one of about 35 runs the scan had passed one before its machines died. The trailer rightly named the next leaf, with no record in between | The trailer must not be before that cursor, and the rows that arrived must be exactly the records before it |
| `fixed/553-old-release-is-taken-for-a-partition.py` | Its set-up gave a line of the log 30 s to appear, and the old release writes that line after 30 s. The wait took 29.8 to 30.1 s, and no run failed | It sleeps for those 30 s before it looks. The verdict is the same |
| `fixed/82-newcomer-loses-power.py emptied` | The newcomer gets a seat in the key's group within seconds. If that came before the kill, two rebooted members and an empty one rightly waited for a `vouch` (D24 needs a group's own members). That failed one of three runs on a busy machine, and four of four with a pause of 6 s. No `hold` stops seats from moving, and with zones the first group moved too | It waits until the seats have settled, and then puts its key into a group without the newcomer. The lookup and its limit are the same |

## A test of a proxy had five seconds to found a second cluster

`a_proxy_does_not_serve_another_cluster_that_takes_over_its_machines_addresses` wipes a proxy's only machine, founds another cluster there, and expected a put to be refused with "behind this proxy".
Five seconds after it last heard from its own cluster, a proxy rightly refuses in other words. On a crowded computer the set-up once took that long.

The test now repeats the put until it gets that second refusal. Every put must be refused by the proxy with exit code 3, and the other cluster must still lack the key.
So it also shows that the other cluster's answers do not keep the proxy ready.

## The last changes, read by somebody who wrote none of them

This covers every changed test and promise after `e590a055`, and a few earlier changes that had no second reader. Three tests were weaker, and were mended.

| Test | What it had lost | Now |
|---|---|---|
| `fixed/82-newcomer-loses-power.py emptied` | Its new key is right, since D24 needs a group's own members. But it no longer read the first key | That key must be served or refused, and never absent |
| `41-merge-without-a-proof.py` | It took any wrong value for the known bug, where the old case took only the value that was set back | Any third value fails it. The old case, with its own key, passes on `e590a055` |
| The test of a proxy before another cluster | It is as strict about the other cluster, but it was the only test that demanded the words "behind this proxy" | `a_proxy_that_reaches_no_machine_says_that_the_fault_is_behind_it` demands them, in simulated time |

| Change | Verdict |
|---|---|
| Bug 561 (`31d331a2`) | It only adds tests, and changes none of the simulator's checks |
| `ff6dcde7` | It is stricter throughout |
| The failed scan's cursor, the wait in the case of 553, and the tests of bugs 550 and 556 | They are as strict. The first now also compares the rows |
| The seed's roster of the next era | It is as strict. `a_machine_that_is_alone_asks_its_seeds_and_stands_aside_if_they_know_better` still has a seed's roster of the same era |
| The channels' options in the cases of 430 and 559 | They are those of the released client, which the cases stand for. A program with its own stubs is promised protection only if it gives a `deadline` |
| The cases of 430 and 535, the Python tests and `doubt.rs`, from `ce2608af` to `e590a055` | They only gained tests. What had been expected to fail must now pass |

## From `49cb1986` to format 10

Somebody who wrote none of them read every test, script and judge that was changed or deleted since that release.

### Weaker, and made strict again

| What was lost | What checks it now |
|---|---|
| Only the Python package had called `Changes`, `Count`, `Export` and `Where` over gRPC for their answers, or sent checksums. It no longer speaks gRPC | `test_grpc_reads.py`, with their cursors and receipts |
| `small_zones.rs` dropped its check that no machine passes its limit on leaves, after that failed | **The system fails it.** It is bug 572 |
| Nothing showed that a group heeds `is_first_attempt`, the only guard of format 9 against a foreseen write | `races/hearsay.rs`, at each machine and in both formats |
| Two scripts of laggards in format 8, whose rules format 9 still has | The same, in format 9 |
| The case of bug 458, and the check of `Reserve` across an upgrade | Both are back, with `49cb1986` as the old release |
| That a point does not claim a corrected scan which expired unread. It still cannot before `upgrade finalize` | The same test, in format 9 |
| That a dead elector holds up no drain was left only in format 9 | A twin in format 10 |
| The audit no longer foretold a merge's exit code, and took `--doubtful replace` for whatever was listed | Before that word, each acknowledged key has its last value or was listed. That failed for one key in `remains-of-a-running-majority`, whose puts both came while members ran on after a false word (bug 17). That story was exempt until [merges listed such keys](merges.md#two-histories) |
| The merges of remains ignored their first exit code, and the revocation of a machine accepted any | They demand 1 just if keys are listed, and 0, or 4 naming only that machine |
| The control of bug 452 would have given the operator's word for a plain put | It fails if that is asked for |
| In `371 frozen-behind-a-proxy`, no Python client that had been served wrote any more | Such writes must end in time, as refused or unknown. A new client's must be refused |
| Python's tests of a recovery no longer pinned the old stamp | A relay refuses writes from before the recovery until after it, and sees their stamps change |
| The two tests of rationed notes | A flood among other depots' live keys displaces no delete of an expired scan. Its bound of 5 MiB failed in format 10, and is 10 there, since unlisted ranges have a room of their own |

### Changed on purpose

The changelog states each: exit code 4 of `cert revoke`, in the tests and in `short-revocations`; the refusal of a smaller role, in `renewal.rs`; a bare majority that accepts a loss, or needs `vouch` after a reboot, in the scripts, the seeds' operator and `rule9-reboots-need-no-operator`;
keys in doubt; deadlines over gRPC; keys that are text, in the model of `counts.rs`; the planner's seats for a lone machine; a resumed backup, in `delete_what_was_copied`.
It lacked two costs, which we added. A flood of deletes of expired scans in one depot now displaces another depot's notes, which ends a backup in format 10, and before that is silent. And a Python write behind a proxy whose machines have just frozen is unknown, where it was refused.

### As strict

- `an_admin_can_vouch_for_a_bare_majority_that_has_rebooted` demanded what [let a revoked admin in](suspects.md#what-it-gains-and-costs). Its successor demands that refusal, and the same way out with each machine's own certificate.
- The simulator's operator helps with a stash only where the roster has widened a range, and only if `status` asks. The mirror is stricter, since no page excuses every key any more.
- `hear_of_removal_from_a_seed` repeats only a step of its setup. The two tests that put off the recount need damage or an estimate to stay unfound.
- Bugs 63, 105, 507 and 508 each have a test of the refusal or the bound. `parcels-in-motion` checks more lookups than it did. The burst in `callers` meets both queues.
- After a thief, Python's first write may be unknown, but must be stored if it is confirmed. Receipts of many groups are the Rust router's, which the scripts run against real machines.
- The tests of admissions, of the backup's observer and of old images went with code that only formats 7 and 8 ran. So did that of entries which `ddb46317` left as records, which `status` of `49cb1986` names during the first upgrade.
- The restore that `backup.rs` kills has a timeout of 10 s, since the next one now waits that out. With its former 60 s the test passes too, in 66 s.
- `./test --all` runs every stage that CI ran, but for the two older releases. The packages now need a full clone.

We also ran 62 tests of the Python package of `49cb1986` against the new program, once. 56 passed. The others expect no trailer `rightlink-reason`, the words `30days`, or a put without a deadline.

## The test of holds took one step of a range delete for all of it

`a_reader_with_a_hold_is_exact_through_moves_restarts_and_copies_and_expiry_follows_it` failed with "the reader is wrong" after a change had shifted its timing, and so did one of 40 seeds.
In that seed a range delete had ended at a group's last key and returned a cursor. The test dropped the whole range from what it expected, and the reader rightly kept the next key.
The test now follows the cursor. Its seeds, faults and demands are the same. It passes with 120 seeds, of which three meet a cursor.

## Format 10 reserves the keys that begin with eight bytes of `0xff`

- Tests in which a user has such a key now run in format 9, where that is possible, with the same demands. They are those of `whole_index.rs`, `an_older_copy_tells_entries…`, the feed over the index's range in `changes.rs`, and the scripts `rule11-unfinished-copy-after-a-switch`, `rule11-unfinished-copy-after-the-index-ended` and `stash-keeps-records-of-the-former-index`.
- `keys.rs` and `backup.rs` used such keys only as the greatest ones, and now use the greatest that remain. `parcels.rs` no longer puts one. `processes/tables.rs` demands the refusal.
- The simulator's operator writes to each group at a key that is not reserved. `a_replica_that_is_behind_supplies…` gives its leaves up by a plain range delete, which now ends with its table, so it has a sound last leaf. `a_run_is_not_let_go…` demands that `status` names the rest of that leaf, and gives that up too.
- The simulator clears and reads back every table. Its reader that stops after one page does not count the empty page beyond the default table.

## The feed names each deleted key

`changes::the_command_prints_late_uploads_and_deletes_and_refuses_a_cursor_that_does_not_fit` required a restarted leader to replace the whole leaf of a deleted key. It now requires the key alone, in both forms of output.
`test_a_reader_that_dies_after_emptying_a_range_is_sent_it_again` needs a whole leaf to be replaced, and so now first makes more deletes than a group keeps notes of. Its assertions are the same.
`changes::a_range_that_an_interrupted_run_has_emptied_is_printed_whole_by_the_next` needs a range that is replaced and has records, and now gets one by a range delete and a put.
`feed-meets-a-handoff` expected some records to be sent again after a delete, and now expects none. The copy must be exact, as before.

## Forecasts that lapse

`a_ping_behind_one_stalled_request_is_answered_though_its_party_has_no_room` used up its party's room with requests that were never answered. Those no longer hold any ([bug 543](bugs/543-waiting-scans-hold-up-a-connection.md)), so it now does that with replies that are not read. Its assertion is the same.

## Returns and grey failures

`known_544_*` is now an ordinary test, with the same faults and assertion.
The machines of the client's unit tests now answer a read with `any_replica` as real followers do, without a route. They used to forward it, which a client would take for a [failed trial](returns.md).
Tests that cause a copy by an absence that outruns `tail_bytes` now set `tails_for_absentee` to 1, which keeps as little log as before. They are the scripts, `copies.rs`, one of `bounds.rs` and two of `races/memory.rs`.
The seeds' probes leave out a leaf that begins among the keys that format 10 reserves, as the operator's did already. A put there is rightly refused as bad input, and a lookup is answered without any group.

## The yardstick for paying debts in one pass

`debts_of_the_same_keys_are_paid_in_one_pass` allowed twice the writes of a whole build. A build now sorts its entries, and sends those 12,000 in 10 writes, while other debts still take 256 to a write. The test now allows twice the 47 writes that one such pass needs at the least, which is no more than a build took before.

`the_sweep_removes_few_entries_at_a_time_and_all_in_one_pass` demanded at least 30,000 entries just after a range delete had cut a leaf unread, whose parts are then estimated. With the leaves that a sorted build makes, the estimate was 29,997. It now demands the exact number before the delete, and again a second after it.

## A reading of the changes from `62ea5b78` to `59a1296c`

Somebody who wrote none of them read the lines that tests, judges and simulators lost or changed. Nothing was run.

### Weaker at `59a1296c`

| What was lost | The smallest repair |
|---|---|
| `Plan::draw_basic` keeps the new fault `GreyLink`, so about a third of the seeds that once failed no longer get the faults with which they did. Two new ailments also change which one a seed picks. Neither was listed | Subtract `GreyLink` there, as `MIX_UPS` is, and draw the new ailments with a generator of their own |
| The seeds draw a `tail_bytes` of 1,000 or 5,000 to cause copies, but leave `tails_for_absentee` at 16. An absence must be up to 16 times as long to cause one. This was not listed | Draw 1 or 16 with a generator of its own, and take 1 in the basic plan |
| The two scripts `rule11-unfinished-copy-after-…`, `stash-keeps-records-of-the-former-index` and the test of bug 524 run only in format 9. In format 10 the records of tables lie beyond the index, and meet the same faults | Twins in format 10, with a table's key in place of the reserved one |
| No test demands any more that `set parcel-index on` is refused while a user has a reserved key, or that the command `changes` prints such a key once the index is off. Format 9 still needs both | Put the lines that `parcels.rs` lost into a test of format 9 |
| Half of the parcel lookups in the seeds and the torture test now allow staleness, so half as many are judged as current. This was not listed | Make the stale lookups in addition to the others |

All five have been repaired in that way. The twins have `a-table` or `a_table` in their names, and the test of format 9 is in `parcels.rs`. With half as many current lookups, no seed caught `LookupJoinsBegunRound`. Seed 38 now does, and seed 50 catches `WatermarkIgnoresSilence`, of the 60 that are tried. That margin is thin, but scripts catch both every time.

The case of bug 416 now moves one leaf apart before its fault, since the index's new placement left it no range to stop.

Two tests in `interrupted_readers.rs` demanded that a resumed first feed ends with its last `put`. In format 10 the default table's page ends before the reserved keys, so a `replace` of those follows, and they now demand exactly those two lines. No second reader has checked that.

### As strict

- Both cases of bug 456 make the same demand on revisions. They no longer demand that a command succeeds beside a wrong clock, which is a deliberate change of behaviour, and `456-one-true-clock.py` tests its reason.
- The other entries since `62ea5b78` hold: the holds, the feed's deletes, bugs 543 and 544, the bare majority, the debts, the sweep and `revisions-rise-across-a-move`.
- These changes were not listed, and lose nothing. The simulated operator's clock is slow when every machine's is. A simulated power cut may leave the watermark ahead. The disk's seeds move to format 10 after 40 submissions. Eight background reads hang where two did. The browser's test expects a new caption. The cases of bugs 506 and 514 now must pass, with the same limits.
- The script and the disk test of bug 315 are unchanged. The latter runs below format 10, and the disk's `copies.rs` makes the same demand of the parallel syncs.
- Format 9's fixtures and the brief's promises are unchanged. D131 gained an exception for `--max-staleness`, and D105 is stricter.
- No planted bug was dropped. `LastDepotGrantsTables` is new, and a unit test catches it in place of a script.
- Each new test in Rust or pytest has an assertion, itself or in a function that it calls. The only new `#[ignore]` marks a measurement in `patches/longer-stays.patch`, which is not compiled.

## With the fair queue

| Test | Change | As strict? |
|---|---|---|
| The simulator's queue of requests | It is the server's own, with the capacity that each test sets. A client within an even share of it is no longer refused | It runs what ships |
| `the_delay_is_that_of_the_last_request_to_leave` | Gone with its timer. The fair queue's tests assert each request's wait | Yes |
| `only_successes_say_how_long_the_queue_is` | It is renamed, and has two callers | Stricter |
| The script of bug 383 | It must pass, with its limits unchanged. So did `known_504_*` for a time, which is [expected to fail again](bugs/504-overload-of-slow-cores-is-forwarded.md) | Stricter |
| `known_503_*` | It has 40 seeds in which the host slows down first, where it had 8, since few of them fail now | The same for each seed |
| `machines_that_run_late_keep_their_leaders` | It first waits, for up to 10 s, until every lead is at home. A founder that had lost its first election was handed its lead 8 s later, and that counted as an election | The same from then on |

## A reading of the changes from `b775ad7f` to `42d38b7a`

Somebody who wrote none of them read the lines that tests, judges and simulators lost or changed. Before `d796e2ab` that covered only the changes that had had no second reader. The Go library's tests, which replaced those of an example, were not compared. Nothing was run for this.

### Weaker

| What was lost | Verdict |
|---|---|
| The judge of a stale lookup by parcel stretches the stated staleness by the factor that a seed's clocks may be off. A seed had failed | Right, since no span can be measured without a clock. D8 and D131 now say so. Runs with true clocks are judged as before |
| The scripts of bugs 93 and 329 demanded that nothing is left to save, and now demand one record | The demand is reversed, and an operator is needed as before. The page of limits and the list of bugs rightly call that a limit, and no fix |
| The tests that use `with_leaves` in `races/forks.rs` never set a replica aside | They now test a machine that lacks the room. Three new tests and `sim/set_aside.rs` take the default, with some of the same histories |
| The test of seats in `races/memory.rs` runs only in format 9 | Format 10 has no such rule. We did not compare it with the tests of capacities |
| In format 10, `no_operator.rs` skips the restart of a drained machine that has already left | Nothing is left to restart then, but no assertion says that any seed still restarts it |
| The seeds' probes skip a leaf that begins among the reserved keys | It may hold a table's first keys, which could be probed |
| The mix of parcel operations has 4 current lookups in 12, where it once had 4 in 10 | The seeds now add one after each put. Torture has a sixth fewer |

### As strict

- `interrupted_readers.rs`, the seeds' plans and ailments, the set-up of bug 416, the test in `unapplied.rs`, the test of bug 524 with its twin, and `tests/known-issues/run` make the same demands. Torture's tenants are stricter, since the last drop must succeed.
- The simulated purge also looks for entries in the redo log. The test of routes has more old reads, to fill the larger cache, and allows the same share of misses.
- `machines_that_run_late_keep_their_leaders` first lets the leads go home, and then makes the same demands. The tests of congested links, of the lobby's order and of the queue follow changes of design. Those of the queue's timer and of the survey's ranges went with their code.
- The cases of bugs 152, 383, 474, 504, 561 and 572, one of bug 495 and one of bug 62 must now pass, with the same limits. That of bug 561 now lets the replica be set aside.
- Two fixes were read too. `pins::note_arrival` can only make a pin late, so it cannot give a wrong answer. Its commit has no test of its own. A joined voucher reaches back only to revisions at which all its parts held the same, so reads there are right.

## The operator of an incident saves an unfinished copy

Seed 1000120 ended with a replica left over. Its survivor had been halfway through a copy, which a recovery reads and yet keeps for `remains`, as `rule11-unfinished-copy-is-salvaged` demands. The operator of an incident never took that step.
It now saves such a replica, and no other. One person wrote that step for two other seeds, and another traced this seed to the same cause and reviewed the change. A run in which no such replica is kept is unchanged.

## The case of bug 17 repeats a lookup that is told `BUSY`

`fixed/17-recovery-number-is-refused.py` makes the same four demands, and waits for them where it looked once. [The cause](cases-on-a-crowded-computer.md) was a wait that grows on a late machine.

## Cases of known issues wait for answers, and leave waits for a core out of their limits

[The journal](cases-on-a-crowded-computer.md#the-same-fault-in-other-cases) lists the changes. No case accepts another value than before. The limits of bugs 371, 416, 506 and 514 are the same on an idle computer, and looser on a crowded one.
A judged lookup may now be refused for a minute before it is answered, where the case is not about how soon it is served.

Some failures that ended CI at once now get two more tries: five seconds of `BUSY` in `62-full-disks-need-no-operator.py`, even beside a full follower, and a refused or unknown drain, build or retention in the cases of 514 and 506. Those are weaker.
Two cases of bug 65 wait 300 and 600 s for their set-up, where they waited 90 and 300, and raw sockets 60 s, where they waited 20.

A second reader found the set-up of `341-flood-before-finalize.py harmless` sound, but weaker, since it kept the flood from the tree's last leaf. `harmless last` now has it there.
A flood that shares a leaf with expired keys is no longer demanded to be harmless. That held only for seconds, and is among the limits.

`152-survey-keeps-every-range.py` has the same limit, and takes the least of four readings of the heap. Single readings ranged from 631 KB less to 512 KB more, against a limit of 1 MB.

## The case of unread replies is split, and is weaker

`fixed/65-unread-replies-pass-the-bound.py` failed by chance, and the cause is the store's: [bug 641](bugs/641-late-replies-are-dropped.md). It keeps its load and its bound, and demands a reply to every request and a small value for another caller.
Its demands that no answer is dropped, and that another caller gets a large value, have moved to that bug's case, whose control CI does not run. `slow_readers_of_many_parties_are_held_back_and_lose_nothing` still makes both in CI, with replies that are never late.

## Tests of real processes that depended on their timing

| Test | Change | As strict? |
|---|---|---|
| `an_import_and_a_restore_leave_the_edges_of_their_depots_evenly_spread` | Its failures had [a cause in the store](placing-ahead.md#three-machines-made-three-plans), which is fixed. But placing has 1.5 s and avoids machines that seem unfit, so a trial may now be repeated on a new cluster | Weaker in that, and stricter in that the six edges must be in six groups. The simulator demands success at the first trial, and that every machine makes the same plan |
| `a_script_may_reboot_a_zone_only_while_the_others_can_serve` | It waits for the command's consent, as it did for that of `/may-reboot`. One slow sync is a reason to refuse | It demands the same answer |
| `a_node_makes_its_removed_mark_again` | It waits until the marks are written. A mark exists for a moment before it is locked | Stricter |
| Java's three tests with a stopped sidecar | They wait until all its threads have stopped, as Go's do | Yes |

Only the first had been seen to fail.

## A reading of the tests that had had no second reader, since `d796e2ab`

| Tests | Verdict |
|---|---|
| `whole_index.rs` | As strict. The test of format 9 makes the same calls with the same counts through a shared function, and has a twin in format 10 |
| The simulator's `processor.rs` | It has the same costs and limits, with the server's own queue. A caller within an even share is no longer refused, which is what ships |
| `test_cases.py` | Stricter, by two clients and two faults. No ending has changed |
| `test` | No stage, seed or duration is gone. The sweeps run at a lower priority, and are still awaited. More stages share a phase |
| Go's tests | The two old ones tested the gRPC example's own retries and page sizes, and went with that code. The library runs the Rust client, for which `only_a_writes_first_attempt_says_that_it_is_the_first`, `final_failures_are_not_retried` and `a_new_clients_first_page_crosses_a_slow_link` make those demands. Nothing now runs a gRPC caller in Go with retries of its own |

Of the seven that had become [weaker](#weaker), the mix of parcel operations is repaired: the torture test now adds a current lookup after each put, as the seeds do.
The restart of a drained machine is still made by all four seeds of format 9. Whether a seed of format 10 gets there in time is chance, so we added no assertion. The skipped probes and the tests of forks are as they were, and the other three follow from the design.

## Two failures in repeated runs of the libraries' tests

`test_each_recipe_prints_what_the_page_shows` failed once in six runs. It waited until one lookup by parcel was current, and the recipe's own was then further behind, as its 30 s allow.
The recipe is now run again until it prints the page's output, which a run that begins after those 30 s must. No other recipe is repeated.

Java's `aFrozenSidecarIsReplaced` failed once in 32 runs, because the put to the stopped sidecar succeeded. The run's length suggests that it did so after about 10 s. **We did not find the cause.** A `SIGCONT` from outside would explain it, and other tests were running on that computer.
If the same process has answered, it was not frozen, so the test now makes up to three trials then. It fails at once if another sidecar has made the write, and also demands that the frozen one is gone. A second reader found the recipe's test sound, and Java's weaker by its further trials.

The simulator's judge now passes over one kind of page, which seed 78100279 met. While `finalize` runs, the roster has format 10 before every group does. A group of format 9 answers an open reverse scan with no rows and a cursor inside the parcel index, as it always has, and the judge had already cut that scan short at the default table's end.
The page is passed over only in a cluster that was founded before format 10, and only if it is empty and its cursor has moved down within the index. That is slightly weaker, since such a cluster could now give that page after the upgrade too. The seed still meets that page, and now passes.

## The disaster probes only the default table

The disaster probes two leaves of each healthy group, just above their low fences. One run drew a leaf that began in a table which the tenants drop every few seconds, and the right refusal, "the table has been dropped", failed the test.
It now leaves out the keys that format 10 reserves, as the seeds' probes do. Its limits, load and seed are the same. A group that holds only leaves of other tables is no longer probed, which is a little weaker.

## The story `remains` replaces from the latest backup first

It saves the remains of two recoveries, and gave `--doubtful replace` for each in the order of a set. The manual says to begin with the latest. In the other order it lacked 29 to 57 acknowledged keys in six runs of seven, which the later merge had removed. In the three runs in which we looked, all were in `replaced-ID`.
It now follows the manual, and demands the same. [The check](the-check-of-format-10.md#the-order-of-merges) has more.

## The simulated operator sets the retention again after a fork

Seed 99203073 failed with "records outlive the retention". Its operator had forked the cluster, which turns the retention off, as its plan says. We first blamed the fix of bug 810.
The seeds of expiry now do that if a recovery has happened, and then make the same demand. A run with no recovery is unchanged.

## The waits of the known issues' cases, three process tests, and the tests of cancelled and killed writes

| Tests | Verdict |
|---|---|
| The known issues' cases and their runner | Stricter. A wait that the store outlasts now fails a case at once, where it got two more runs. The waits that became `if_lucky`, and each `give_up` that is left, act as before, and no limit or load has changed. Some of those are still the store's duty, such as founding the cluster in `62-deleting-frees-too-little.py`, but a case that never sets its fault up fails in the end |
| `revoke_without_the_third` | As strict. It waits for the roster's leader first, and demands the same exit and complaint within the same two seconds |
| The timeouts of `vouch` and of `cert revoke node-3`, now 8 and 10 s | They demand the same answers. They no longer bound the commands' speed at 2 and 4 s, which nothing promises |
| `the_depots_edges_gather_by_themselves` | It demands the same gathering and the same records. Its load is lighter from the deal on, so it no longer moves edges under full load, which is slightly weaker. But the planner is meant to gather only edges whose machines are quiet, so the old test held only where the computer was fast |
| `under_retention_the_benchmark_finds_live_records_there_and_old_ones_gone` | It had become weaker: a tenth of the requests could fail for any cause, such as a range that expiry had made unavailable. It now excuses only those that were shed, refused as overload or timed out, as some were on starved cores. That is still weaker than none, but only in speed |
| `test_a_signal_ends_a_write_which_the_next_shuts_out_and_that_of_another_thread_goes_on` | Stricter. Its old second half demanded bug 772. It still demands that a write is confirmed while the other thread's is held, now of another key, and it delivers the interrupted put and reads the key |
| The test of a withdrawn note in `killed.rs` | As strict. It went with the lock, and its case ends `a_note_that_gives_no_answer_is_waited_for_unless_it_has_been_withdrawn` |
| `ranges_in` of `neighbours.rs` | Stricter, by a route's neighbours. The empty ranges that it leaves out name no key |
| The tests of `import`, of forks and of the router's writes | They only gained cases, or follow a renamed function |
| `a_purge_says_that_its_key_had_no_record` | Rightly dropped, since `purge.rs` demands that note |

The fix of bug 827 then changed the two tests of `killed.rs` for a function that returns the note's time, and added a renamed note. Its author was the reader above, so that has had no second one.

## A full follower that lags is no longer ready

`fixed/528-restart-on-a-full-disk.py` demanded that a machine with a full disk is ready after 10,000 range deletes. It lacked 164 entries then, and could log no more, so stopping another member would have failed every put. Since bug 789 was fixed it is rightly not ready, and a rolling restart stops there.
The case now makes both demands: ready after 50 deletes, and not ready after 10,000. The machine has the whole trail after 50, so that run no longer reaches the line which fixed bug 528. A unit test in `gateway/src/member.rs` does.

We first tried to stop the flood just as the follower's log ran out of room. That failed, because the group logged about 150 more entries in the next five seconds, with no request. We did not trace those.

## Three tests that failed by chance on a crowded computer

Nobody but their author has checked these changes yet.

**`test_dead_range.py`** demanded the cause `RANGE_DOWN` from the first answer of every survivor. Its six machines form two sets of three, so one survivor shares all its groups of data with both victims, and may rightly say `MAY_BE_CUT_OFF`. So may any other whose mate has just run late.
Every answer must still be `UNAVAILABLE` and refused, with one of those two causes. Each machine that holds a healthy key must come to say `RANGE_DOWN`. The lone survivor may say either.

**`the_depots_edges_gather_by_themselves`** demanded gathering whatever the computer gave it. The planner joins no groups while machines are strained, and by its costs it gains too little from that below about 850 requests a second. The slowed scanners made at most 1,080, so a few milliseconds of latency took away the reason to gather.
They now pause for 10 ms in place of 50, and do so from the start, so that no peak is remembered. The test demands the same gathering unless the scanners have spent ten seconds below 1,000 inserts a second, and the same records in any case.
By itself that is weaker on a crowded computer. So the simulator's new `edges_that_were_dealt_to_every_group_gather_on_half_of_six_machines` makes the same demand with the real limits and no excuse, within 20 s in place of 120.

**`two_sides_that_each_fork_keep_their_own_writes_although_one_was_interrupted`** is unchanged. Its `local up` failed once with "still there after SIGKILL", which hid an earlier error. A killed process is given ten seconds, but there is a way to that message with no wait at all.
A new child shows its parent's command line until it is next given a core: 66 of 1,541 did on two crowded cores, for up to 28 ms. Such a node passes for a stranger, so `local up` says that it has exited, does not signal it, and then finds it running. That fits the failure, which was not repeated.
`require_running` now reports no exit of a child that has not exited, which `a_child_whose_command_line_names_no_node_is_not_said_to_have_exited` shows. `kill` can still miss a node that is so young, and its error still hides the first one in `local up`.

## A second reading of the last changes

These verdicts come from reading, by somebody who wrote none of the changes.

| Test | Verdict |
|---|---|
| The seeds of expiry, which set the retention again | As strict with no recovery. A recovery stops expiry until the retention is set again (`stops_expiry` in its plan), so the old demand was wrong after one |
| `KeepWriteIdsAfterLoss`, now hunted by `rule11-retry-is-the-first-write-after-the-loss` | As strict. The plant must still be caught, by the same retry with no write before it, and the old script still runs |
| `PurgeLooksOnce`, now hunted by `tables-made-again-under-a-late-put` | As strict in format 10, where it is the earlier script. No script catches that plant in format 11, where the drop's change of the roster hides it |
| `under_retention_the_benchmark_finds_live_records_there_and_old_ones_gone` | Stricter than when any cause was excused, and weaker than when no error was. `no_answer` is not only a matter of speed: a request that expiry made hang would pass, while fewer than a tenth do. A wrong answer, an unavailable range and a busy one still fail it |
| The two tests of `killed.rs` | As strict for a running command, a dead one and a withdrawn note, and stricter by the renamed one. Slightly weaker for a dying command: it now demands only that the call waits until the note lapses, and ignores what it returns. That wait is what protects the next write |
| `a_command_waits_for_one_that_is_still_waiting_out_an_interrupted_write` | New, and it judges by the key's value |
| `fixed/528-restart-on-a-full-disk.py` | The old demand was wrong once bug 789 was fixed. The run with `behind` is stricter, though it probes only once after the restart, when a machine may be unready for other reasons. The plain run is weaker, since it would pass without the fix of bug 528. The unit test covers that rule, but not that `disk_full` is passed to it |

Somebody who wrote neither read the new tests of a dead range and of gathering. The first is as strict for every machine that has a live group. The second is weaker on a computer that cannot keep the pace, and its twin in the simulator makes the whole demand.

## A planted bug that the seeds caught by luck

One of the 60 seeds of the parcel index caught `WatermarkIgnoresSilence`, and after changes of timing none did. The plant shows only if a whole group falls silent while it owes an entry, and few of those runs have the machines and faults for that. So a new kind of run has them always (`run_indexed_with_silent_groups`). Its 60 seeds must pass without the plant, and one must catch it. Eight of the first 30 did. With partitions alone none of the few that we tried did. The old seeds still run unchanged, and must catch the other four plants. Somebody else has read the change, and found it as strict.

## A seed of the sweep of overloads

Seed 131 has moved from `overload_does_not_feed_itself_with_any_seed` to a test that is expected to fail, as [bug 878](bugs/878-an-overload-begins-below-the-peak.md). That sweep is therefore weaker by one seed until the bug is fixed. Nobody else has read this change.
