# Bug 390: a caller's word raised alarms, and silenced one

**Found by** independent tests of the guards and of the design.

**How it showed.** One lookup with an invented receipt or recovery number raised an alarm that pages. A reader set the age of the last backup to zero.

**Cause.** Receipts and recovery numbers are not signed, and a backup needs only a reader's certificate.

**Fix.** A receipt of the leader's own term that its log lacks, or one from before its term began, was never given. It is now refused as invalid, with no alarm.
A machine that is told of an unknown recovery asks the electors, as after a restart, and reports it only if no read quorum has denied it within half a second. The refusal waits for that, so whoever is refused finds the alarm raised. Members that run on after they were given up can get no such denial.
Reporting a backup takes the new role `backup`, or an admin.

**An invented receipt of an earlier or unknown term still raised the alarm of a rollback after that.** It looked exactly like one that was lost, and in a cluster of three only clients can show a rollback. We worked through three designs, and at first built none.

| Design | Why not |
|---|---|
| A signature in each receipt | gRPC callers were promised receipts of 22 bytes, and feed cursors store them. The machines also share no secret that readers cannot see and that survives a rollback of them all |
| A signature in the spare bits of the index | There are about 23, and a request presents 32 receipts, so a caller could guess one in seconds |
| An alarm only if a member has restarted without its mark | That is true of every cluster that has ever rebooted. With a time limit, a reader of the feed that returns late would show a real rollback in vain |

**The second design works, once guesses are counted.** In format 9 a receipt's index is shifted by 22 bits, which take a SipHash of its group, hash and index. Later receipts are still greater, so released clients, plain gRPC callers and feed cursors carry the tag unchanged. A field of its own would have had 64 bits, but a rollback that only those callers saw would have raised no alarm.

- The key is in the roster, and so in every image. `init` draws it from the operating system, since a machine's own random numbers follow from its public start. After an upgrade it is derived, as told below.
- A caller is given the roster without the key. A recovery hands such copies back to machines, so each remembers the last key and asks for a new edition that has it.
- A refusal never depends on the tag. Only the alarm does, and only where the caller is known: a group that is asked about a receipt by another leaves that to the asker.
- A caller that presents a wrong tag is not believed again by that machine's process. A stolen proxy could invent callers, so it has eight guesses. That is one chance in 500,000 for each pair of a forwarding machine and a leader's. A count for the whole machine would have let one thief silence everybody.

**What the tags do not cover.** Before `upgrade finalize` there is no key, and a caller's word is taken. A receipt from before the key is refused without an alarm.

**Cost.** Each answer takes a SipHash of 24 bytes, which we did not measure, and a native receipt up to six bytes more. The alarm of a missed recovery and its first refusal come half a second later, and a false one can still be raised while half the machines are away. A backup job needs a new certificate.

**Tests.** `an_invented_receipt_of_the_present_term_is_refused_and_raises_no_alarm`, `an_invented_recovery_is_refused_and_raises_no_alarm` and `only_the_role_for_backups_adds_the_right_to_report_one_to_a_readers`.
`tests/known-issues/fixed/390-callers-word-raises-an-alarm.py` invents receipts, and `a_caller_has_one_guess_and_silences_no_other_behind_its_proxy` guesses. `clients_that_saw_a_write_are_refused_once_it_is_rolled_back_and_the_alarm_is_raised` still has its true alarm on three machines.

**What an independent test of the tags showed.** A client that still presented a sound receipt from before the key raised no alarm for a lost one. Only the receipts that the group lacks are judged now, and `a_sound_receipt_without_a_tag_does_not_silence_the_alarm_of_a_lost_one` failed without that. Where another group asks, all are still judged.

**A second finalize silenced the alarm,** as the same test showed. The key is not in an image from before `upgrade finalize`. The second finalize drew another, and took the first one's receipts for invented ones.
The only secrets in such an image are the machines' private keys. So the first machine of the roster now derives the key from its own and the cluster's id, by HMAC, when it starts and when it seals its directory. Without TLS the key is the cluster's id, since any caller can then pose as a peer and read the roster.
If that machine has been drained or given a new private key between the two, the keys still differ. We rejected taking callers' word for a while after each finalize, which would bring back the false alarm and still miss a late reader.
`tests/known-issues/fixed/390-second-finalize-silences-the-alarm.py` failed without this, with TLS and without.

**Eight forgers silenced the other callers of their proxy.** From then on the alarm now takes two different lost receipts with right tags. Of 8,192 guesses, two are right once in 500,000 times, as one is of eight, and only then does the machine stop listening.
One receipt cannot be enough: an honest proxy with many forgers and one true receipt sends just what a stolen proxy does whose last guess is right. `a_caller_has_one_guess_and_silences_no_other_behind_its_proxy` covers it, and `tests/known-issues/fixed/390-forgers-silence-their-proxy.py` failed without it.

**The key can still differ although no machine or private key has changed.** An independent test of the core paused the first machine as `upgrade finalize` ended, which does not wait for the key. After 5.4 s that machine was missing, and the second gave its own (`ReceiptTags::tick`).
With TLS, a return to earlier images and a second finalize then silenced the alarm in six runs of six, though the receipt was refused. During those seconds an invented receipt also raised a false alarm. We have not tried to fix either.

## The lesser alert

Every remaining case had one cause: a refusal either paged or said nothing, so each doubt about a tag had to be settled as a false page or a missed rollback.
A lost receipt that is not believed now raises a lesser alert, which is a note in `status` and a ticket in `alerts.yml`. That covers a tag of zero, another key, a caller or a proxy that has used up its guesses, and a cluster without a key, which used to take the caller's word and page.
The two alerts have separate state, so raising the lesser one neither raises nor hides the other. Forgers behind one proxy can still turn an honest caller's page into a ticket, but it takes eight of their certificates, and the witnesses' page does not depend on callers at all.

| Option | Why not |
|---|---|
| A longer tag | A receipt has 22 bytes, which gRPC callers and cursors keep |
| Forget forgers after a while | A stolen proxy would then have unlimited guesses |
| Make the lesser alert a problem in `status` | Any caller could then make a sound cluster unwell |

An invented recovery is still reported while half of the machines are away. The machine can ask nobody then, and a true one looks the same.
`a_lost_receipt_whose_tag_proves_nothing_is_refused_and_raises_only_the_lesser_alarm` and `nobody_is_believed_while_the_cluster_has_no_key` are the tests.
