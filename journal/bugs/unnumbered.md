# Bugs

Each bug that testing found in the store up to `61b4a9f`, oldest first. [The numbered bugs](README.md) came after, and some of them mend what this page calls not fixed.

## A search followed a right link and waited for ever

- **Symptom.** A relink was never delivered: its search was told "not yet" until it gave up, again and again.
- **Found by** simulator seed 45.
- **Cause.** A right link carried the version of the next node. The group at its end compared that with its
  forwarding fact for a key further right, and took the link for news that the key was on its way back.
- **Fix.** A link that a search follows carries no version.

## A machine that lost its link to itself never returned from `poll`

- **Symptom.** It sought a leader, found itself, took itself for closed, and sought again.
- **Found by** simulator seeds 3, 10, 23, 24 and 34. The server never reports such a link.
- **Fix.** The event is ignored, and a `poll` that goes round 10,000 times now panics rather than hang.

## A rejoining replica could miss a committed entry

X acknowledges an entry and loses its disk. Y reports to X, and then gets the entry. The leader, which has not yet
heard that X restarted, commits on X and Y, and crashes before its own copy is synced. It reports without the entry.
X is proven, votes for it, and the entry that Y may have applied is overwritten. Found by reading, and confirmed by the
model (`Flaw::OneRound`). A witness drops X's old promises only when X reaches it, so the first reports cannot be
final. Fix: X asks everyone a second time, with a new number, and only those reports count.

## A power cut could leave every voter waiting for a learner's log

A leader sends entries while its own disk syncs them, so after a power cut a learner may have the newest log. Each voter
took the newest report of all as its goal, and would vote only for a log that new. The learner cannot campaign, so the
group had no leader for good. Found by reading, and staged in `sim/tests/sim/restarts.rs`. Fix: only voters' logs set the goal. A learner whose promotion is in the
log counts as a voter there, so a leader now also sends learners only what it has synced.

## An old disk could make a group of one again

The groups of a machine that joins begin with that machine as their only voter. Restored from a copy of that time, and
with no mark after a reboot, it had no witnesses, was proven at its first tick and elected itself beside the real
leader. Found by reading, and staged in `sim/tests/sim/restarts.rs`. Fix: a sole voter also needs a report from every member that the roster lists. A copy so old
that its roster lists nobody else was [dealt with later](#an-old-disk-from-a-cluster-of-one-took-over-the-cluster-that-it-had-become).

## A learner's forgotten acknowledgments could count after its promotion

A learner needed reports only from enough voters to meet every majority. With voters A and B, learner X could lose its
disk and be proven on B's word, while leader A went on to promote X and to commit on acknowledgments of X's last start.
B and X could then elect a log without that entry. Found by reading. Fix: a learner also needs the report of the leader
of the newest term. It could not catch up without one anyway.

## Two narrow gaps, found by reading

- A repeated first fetch could begin a snapshot again on the leader. If the next fetch came while the first chunk was
  still being read, the first nodes were sent as the second chunk, and the follower would panic on the overlap. A
  transfer now advances only past a chunk that it has sent.
- A deposed leader could be dismissed in the tick before it resigned, and its queries got no reply.

## After a quiet hour and a power cut, running clients could not write for an hour

The cluster's clock is saved only by checkpoints, and a machine with no writes took none. After a restart of all machines
the clock resumed from the last write. A client keeps the highest stamp that it has heard, and a leader refuses one that
is more than a minute ahead. Found by reading, and staged in `sim/tests/sim/restarts.rs`. Fix: a checkpoint at least every 20 seconds.

## A damaged page under a moving edge was never mended

- **Symptom.** After its `pages` file was truncated under load, a node still had unreadable leaves a minute later.
  With no load, 3,272 damaged pages were mended in a few seconds. No answer was wrong.
- **Found by** `rightlink-torture --duration 90s`, seeds 2 and 3, and seed 5 with `--nodes 3`.
- **Cause.** There were two. A cold right edge hands its pages to every leaf that splits off it (one page had 140 such
  leaves), and they were mended one at a time. With that fixed, a few pages still stayed damaged: the replica kept asking
  for the leaf's old fences, and a peer answers only if it holds them all, which it does not once the edge has moved.
- **Fix.** Every leaf that shares a page is mended at once, and a wound that gets no answer is measured again. The
  second cause was found by reading. The three runs failed without its fix and passed with it.

## A merge could make a mend drop records

The parts of a cold split share a page, and each gets a wound when it is damaged. If the right part was emptied and
absorbed while its cure was on the way, the left leaf now overlapped that wound, and had its page replaced by records for
the right part alone. That replica lost the left part's records. Found by reading; not reproduced. Fix: a cure applies
only to leaves that begin inside its fences.

## A newcomer could come back as a voter that had lost data

A new replica starts out forgetful. It said that it was proven while the record of that was still unsynced, was promoted,
and crashed. One real loss in its group then made a majority that had forgotten, and the group waited for an operator.
Found by simulator seed 2669, as the code then stood. Fix: it is proven only once that record is synced.

## One full disk refused puts that the other two had room for

- **Symptom.** From when a leader's disk filled until it had handed over, puts were refused with "the disks of the key's
  group are full". Clients take that as final.
- **Found by** the script `disk-full`.
- **Cause.** The leader gave one answer for its own disk and for the group's. It also counted itself, and any silent voter,
  as having room.
- **Fix.** Its own full disk makes it say "busy". The group is full only if full disks keep it from a majority.

## A client that knew only a cut-off machine was refused by a healthy group

- **Symptom.** With one address, of a machine that could not reach the leader, every request failed for as long as the
  partition lasted. The client could have reached the leader all along.
- **Found by** the scripts `shipped-bridged-partition`, `partition-leader-cannot-hear` and `partition-leader-cannot-speak`.
- **Cause.** Clients learned addresses only from successes.
- **Fix.** A failed search names the members of the group that it was trying to reach, in a route for no keys.

## A page that many leaves shared took minutes to mend

The parts of a cold leaf that splits share its pages. Only one part was mended for each pass of the scrub. Found by
simulator seed 297 and 21 more of the first 6,000. Fix: a wound for each leaf, all mended at once.

## A dead range was never refused, if no fact named its group

With the forwarding facts gone and the parent dead, a search ran out of leads and answered "busy", so clients waited
for their whole timeout and a write ended as unknown. Found by seed 481. Fix: if a survey finds nobody with the key
and some group is down, the search ends by refusing.

## Five voters could fail to elect anyone, for good

On hearing a request for a vote, every replica put off its own campaign by the same span, with no jitter. Once their
back-offs had all reached the cap they stood at the same instant, split the vote, and so kept each other in step. A
pre-vote from a replica with an old log also set all the others off at once. Found by seed 8015 (the roster group, 4 ms
of latency, 8 ms a sync). Fix: jitter in the first case, and turns in the second.

## The only log that could win was a learner's

A learner held its own promotion, which the other voter lacked, when the leader lost its disk. The leader then waited
for a log that new, and a learner does not campaign. Found by seeds 3090 and 6800. Fix: a learner stands once its
promotion is in its log. It needs a majority of the old voters.

## A machine whose roster listed nobody alive could not learn a newer one

The first machine of a cluster that had grown from one lost its store, and began again from the roster with which it
was admitted. It heard the others, and had no address at which to answer. Found by seed 3123. Fix: it answers gossip
at the address that the gossip gives.

## After a power cut, new writes were called too old

The clock resumed from the last checkpoint, below the floor of a group that had forgotten sessions since. Found by seed
3786, where sessions live for 0.6 s; in production it would take the early forgetting of a full table. Fix: a leader
moves the clock up to its floor.

## A parcel that overtook another waited 200 ms

The receiver dropped it, so of several runs that left together each could be out of service for one more resend. Found
by seeds 289 and 14194, whose trees were still being balanced 30 s after the load had stopped. Fix: the receiver keeps
early parcels. Interior nodes also follow their children eight at a time, not one.

## A leader with a damaged store fed a snapshot 16 pages at a time

Each attempt stopped at the next damaged page and cost the follower 3 s, while the scrub rested. Found by seed 2100.
Fix: finding damage starts a pass of the scrub at once.

## `check` could report a contradiction in a tree that was moving

A parent that was read at both ends of its move put the list of children out of order, and a child was compared with
an entry that it did not overlap. Found by seed 14194. Fix: the overlap is tested.

## The parents of one wide leaf stopped merging

- **Symptom.** After everything was deleted, one leaf was left, under dozens of interior nodes that stayed for good.
- **Found by** the simulator's last act under retention, seed 984.
- **Cause.** A wide fact is posted in pieces, one to each parent. If two parents merged between two pieces, the result held
  both as separate facts, and so never counted as down to one child.
- **Fix.** A node whose facts all name the same version and group counts as having one child, and a merge joins them.

Seeds 249 and 1124 then failed in the same words, by a fault of the act: it cleared the tree while puts were still on their
way. It now waits for them. Seed 604 was `check` comparing facts about different keys after it had read a node in two homes.

## A replica that its group had forgotten was never told so

- **Found by** simulator seeds 227 and 466, once seats began to move.
- **Cause.** A machine learns another's start only when that one pulses to it, and a group does not pulse to a former member.
- **Fix.** A pulse that names the wrong start is answered with an empty one.

## After a power cut, a group waited for a member that had left

- **Found by** simulator seeds 1282, 323 and 1343.
- **Cause.** The voters had logged a member's removal, but not that it was committed. They came back counting it, and needed its
  word. It had dropped its replica, or been drained.
- **Fix.** A machine without the replica answers as a wiped disk would. One more entry closes each move before the roster hears.

## Two replicas of a removed group elected each other for ever

- **Found by** simulator seed 1626. A leader is not dropped until it has stepped down, and each was leading whenever its turn came.
- **Fix.** Nobody campaigns for a removed group.

## A late request to join admitted a machine that had been drained

- **Found by** simulator seed 950. **Fix.** The roster remembers how the last few to leave had joined.

## A drained machine never heard that it was removed

- **Found by** simulator seed 699. All the neighbours in its old roster had left too. **Fix.** It then gossips to any machine.

## A leader asked for a damaged page from members that were waiting for it

- **Found by** simulator seed 217. Pages were mended three a second, and three of the four members asked at random
  needed a snapshot, which needed those pages. Other changes moved the seed before we could confirm that this was all.
- **Fix.** It asks only members that are far enough along.

## The roster's five members could all be in one zone

- **Found by** the unit test of a lost zone: with 30 machines in three zones, every sixth is in the same one.
- **Fix.** The founding placement spreads them over the zones.

## One failure, just after a member had left, could stop a group for good

A membership takes effect when it is applied. The leader applied a removal and dismissed the leaver, which dropped its
replica. Followers hear of a commit up to 50 ms later, and did not write it down. If the leader died then, or they
restarted, they still counted four voters, of which one was dead and one gone. Found by simulator seeds 20615 and 20773;
`tests/removal.rs` in the simulator stages it. Fix: applying a membership is logged, and a leaver is dismissed (and the
roster told) only once a majority has that on disk.

## A leader with a slow disk stayed, because its mates had once been slow

A disk that was slow is distrusted for ten seconds, and nobody handed over to it. After a fault that had slowed all
three, a leader with 800 ms syncs kept its groups. Found by seed 17930. Fix: a leader that is ailing now hands over to
any mate that is not.

## The scrub rested half way

The pass that damage starts went back to rest after one tick, and then rested ten times as long as all that had taken.
The fix above for seed 2100 brought this in, and seed 17205 found it.

## A machine that was cut off gave out stamps that were too old

It heard nobody, its clock fell behind, and a new client that asked it first had its write called forgotten. Found by
simulator seed 24815, where sessions live for 0.6 s. In production it would take a few machines that restart after
ten minutes and hear only each other. Fix: a failure carries no stamp.

## An idle disk was called overloaded

With a backlog limit below the size that starts a checkpoint, the log reached the first and waited for the timer. Found
by seed 24911. Production's limits are in the right order. Fix: a quarter of the backlog limit starts a checkpoint.

## A leader that handed over campaigned against its heir

It learned of the new term from a pulse, and its election timer, long expired, fired before it had resigned. With syncs
slower than the network it deposed the heir every time, so the lead changed twice every two seconds for good, and no
leader lasted long enough to merge a node. Found by simulator seed 27421. Fix: it resigns first.

## A former member's word could let an old disk revive an old membership

A machine without the replica answers as a wiped disk would. With that word and a lagging mate's, a disk restored from
before a move could be proven, and the two could elect a leader beside the real one. Found by reading; no seed has
shown it. Fix: that answer names the roster's present members, who become witnesses too.

## A leader with a hung store refused writes before it gave way

It noticed only when its log reached the backlog limit, and then needed 200 ms to call itself slow. Found by simulator
seed 33322. Fix: half of that limit counts as falling behind.

## Leaves with several damaged pages were mended once for each

Cures were asked for the oldest page first, though a cure replaces all the pages beneath its own. Hundreds of leaves
that shared such pages were still being mended 30 s later. Found by seeds 33024 and 34318. Fix: newest first. The
change also moves the seeds, so their passing does not prove that this was all.

## A member that was given its seat back could revive an old membership

- **Symptom.** Two leaders in one term.
- **Found by** `sim/tests/sim/old_rosters.rs`, which was written for the next bug.
- **Cause.** A group moved from A, B, C to A, B, D while B was down, and C was then listed again in D's place. A came back on a
  backup. C now had an empty replica, which named no successors, and it took the old voters from A's and B's reports. So nobody
  asked D.
- **Fix.** An empty replica names every holder that the roster lists, the leaving ones too. If it takes itself for a voter, it needs
  their word as well.

## An old disk could revive a group that had retired

A machine without the replica answered as a wiped disk would, and a removed group has no successors to name. A restored disk and a
member that had slept then elected a leader, with the state that the group had before it retired. Found by reading, and staged in
`sim/tests/sim/old_rosters.rs`. Fix: a removed group gets no word.

## A removed group's late receipt could destroy a run

Forgetting a group drops its counters. A late `Ready` from it then began handoff number 1 again, and a late `Taken` for the first
number 1 confirmed that. The giver dropped nodes that nobody had. Found by reading, and staged by hand in `machine/tests.rs`; both
messages must be seconds late. Fix: the rule for a removed group's parcels now holds for all its messages.

## A retention that had been switched off removed records after a restart

Machines that stopped just after `set retention off` had not saved that roster. If a group came back before the roster's own did, it
expired all that had grown old meanwhile. Found by reading, and staged in `sim/tests/sim/old_rosters.rs`. Fix: after a start, a machine
expires nothing until the roster's leader has named its edition, and the machine has that one.

## A replica asked a voter for its word, and was ignored for ever

- **Found by** simulator seed 327057. A group of four voters never elected a leader again.
- **Cause.** The asker did not know the voter's present start, so its question was dropped. Only a pulse was answered with a
  prompt to find out, and it sent that voter none: it knew of it only from another's report.
- **Fix.** Any replica's message that names the wrong start is answered with an empty pulse.

In the same seed, that voter had no replica at all. It seems to have been promoted on the last pulse of one that it had dropped,
in a group whose whole log was shorter than the lag allowed. A learner must now have acknowledged something.

## A snapshot of small, cold leaves never sent its first chunk

- **Found by** simulator seed 326995. A dead machine was never replaced.
- **Cause.** Hundreds of leaves shared one page, which was read from disk again for each. Filling a chunk took longer than the 3 s
  for which a replica waits, so it began again, ten times over.
- **Fix.** A shared page stays at hand for a second, and a chunk goes as it is after half a second. The second alone was not enough.

Seeds 334461 and 315382 failed in the same words, and in 333852 expiry crawled while one page was read over and over. We did not trace
those three to the end, and the fix moves them.

## One damaged page threw a whole snapshot away

The export kept the leaf as it was, so the cure of the live leaf did not help it. The replica waited 3 s and began again. Found by
reading. Fix: the export takes the live leaf's pages, if that leaf has not changed since.

## A replica fetched a snapshot of entries that it had

An unproven replica acknowledges only what it knows to be committed, so its leader took it to be behind the trimmed log. The snapshot
needed a damaged page, and the only other copy was this replica's, which could not give it before it had applied its own log. Found
by a seed with denser faults than the usual plan draws. Fix: the leader names the term of its last dropped entry, and a replica that has
that entry commits up to it.

## A leader whose store had hung said "overloaded" while it handed over

A burst took its log from under half of the backlog limit to over all of it, sooner than the 200 ms in which it calls itself slow. Clients
soon give up on that answer. Found by simulator seed 313430. Fix: it says "busy" if the others are a majority that is keeping up.

## The pages of one leaf were never all at hand

- **Found by** simulator seeds 51431 and 56472, where expired records stayed for good, and 6913, where no peer could give a cure.
- **Cause.** The leaf had many shared pages, which the scrub had read at different times. Each lapsed a second after its reading, so at
  every tick one was missing. Keeping shared pages, the fix above for seed 326995, brought this out.
- **Fix.** Pages at hand do not lapse while somebody waits for the rest of their leaf.

## A large truncation took minutes to mend

- **Symptom.** After half of a node's `pages` file was cut off, 32,000 damaged pages were not mended within torture's 60 s. They were
  when we looked, four minutes later. Smaller files, earlier in the same run, had passed.
- **Found by** `rightlink-torture --duration 1h --seed 20270101`, after 15 minutes.
- **Cause.** A replica asked for 32 leaves a tick. A peer that had to read one from disk said nothing, and the next tick might ask the other
  peer. And the scrub went on at its idle pace, although it knew of damage.
- **Fix.** Up to 512 leaves or 1 MB a tick; a peer answers when it has read; an alarmed scrub goes eight times as fast.

The same run showed that the checker of histories was quadratic in scans over expired records. It had taken 44 GB when we stopped it, so
**that run's history was never judged**. It now drops the misses that an earlier one implies, and was compared with Porcupine again.

## A newcomer took one snapshot after another, and never caught up

- **Found by** simulator seeds 7263 and 40710, which keep no log for members that lag. A dead machine was not replaced while the load lasted.
- **Cause.** The log that followed a snapshot was dropped while the snapshot travelled. Production kept 32 MB of it, and small writes all
  over a large group could outrun that too.
- **Fix.** The leader keeps the log from the snapshot's last entry, up to 128 MB, and until 3 s after the last chunk. A group that writes
  more than that during every snapshot would still chase; we have not tried to provoke it.

## A search waited two seconds for a leaf that was not coming

- **Found by** simulator seed 93522, which keeps no forwarding facts. A put to a healthy leaf was told "not yet" over a hundred times.
- **Cause.** A group that had agreed to take a run said so for as long as the offer stood, also if the run had come and gone again, or if
  the giver had kept it.
- **Fix.** It stops once the run has come, and after 250 ms in any case. The search then goes up a level.

## A leader that fell ill waited out the two seconds meant for a healthy one

It had just planned to give the lead back to the roster's choice, once that member had been steady for 2 s. Its store then hung, and it
kept that date, as the heir was the same. Found by simulator seed 90009. Fix: the plan is dropped when the leader becomes unfit.

## Two machines never heard that the root had split

Their digest of the wide facts was the same as everyone else's. It left out the levels, and in that small tree the new top two levels
had the fences, versions and groups of the old two. Found by simulator seed 81590. Fix: the digest includes the tree's height.

## An operator's word revived a replica that had been dropped

- **Symptom.** Two replicas of one group held different nodes at the same index.
- **Found by** simulator seed 26556, at `30f44f0`.
- **Cause.** A machine dropped its replica of a group and was seated there again a moment later, with an empty one. The operator then vouched for
  the machine's disk, truthfully, and that proved the empty replica too, with no report from anyone. We take it that a member which had missed the
  removal was then elected with its vote; we confirmed only that the group was among those dropped and vouched for.
- **Fix.** At first `vouch` passed over the groups that the machine had dropped since it started, which left the hole open after a restart. Now it
  passes over every replica that knows that it has lost data. Those need `vouch --accept-loss GROUPS`, which `status` offers only for groups that
  cannot recover otherwise. `rule9-majority-forgot` shows that the plain word no longer revives one.

## A survey missed a leaf that was between two live groups

- **Symptom.** For up to two seconds a healthy leaf was refused in the name of a dead group that it had left.
- **Found by** simulator seed 42977, at `60f5a58`.
- **Cause.** The receiver answered the survey 60 ms before it took the leaf over, and the giver had already let go. That nobody held it was
  then remembered until the next survey, which can be a minute later.
- **Fix.** An answer counts the group's handoffs, and a receiver is asked again until it has taken all that was given to it
  (`rule5-survey-misses-a-move`). Thinking about stale answers showed a second way to the same refusal: the group that the survey named
  passes the leaf on, and dies. That now sets off a new survey (`rule5-surveyed-group-dies`). Both scripts fail without their fix.

## A removed machine that knew only machines that had left never heard of it

It ran on for ever with its data, although `drain` says that it erases itself. Found by simulator seeds 83138 and 92302, and at first
excused there. Fix: the roster keeps the address of a removed machine until it has said farewell, and calls it ([drain](../drain.md)).

## A directory of a later format was called a failed disk

A node that met files of a later release refused them, but exited with 1 and advised replacing the disk, which held a good replica. Found by starting an
older build by hand ([versions](../versions.md)). The disk's error said that it was no fault of the disk, and nothing asked it. It now exits with 2 and names the formats.

## A megabyte of empty operations took 68 MiB of a gateway's memory

Any caller with a certificate could hold that much for each unfinished gRPC batch. Found by reading how tonic ends a call, and then by trying it. A batch is now
counted before it is decoded ([grpc](../grpc.md)).

## With TLS, a few thousand clients that dialled together never got in

The libraries chose P-384, so a handshake took 4 ms, and clients gave up on theirs before its turn came. No answer was wrong. Found by the first
benchmark. Fix: P-256 and X25519. [tls](../tls.md) has that, and what the attacks on a secured cluster found.

## A larger truncation was still mended too slowly

- **Symptom.** After 40 minutes of torture, a node's `pages` file was cut to 86 MB. A minute later it still could not read all its leaves. No answer was wrong.
- **Found by** `rightlink-torture --duration 1h --seed 20270103`, at `4729903`. Its files were not kept, so we staged the same: 1.5 million records in leaves of eight, and
  three quarters of one file cut off. Mending those 155,000 pages took 60 s.
- **Causes**, each of which hid the next. The alarmed scrub read only 1,280 leaves a second. Given more, every tick looked at every wound and walked every leaf. And each request
  for a cure was weighed as a megabyte, so it got an envelope of its own, and taking it off the queue copied the rest.
- **Fix.** The scrub goes as fast as the mending can follow, and names the leaves that it found damaged. The staged loss is now mended in 15 s.

## A large cluster that was once overloaded never recovered

On 1,000 nodes, a stalled disk made some groups look down. Each survey then sought 2,000 leaders, thirty times a second each, and those two million
questions a second made more groups look down. No answer was wrong, and none came. Found by the first preload at that size. Fix: what a machine spends
on surveys and on seeking leaders is bounded ([one-box](../one-box.md)).

## A bulk load with tiny leaves swamped the homes of their parents

Each posted fact cost a pass over its parent's children, so posts timed out, were sent again, and filled the log's queue. Clients' writes to that group were
refused as overloaded. Found by a profile of the same preload. Fix: the test is now a comparison of digests, and a leader has at most 2,048 facts in flight.

## The scrub trusted pages that it had just read

- **Symptom.** Twelve damaged pages were still unknown 30 s after the rest had been mended.
- **Found by** simulator seed 216957, at `a0e79d3`.
- **Cause.** A page that has been read stays at hand for a second, and the scrub passed over it for that long. Damage came just after one pass, and the alarmed pass that
  followed was now quick enough to end within the second. We first blamed the alarm being for one group only. Raising it for all changed nothing.
- **Fix.** The scrub always asks the disk.

## A slow store made a new member fetch snapshots for ever

- **Symptom.** A dead machine's successor took one snapshot after another, and was not a voter after 30 s.
- **Found by** simulator seed 244574, at `552d5b3`.
- **Cause.** Quiet leaves were sent to the store as fast as they came, each batch in a write of its own. On a slow disk hundreds queued, and the checkpoint that installs a
  snapshot waited seconds behind them. After three, the leader forgot the transfer and dropped the log that followed it.
- **Fix.** Pages gather while the store is busy. The leader also keeps that log for up to 30 s. With only the second change, the seed still failed.

## `drain` gave up when every machine restarted

The command stopped watching at the first lost connection, and said both that nothing was changed and that the drain would go on. Found by the outside check. It now waits for as long as `--patience`.

## Damage in one group did not alarm the others

A machine mended the pages that requests had met, while another group's scrub rested for 30 s with damage of its own. Found by simulator seed 314536, at `eacbf08`. So the guess that was wrong
for seed 216957 was a bug all the same. Any damaged page now alarms every scrub on the machine.

## A group that was electing during a survey was taken to hold nothing

- **Symptom.** A healthy leaf was refused in the name of the dead group that it had moved from, 70 ms after its own group had elected a leader.
- **Found by** simulator seed 339951, at `eee849e`.
- **Cause.** Old copies of a dead leader's pulses kept arriving, so its followers took 1.4 s to replace it. The survey had waited its half second for that group
  long before, and from then on answered "nobody" at once.
- **Fix.** While a group that may be alive has not answered at all, each search waits half a second of its own before it believes that.

## `status` took a replica that was far behind for a whole one

A machine fell 1.1 GB behind its mates in a bulk load, and no group was counted as short: a replica needed only to vote and to answer. The loop that
operations.md gives for an upgrade would have gone on to the next machine. Found on separate machines. `status` now compares how far each replica has applied, twice,
since machines answer at different moments (`census/src/lag.rs`). The console does the same, and Prometheus has an alert.

We made it happen on three local nodes, by stopping one for 120 ms in every 124 or so under 40 MB of inserts a second. It was soon 302 MiB behind. The old `status` counted no group
as short, and the new one five, until the node had caught up. With no node held back, at 100,000 inserts a second on a busy box, none of 55 readings counted any. `/readyz` still
cannot tell, since it asks no other machine.

## `check` could miss that it had not read a member

It subtracted the replicas that it had read from the number of seats, so a replica that was leaving could make up for a member that was down. Found by reading. It now
looks for each member, and names those that it could not verify.

## Torture's command for a replay left out `--hot`

So it would have replayed another workload. Found by reading.

## No scan could get past a cut ahead of very long keys

The balancer makes up a key a little ahead of an edge, from the bytes that do not change and eight more. If keys differed only in the last three of 1,024 bytes,
it had up to 1,028. It became a fence, a page that ended there had it for a cursor, and the request for the next page was refused as invalid, for good.
No record was lost and no answer was wrong. Found by reading; the simulator's keys are short. `a_scan_gets_past_the_cuts_ahead_of_the_longest_keys` in
`sim/tests/sim/balance.rs` failed with a cursor of 1,027 bytes. The cut is now no longer than a key.

## A promotion that never took effect left a group waiting for its learner's log

A leader logged a learner's promotion and lost its power before anybody else had the entry. The next leader sent the learner entries that no other voter got, and then its own log was
damaged. Both now had to prove their disks. The dead entry made the learner count as a voter, so its log was their goal, and it could not stand: the group never had a leader again.
Found by simulator seed 401488. Nothing was lost or answered wrongly. Such a machine's word is still needed, but its log is the goal only if it holds the promotion. An entry that was committed
with its help lies after that one, so none is missed.

## The fuzzer of the client protocol no longer compiled

`Response::encode_frame` had come to take its response, and the fuzz targets are outside the workspace. Found by running the commands of testing.md. CI now checks that they compile, and the
comparison's generator too.

## A pending promotion made two lost disks look tolerable

Found by reading, beside the last. While a learner's promotion was in some log, two known losses were tolerated, as among four voters. But two of the old three could have committed an entry, and the group
would have gone on without it and without asking for `--accept-loss`. The smallest membership now decides. No test had met it.
A second reader saw that the same held just after the promotion, so four voters now tolerate one loss as well.

## A sick leader waited for a doubtful heir while a fit one stood by

A leader whose store hung refused writes for 0.6 s. It had chosen the first member that the roster lists, whose own disk had lately been slow, and such an heir is made to wait two seconds. The third member was well.
Found by simulator seed 553993, at `fb53e49`, where the wait outlasted the write's id. A fit member now comes first.

## Three machines that were cut off could refuse a healthy range

- **Symptom.** With one zone cut off from the others but not from the clients, a request for a healthy range was now and then refused, once within 2 ms.
- **Found by** the first run of `crates/sim/tests/sim/disaster.rs`, on 300 machines: 1 request of 5,061. On 300 processes, 2 of 19,480 were refused. Both at `73ed987`.
- **Cause.** A client gave up when three machines had called the range unavailable, and a third of all machines would say that of any range. It even preferred them, since they answered first.
- **Fix.** A machine says if none of its own groups has a majority. Five of those count as one, and the client stops using them to forward ([disaster](../disaster.md)).

## A leaf with half a million sessions was let go, and could not be sent

A parcel carries every session that may have written to its run, at about 35 bytes each, and the server drops an envelope of more than 16 MiB. The leaf was then served by nobody. The giver packs a parcel only
once, so that outlasted the sessions, and ended only when the giver had a new leader. Nothing was lost or answered wrongly. A program that draws a new session for each write could get there, by our arithmetic, with some 3,000 writes a second.
Found by reading. The simulator had no limit on an envelope, and now has the server's. With it, `sim/tests/sim/many_sessions.rs` failed with 520,000 sessions. A run whose sessions might take 10 MiB, which is about 140,000 of them,
now stays where it is until some are forgotten.

**Not fixed until [streams](../streams.md), which also removed that threshold:** the last chunk of a snapshot carries all of a group's sessions. With the same 520,000, a replica that had been down got no snapshot for as long as they were kept, and had one 3 s after they were forgotten.
The group serves meanwhile, with a replica short. And by reading, a new leader packs an open handoff afresh, so sessions that have come to span the run since it was let go could still overfill its parcel.

## Full disks stopped deletes, and after a restart reads

- **Symptom.** Another program took every block of all three disks. Deletes timed out, and once the machines were restarted nothing could be read. No data was lost, and all came back with the room.
- **Found by** the last outside check, at `b74257a`.
- **Cause.** The ballast file is given back to the file system, where the other program can take it. Deletes then used up the log's file, and left nothing for a vote.
- **Fix.** The log holds blocks beyond its own end (`disk/src/log/headroom.rs`). When a majority is down to the last megabyte of those, deletes are refused as puts are, and the rest is for elections.
  The documents had promised deletes on a full disk with no limit, which no reserve can keep.

## `drain` gave up on the word of one machine

It asked the first machine that was up, which had been cut off a moment before, and ended with "outcome unknown" although the roster's other members were well. Found by the earlier outside check's `membership` story
with seed 5, at `b74257a`. It now asks the others in turn. `set` still asks once, on purpose: an attempt that arrived late could bring back a retention that had since been lifted.

## Commands, clients and joining machines crossed into another cluster

- **Symptom.** At a reused address, `set retention` emptied another cluster, a scan ended early with exit code 0, and an empty machine joined a cluster that its `--join` did not name.
- **Found by** an outside review. While mending it we found that each thread of `bench` chose a cluster of its own, and never compared a greeting's answer with it.
- **Cause.** Operators' requests and gRPC named no cluster, a connection outlived its machine's entry into one, and a joining machine followed any caller.
- **Fix.** [cluster-id](../cluster-id.md).

## A caller with no certificate could keep everyone out, and any web page could write

- **Symptom.** A made-up certificate chain held a handshake thread for seconds. A cross-site POST of `text/plain` was carried out as a gRPC call.
- **Found by** an outside review. Reading for more of the kind, we found that a machine that is called could show the same chain, and that one IPv6 host counted as many callers.
- **Fix.** [strangers](../strangers.md).

## Damage on several replicas at once was handled badly

All four were found by an independent reading, and each has a test in `sim/tests/sim/damage.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| `status` advised deleting records of which a replica that was up had a sound copy | A wound could be cured only by a peer that had applied as much as the asker, and the replica could not catch up, since its snapshot needed the damaged leaves. `status` left it out as unproven | A peer need only have applied the entry that last changed the leaf. `status` counts every member that has the leaf or will get it from the log |
| Leaves that a peer could supply were never repaired | Each request began with the newest wounds, and a megabyte of those that nobody could cure filled it | Wounds take turns |
| `status` never named leaves that no replica could read, if a few thousand others came before them | Wounds were dropped every second, and looked for again from the first leaf, so they never lasted for a whole run of censuses | They are measured again in place |
| A run was let go and could never be sent, and the delete that `status` advised could not reach it | The giver checked only for damage that it had met already | It reads the run before it lets go. A run whose last copy is damaged between that reading and the sending is still stranded |

## No page was repaired from peers that took over 200 ms to answer

A request was given up after that long, and its answer was then ignored. Found by an independent reading. The wait now doubles while no request is answered, up to a stream's timeout.

## `check` took a cached leaf for a sound one

It summarised the records in memory, or read them through the system's cache. So it said that the tree was sound while every disk had lost the leaf. Found by an independent reading.
It now reads each page from the device. That also makes the machine write a damaged leaf again while it still has the records.

## A snapshot began again whenever the replica's store stalled

A replica stops pulling while 16 MB wait for its store, and both sides took three seconds of that for a dead stream. With a store that stalled now and then, a large snapshot never
finished. Found by an independent reading. The replica's own back pressure now runs no timeout, and the leader waits 30 s for a member that it hears.

## A snapshot could hold a whole group in the leader's memory

Its view copied each leaf that was about to change together with its cached records, which the cache could then not free. Found by an independent reading. The copy now keeps only
what is in no page.

## `import` stored lines under a key that was not theirs

A field named `key` took the place of `depot`, `micros` and `parcel`. Three lines with `"key":"scan"` became one record, and it reported three. Found by an independent reading.
Such a line is now refused.

## Retention removed records that were not old

- **Symptom.** With all three clocks a year ahead for 10 s, 84,055 records fell to 1,112. And `set retention 30d` at once removed fresh records whose keys held a counter or milliseconds.
- **Found by** an outside review, at `77fe66f`.
- **Cause.** Wall clocks were checked only against each other, and any eight bytes after the first four were taken for a time.
- **Fix.** Expiry checks the wall clocks against elapsed time, and covers only named depots and dates from 1990 on ([clock-jumps](../clock-jumps.md)).

## The first guard against clock jumps let one clock decide

Found by the seeds' new jumps before it was committed: 5 of seeds 0 to 599 lost a record early. Two clocks were far ahead and the third by one second, while the cluster's clock ran fast enough to bear that one out.
The guard looked only at the earliest reading. A majority of the readings must now agree with the elapsed time.

## Commands that reported a success which they had not had

An outside review found the first six at `77fe66f`, and reading every command found the rest ([no-false-success](../no-false-success.md)).

| Command | What it did |
|---|---|
| `import` | A stray quote in CSV swallowed the lines after it, and it exited with 0 |
| `scan` | The bound to resume from was padded with zeros, and so skipped a short key |
| `check` | It counted only the leader's damaged leaves |
| `check` | It dropped the copies of a machine that failed to give them, and called itself complete |
| `backup` | `s3://bucket` became a local directory, and its files could be read by others in a directory that existed already |
| `cert revoke` | It accepted a name that was never issued |
| `backup` | It did not sync the name of a directory that it had made |
| `check` | A leader that failed during the second reading of the parents still counted as read |
| `import` | A file that shrank after it was validated, or a panic of the thread that read it, looked like the end of the input |
| `scan` | The advice for resuming left out what remained of `--limit`, and broke on a key with a single quote |
| `set` | It said "retention is now off" while machines that had not heard went on expiring |
| `cert reinstate`, `drain --cancel` | They reported undoing what had never been done |
| `cert rotate`, `cert retire` | They passed over a holder's directory that could not be examined |
| `hold` | When every machine denied it, it said "no answer" and that the others had been told |
## Three sound disks never served again after a power cut

- **Symptom.** The leader had a few megabytes that its followers lacked when the power failed. One append was lost after the restart, and the group stayed refused.
- **Found by** an outside review.
- **Cause.** An unproven follower acknowledges only what is committed, so a leader that was probing sent it the same 512 KiB for ever.
- **Fix.** The follower also sends a receipt, which moves the leader on and counts toward nothing (`rule9-long-uncommitted-tail`).

## `vouch` did nothing for a replica that was catching up

Two intact replicas had heard the third's report, and then waited for ever for its uncommitted entries after it died. `status` did not ask for an operator, and `vouch` was
consulted only before the reports were in. Found by an outside review. Such a replica now names the member that it waits for, and once it is vouched for it waits only for logs that a live member
can supply (`rule9-vouch-while-catching-up`).

## A clean reboot stopped a group that had one member down

Found by an outside review. See [two-of-three](../two-of-three.md).

## A restarted replica could acknowledge what its mark did not cover

If a process died between a sync and the mark's advance, the next one found the entries on its disk and acknowledged them before its own first sync. A copy of the disk from just before
those entries would then have passed for whole. Found by reading, while arguing the same point for the watermark, and shown by a test in `machine/races/writes.rs`. A replica that is proven by
its mark now sends nothing until its first batch is synced and marked.

## `status` offered nothing after `vouch` had been run for one machine of two

- **Symptom.** After a power cut with one machine gone, the operator vouched for the survivor with the older log. The group stayed down, and `status` printed no command any more.
- **Found by** reading, after an outside review had seen the same with `--accept-loss`.
- **Cause.** A replica that was catching up counted neither as sound nor as waiting for an operator, so a majority seemed out of reach.
- **Fix.** Every voter that needs no help counts ([status](../status.md)).

## `status` said that all was well while a partition refused requests

- **Symptom.** A scan was refused because a group was unreachable, and `status` listed no problem.
- **Found by** the simulator's operator, before it was committed: seeds 460, 605, 694, 1078, 1159 and 1313 of the first 1,500.
- **Cause.** The partition divided no group, so each had a leader, and `status` reaches every machine itself.
- **Fix.** A machine reports the groups for which it has had to refuse requests. `sim/tests/sim/status.rs` stages it.

## A leaf that no replica could read was let go of, and then nobody could even delete it

- **Symptom.** The handoff never finished, and the `delete` that `status` advised was refused, since no group served the keys.
- **Found by** the first run of the operator against pages that were damaged on all three replicas, under a workload that asks for moves.
- **Fix.** A leader does not let go of a run with a leaf that it knows it cannot read.
- **Not fixed until `delete --in-handoff`, below:** if the damage is on every replica and comes to light only after the let-go, `status` reports the stuck handoff but has no command for it.

## `status` gave a lone survivor a command that could not finish

- **Symptom.** With one machine of three left, `vouch --accept-loss` gave up after 20 s for want of a second machine, and `status` went on printing the same command. Beside it stood the advice to change nothing.
- **Found by** the simulator's operator, in seeds 2023 and 2463.
- **Fix.** `status` says to start a spare first. It no longer calls the keys of an unfinished recovery an unexplained gap.

## Two false alarms of `status`

- **Symptom.** In seed 1302 it reported a gap in a healthy cluster whose few leaves were moving all the time. In seed 2384 it reported a stopped group, whose leader was only handing over.
- **Cause.** Ten looks were too few for a bucket that different moves kept disturbing. And an election got a second look only if it appeared in the first.
- **Fix.** A bucket whose imbalance changes needs 30 looks, and an election that the look before did not see gets another, up to five in all ([status](../status.md)).

## A handoff, a snapshot or a page repair that outgrew a frame was dropped for ever

- **Symptom.** A drain under large writes stranded a range. With long keys or many sessions, a follower never caught up. One damaged byte on a follower that was behind made
  both its peers gather everything that had been written to that range since.
- **Found by** an outside review. No seed had a key of more than a few bytes, or a frame of less than 16 MiB, and the simulator only remarked on an envelope that it dropped.
- **Fix.** All three are [streams](../streams.md) of pieces, and an oversized envelope is an assertion. Each case is in `sim/tests/sim/bounds.rs`, and was seen to fail on the code before.
  For the list of unchanged runs that was with the old frame cut to today's 1 MiB, because the full size makes a test of a minute.

## A page of `check` could outgrow a frame

- **Found by** reading, while listing every reply. A page of copies was bounded only by their number, and 32 copies with fences of a kilobyte take 32 MiB.
- **Fix.** Pages of nodes and of copies end by their encoded size.

## Interior nodes merged and split for ever

- **Symptom.** In a cluster with no load, interior nodes merged and split again twice a second, and copies never became fresh.
- **Found by** simulator seeds 684 and 1792, when seeds began to draw sizes. It has nothing to do with them.
- **Cause.** The leader checked the left neighbour's room when it proposed a merge. Two merges in one tick each found room, and together overfilled it. With a fan-out of 3
  the split that followed can leave two sparse nodes again.
- **Fix.** The room is checked again when the merge is applied.

## Storage gave up sound data

- **Symptom.** One failed read of the index discarded the store, and a few seconds of failed reads refused keys until a restart. 190 failed starts dropped acknowledged batches, and 64 made the mark
  look foreign. The scrub read the system's cache, and never the index, where one bit cost a machine all its groups. What was set aside could fill the disk for good.
- **Found by** an outside review. 242 of 400 seeds of the real disk on a faulty file system then failed, and none of 8,500 after the fixes.
- **Fix.** [disk-faults](../disk-faults.md).

We found these by reading, while deciding what that file system should be allowed to do:

- A write of pages shared a sector with older pages, and so did a cut of their file. A torn sector could damage pages that were confirmed.
- A start wrote the first copy of the stamp or the log's head while the second was still torn from the last crash. A second tear lost both, and with the stamp the whole store.
- A start that failed while it was setting files aside removed them at the next attempt. A rename that failed deleted the file.
- An error in looking for a data file counted as its absence, and an error in reading the identity as damage.
- A directory that a killed process had just created was never synced by the next.

The test of a killed process also failed in 4 of 150 runs on a loaded box. It demanded a mark when only a checkpoint had been confirmed, and no batch. It now demands
that the mark lie between the last confirmed batch and the end of the log, which it had not checked before.

## Faults that an independent reading of storage found

| Fault | What it cost | Fix | Test |
|---|---|---|---|
| A start erased a mark or watermark that was ahead of the disk, before the loss was logged | If that start failed, the disk was no longer known to have gone back. With two such disks the simulator saw two leaders in one term, where the group should have refused | Nothing is erased. The batch that would make the old mark fit also records the loss | `a_start_that_fails_does_not_hide_that_a_disk_was_restored` |
| Of the two copies of `log.head` or the stamp, a start took the first that was intact, and wrote it over the other | If the device had dropped the write of the first, the repair destroyed the good copy, and confirmed batches were gone | Each copy holds a version, and the newer wins | `a_lost_write_of_one_copy_of_a_note_costs_nothing` |
| Any error in opening or locking the mark's file counted as having no mark | One `EMFILE` removed the mark, or made the node run without it and leave it behind the disk for a later start to believe | If the file exists and cannot be used, the start fails | `a_call_that_fails_during_a_start_does_not_cost_the_mark`, `a_file_that_cannot_be_opened_is_not_passed_over` |
| Any error in syncing, locking or listing the data directory counted as bad input | One `EIO` gave exit code 2, after which the service manager leaves the node down | Only errors that show a wrong path do | `a_call_on_the_directory_that_fails_once_is_not_taken_for_bad_input` |
| A start wrote over the watermark's older slot without syncing the newer, which a killed process may have left unsynced | A power cut during that start could tear both, and cost the proof | The file is synced first | `a_kill_and_then_a_power_cut_during_the_next_start_do_not_cost_the_proof` |
| A disk forgot, after 64 starts that logged nothing, a start that the mark named only for one group | A sound disk took itself for one that had gone back | It remembers every start that a mark names | `a_mark_that_another_disk_passed_on_still_fits_after_any_number_of_starts` |

The disk's seeds now also run with a mark and a watermark. They found none of these by themselves.

A second independent reading found six more. Each test drives the real disk or the real recovery, and failed before its fix.

| Fault | What it cost | Fix | Test |
|---|---|---|---|
| A mark fitted any disk that knew its start and whose log had reached its number, whoever wrote those batches | A restored copy that once ran without seeing the mark, as another user or on another computer, could grow past it. Back under the mark it was *proven*, and voted without what it had acknowledged | The disk records each start's last batch, and a mark is compared with that | `a_disk_that_fell_behind_a_mark_never_fits_it_again` |
| A watermark that the link did not name was discarded, even if it was newer than the link | A copy from before the watermark was turned on or moved was not known to have lost data, so `vouch` would have covered it | If its epoch is ahead it is kept, without its proofs | `it_shows_that_a_copy_from_before_it_was_begun_is_behind_and_proves_nothing` |
| A start on a directory with no link created the file, and could fail before writing it | The next start took the empty link for a damaged one, and wiped the watermark that showed the loss | The same | `a_start_that_fails_at_any_call_does_not_hide_that_the_disk_is_behind_it` |
| A copy of the directory, started without the watermark, removed the one that the running original had open | The original had no proof after the next power cut | A locked watermark is left alone | `a_copy_of_the_directory_does_not_remove_the_one_that_the_original_is_using` |
| The scrub took its good copy of `identity` from a second, unchecked read | It could preserve damage, or write a bad read over a sound file | The server gives it the bytes | `the_scrub_does_not_take_a_damaged_constant_file_for_the_good_copy` |
| A block that was unreadable in both copies of the index made every merge fail, in silence | The index grew with every commit, and nothing warned that the next start would fail | Merges go on without that run, and the scrub logs `index_unreadable` | `a_block_that_is_unreadable_in_both_copies_does_not_stop_the_merging_of_later_runs` |

The second fix errs toward caution: a disk that was rebuilt, and is later given its predecessor's watermark, takes itself to have lost data and catches up.

Two suspicions were left as they are:

- **An unreadable sector of the log stops every start, even if it holds nothing that is needed.** A test now shows that, and that nothing is discarded. A watermark could say that the
  readable frames are enough. But one that had fallen behind would then let a passing error cut off confirmed batches, which is worse than one machine being down.
- **A mark goes stale if one start keeps its mark elsewhere.** That start claims or renews an incarnation before it promises anything, which fences an old copy that the stale mark proves.
  By reading, a gap remains if an operator vouched for that start and the copy meets only the voter that was silent. The manual then said so.

## Accepting a loss broke the tree

- **Symptom.** After `vouch --accept-loss`, two groups served one key or none did, new writes were lost, machines panicked at every start, and the roster used its numbers again.
  With no survivor, or with spares at new addresses, the command did nothing.
- **Found by** an outside review.
- **Cause.** The survivor continued a history whose end was lost, although other groups had acted on that end.
- **Fix.** The group is retired, and a successor takes what nobody owns ([recovery](../recovery.md)). The `rule11-*` scripts and one seed in five test it.

## A machine whose neighbours had all died silently never got a newer roster

Gossip went to any machine only when every neighbour's connection had closed. Found by a seed with a lost majority. `rule11-returns-to-dead-neighbours` fails without the fix.

## A machine went on refusing the keys of a group that its own replica knew to be back

A machine that has found a group down asks after it ten times a second, and refuses in between, even if its own replica is following a new leader. No answer was wrong. It showed when a change
to gossip shifted the timing of `shipped-corruption-on-one-replica`. A machine's searches now hear from its own replicas at every poll.

## Two processes counted as one machine

- **Symptom.** An acknowledged write was lost after a replaced machine woke, and after a second node was started with a live one's address.
- **Found by** an outside review, at `77fe66f`.
- **Cause.** Peers listened to whichever process had echoed last, and nothing recorded that one had replaced the other.
- **Fix.** Replicas agree on each member's incarnation, and the junior of two live processes is told to stop ([incarnations](../incarnations.md)).

## A start without the volume condemned the real disk

- **Symptom.** Two machines started once on empty directories. Back on their own disks, they declared a loss, and their groups refused for good.
- **Found by** an outside review, at `77fe66f`.
- **Cause.** The empty start overwrote the mark, which then named a process that the real disk had never seen.
- **Fix.** A disk that has lost its data repeats the old mark for each group, until it takes part in that group.

## A burst of writes was refused as overload

- **Symptom.** With one disk slow or full and the other two well, a put to a healthy leaf was refused as overloaded.
- **Found by** seeds 10579 and 10627 at `f7cd4ee`. Both draw keys of 1 KiB and a backlog limit of 40,000 bytes, which one handoff or split can exceed.
- **Cause.** A leader whose log was over the limit said `Busy` if it could hand over to a healthy majority, and otherwise `Overloaded`, even when one sync of 8 ms would end the backlog.
  Clients give up after three such answers, and after one if they have been hearing them for a second.
- **Fix.** The write is still turned away, so memory is bounded as before. But the answer is `Overloaded` only once the disk has been behind for 200 ms, or its syncs take 100 ms.
  Both seeds pass at `f7cd4ee` with that change alone. We did not raise the seeds' limit. `sim/tests/sim/overload.rs` has a test for each side.

## A process that woke late outranked its own replacement

- **Symptom.** A machine with a watermark rebooted, hung while it waited for a silent voter, and was replaced. When it woke it counted as sound, and formed a majority with a member that lacked the replacement's writes.
- **Found by** an independent reading.
- **Cause.** It trusted its watermark on reports from before the pause, and its claim, numbered by the time of day, overwrote the only record of the replacement.
- **Fix.** Such a claim is a renewal, which ranks below any replacement that it has not heard of (`rule12-late-claim-does-not-hide-a-replacement`).

## A disk returned without the record that its stand-in had promised

- **Symptom.** A copy replaced a hung machine while another member ran without its volume. That member's real disk and the hung process then formed a second majority, and a term had two leaders.
- **Found by** an independent reading.
- **Cause.** The stand-in recorded the claim on its own disk, and left the real disk a mark that proved it.
- **Fix.** Before it reports to a replacement, a stand-in takes the proof out of that mark (`rule12-stand-in-witnessed-a-replacement`).

## A copy used a token, and the original returned on its mark

- **Symptom.** A copy of a cleanly stopped disk had its token confirmed, lost touch with the holder, and acknowledged a write with the third member. The original then returned with the holder, and a term had two leaders.
- **Found by** an independent reading.
- **Cause.** The copy was trusted before the holder had recorded its claim. To the original, the holder's report meant only that the token was spent, so its mark counted again.
- **Fix.** A confirmed token lets a process claim. It is trusted when the holder confirms the token again, after recording that claim (`rule12-copy-uses-the-token`).

## A token overrode a proof that a stand-in had withdrawn

- **Symptom.** A copy replaced the hung holder of a token, while the token's owner ran without its volume. The owner's real disk and the hung process then formed a second majority.
- **Found by** an independent reading.
- **Fix.** A token is not used where the mark or the watermark has had its proof withdrawn (`rule12-stand-in-witnessed-the-holders-replacement`).

## Left on purpose: a start on an empty directory spends a token

With a third member down, a machine that is stopped cleanly, reboots, and starts once before its volume is mounted then needs that member or an operator. An independent reading found this.
We built the obvious fix, in which the holder keeps the token until a process asks that could take part on its report. It cured the wait and gave a term two leaders, so we took it out.
The stand-in can witness the replacement of the holder, and the old holder, which cannot know that, would then confirm the token to a disk that does not know it either.
`rule9-stand-in-spends-the-token` fails with that fix. The mark that a stand-in now writes (see below) would cover that script, but not one more reboot, and a reboot is how a missing mount is often cured.
So the wait stays, since it costs only time. `rule9-token-spent-by-a-late-mount` shows that `vouch` ends it with nothing lost. A machine with a watermark does not need its token.

## Three ways in which a second process did harm

An independent reading proved each with a script.

- **Two wrong disks in one group lost writes.** A machine left a token, rebooted, and ran without its volume while a copy replaced the hung holder of that token. The real disk and the hung process then gave a term a second leader.
  A stand-in withdraws the mark's proof when it witnesses a replacement, but after a reboot it found no mark, and so withdrew nothing. It now writes one (`rule12-stand-in-after-a-reboot-witnessed-the-holders-replacement`).
  One more reboot erases that mark too. We weighed having the holder log each deposit, so that its copy would refuse a stand-in as a witness. We did not build it, because the same loss needs no token at all:
  two hung members that are both replaced by copies are a majority when they wake, and the third member cannot tell two copies from two reboots. [The manual](../../docs/design/identity.md#one-process-for-each-machine) states that limit.
- **Twins of equal seniority were both refused.** After a reboot, m2 heard the real disk first and m3 heard a copy first. Each peer kept the one that it had heard first, so both exited.
  Seniority now ends with the time at which a process started, and every peer makes the same choice (`rule12-equal-twins`).
- **An abandoned replacement still evicts the rightful process.** With watermarks, an empty twin of m1 claims, tells only m3, and dies, as does m3. The real disk renews its incarnation and serves with m2. When m3 returns,
  the old claim outranks the renewal, so m1 records that it has lost data and exits. A claim does not say whether it was completed, and giving way is the safe guess. We left it: the other two go on serving,
  and m1 catches up at its next start (`rule12-abandoned-claim`).

## A copy and its original both founded a new group

- **Symptom.** Two processes of one machine led a group in the same term. The group had one voter and no keys yet.
- **Found by** seed 244574, after an unrelated change had reshuffled it.
- **Cause.** The roster names the start that is to found a group, and any later start of that disk could do it too. A copy is such a later start, and the original was only suspended.
- **Fix.** Only the start that was named founds a group that is being added. If it dies first, the roster abandons that group and adds another.
  The test is `a_copy_of_its_founders_disk_does_not_found_a_group_that_is_being_added`. A copy that is made after the founding can still lead beside its original until the group has a second voter.
  The group has no keys by then, and the cluster settled in each of 400 timings that an independent reader tried.

## A start on an old directory condemned the real disk

- **Symptom.** Two machines started once on old directories, and took part in nothing. Back on their own disks, they declared a loss, and their groups refused for good.
- **Found by** an independent reading.
- **Cause.** The mark was spared only in groups that the directory knew at its start, knew to have lost, and held no incarnation in.
- **Fix.** It is also spared where no mark speaks for the disk, where the incarnation was inherited, and in groups that are heard of later (`rule12-leftovers-under-the-mount-point`,
  `rule12-start-on-a-recent-copy`, `rule12-stand-in-has-an-old-roster`). It is still not spared in a group of which the wrong directory never makes a replica, or which it founds again.

## A replaced machine exited again at its next start

It recorded the loss only in the groups that had fenced it, and its mark proved the rest. A fenced process now leaves a mark that makes its next start ask first in every group.
Found by an independent reading (`rule12-fenced-once`).

## One group's bursts starved two others for good

- **Symptom.** With no fault left, a put was never answered. Its group had logged 11,260 entries and committed 153.
- **Found by** seed 9010370 at `a8cbff8`: two machines, keys of 1,000 bytes, and a backlog limit of 40,000 bytes. In seed 9601810 at `a8cbff8`, with three machines, it stopped expiry.
- **Cause.** A follower dropped every append while its log was over the limit, even for the 8 ms of one sync. At each tick, group 3 posted the facts that it had not yet
  discharged, and their parent's group logged 35,000 bytes. Those appends reached the follower a fifth of a millisecond before group 3's own, which were therefore dropped.
  So group 3 never committed the discharge, and posted again at the next tick.
- **Fix.** A follower drops appends only once its backlog has lasted, by the same test with which a leader says `Overloaded`. Both seeds pass with that change, and
  `a_follower_takes_appends_while_it_syncs_a_burst` fails without it.
- **What the fix uncovered.** It changed the timing of `a_backlog_that_lasts_is_refused_as_overload`, which then failed: the leader handed over, and the only live follower
  dropped the new leader's first entry. The group served nothing, not even reads, for as long as both stores hung. A follower now takes appends until that entry is committed.
- **Left as it is.** A leader that cannot commit still repeats its posts at every tick, and the parent's group logs each of them.

## A recovery could not finish while one of two survivors was being drained

- **Symptom.** `vouch --accept-loss` ended unfinished each time, asking for a second machine although two were up, and `status` went on advising it.
- **Found by** a scratch variant of the simulator that drains machines before a majority is lost. The seeds never combined the two. It failed 11 times in 2,000 seeds.
- **Cause.** A machine that is being drained takes no seat, so the successor stayed at one member. Nor does a drain end while a recovery is open.
- **Fix.** A drain is refused unless three machines remain. A recovery applies that rule again, and cancels the drains of the machines that answer if it no longer holds.
  All 11 seeds then pass. `rule11-survivor-is-being-drained` fails without the fix.

## `status` left a lost group out of the command that it gave

A new group's only voter lost its disk while the other members were fetching their first copy from it. They went on reporting that they were catching up, so `status` waited for them, and the
recovery refused for ever, since that group neither served nor was named. Found by one of a thousand seeds with a lost majority. A replica whose goal no witness holds any more now reports what is in its way.

## Five faults in the new recovery

An independent reading found these. Each has a script that fails without its fix.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| The only survivor was frozen for three seconds while the advised command ran. The command exited with 0, the survivor then dropped its replicas, and all 20,000 records of a real cluster were gone. After a run that failed because the survivor had stopped, `status` advised finishing it, to the same effect | One unanswered request counted as the operator's word that the machine was gone | `status` names every survivor, and the command refuses unless all that it names answer. The roster remembers the survivors, and `status` warns if one is down | `rule11-survivor-is-silent-for-a-moment`, `rule11-survivor-stops-during-the-run` |
| Two runs that began together founded two roster groups with one number, each with a leader in the same term | Both claimed the same era and the same run number, and each took the other's success for its own | A run has a random id, and goes on only if the roster shows it | `rule11-two-operators-at-once` |
| An acknowledged write was lost although a survivor had it | Leaves were compared by the index of their last change, so a deposed leader's longer log won | Within a group, logs are compared as Raft compares them | `rule11-deposed-leader-survives` |
| A recovery could never finish, if a handoff was open towards a group that had sealed itself in a drain | The recovery waited for the handoff, the handoff for the group's removal, and the removal for the recovery | The fence bars sealed groups too, and the leaves are salvaged from the giver | `rule11-handoff-to-a-sealed-group` |
| One full disk stopped the recovery, which asked for "a second machine". Disks that filled during a run were written to regardless | The successor was given members that could take no copy, and adoptions passed none of the checks on a put | Full machines get no seat during a recovery, and an adoption needs room and no backlog | `rule11-successor-avoids-a-full-disk`, `rule11-successor-runs-out-of-room` |

## Disks that were not mounted during a recovery served the retired group again

- **Symptom.** Two machines ran on empty directories while a loss was accepted. Back on their own disks, and until they heard from another machine, they answered with old values.
- **Found by** an independent reading, where two new mechanisms meet.
- **Cause.** A process on an empty disk keeps the real disk's proof in the mark, for each group in which it has taken no part. Agreeing to a group's retirement did not count as taking part.
- **Fix.** A replica that halts withdraws that proof. `rule11-unmounted-disks-return` fails without the fix.

## The recovery's advice on restoring undid deletions elsewhere

It suggested `restore --merge` with no bounds. An independent reading followed that on six real machines, and five records that had been deleted came back in ranges
that had lost nothing. It now gives `--from` and `--to`, with which those five stayed deleted.

## `vouch` reported a success that it had not had

It said "Vouched" of a disk that needed no word, and exited with 0 while groups were still not serving. It now asks first whether a word would help, and its exit code says what came of it.
Vouching for one machine of two exits with 1, and prints the command for the other.

## A hung disk stopped a group with two sound ones, and `status` gave no command

- **Symptom.** One machine's disk hung, and another machine, which had no watermark, rebooted. Their groups refused writes, and `status` waited for them to recover.
- **Cause.** A voter reports to a rebooted peer only once it has synced the peer's new incarnation. `status` took any machine that answered for one that would report.
- **Fix.** A machine says how long its log has waited for a sync. After two seconds it counts as absent wherever `vouch` can make up for it. With a watermark the group served already.
- **Not done.** Without a watermark the group does not serve by itself. The hung voter would have to promise, without its disk, never to return on its mark alone, and the mark is written by the thread that has hung.

## Callers over gRPC could not tell that a recovery had outdated their stamp

The machine answered `UNKNOWN`, so the Python client sent the same write until its timeout and then called the outcome unknown, although nothing had been applied. A plain caller was told to go on for eight minutes.
Such a call is now refused with `ABORTED`, and the Python client gives the write a new id if none of its attempts is in doubt.

## `status` called an address that another cluster had taken "down"

It advised starting the node again, which cannot work while the port is taken. The refusal now names the other cluster, and `status` reports that.

## A leaf that became unreadable in a handoff blocked its keys for good

- **Symptom.** Its pages were damaged on every replica after the group had let go of it. The handoff never ended, and no group served the keys, so no `delete` could reach them.
- **Fix.** `delete --in-handoff` has the giver empty those leaves, and the handoff then ends as usual (`ops/tree/handoff/damage.rs`).
- **Passed over.** An ordinary delete after the emptying would destroy sound records if the receiver had the run already and only its receipt was lost. Letting the receiver refuse the handoff, so that the
  giver could take the run back, would need no new command. But it changes Rule 10, on which the models and the recovery rely.

## `status` showed an old member as up before it had heard of the recovery

- **Symptom.** The guide says to start old members one at a time, each when the last is up. A machine was up as soon as it answered, so the next could form a majority
  of a retired group with it. Scans missed hundreds of keys, and an acknowledged put was lost.
- **Found by** the independent check of the promises, in 2 of 22 runs, and every time when the returning machine could not hear the others.
- **Fix.** Each machine says which recovery it last heard of. One that is behind the roster is `RETURNING`, and `status` says to start no other (`sim/tests/sim/recovery_reports.rs`).

## A recovery named healthy ranges among those that may have lost writes

- **Symptom.** Between the retirement and the fence, the balancer gave healthy leaves to the new, empty successor, and the command reports all that a successor holds.
  An operator who restored a backup over those ranges would have revived deleted records.
- **Found by** the independent check of the promises, in 8 of 22 runs.
- **Fix.** A successor takes no handoff while its recovery is open (`Roster::is_open`).

## Four faults around leaves that no replica can read

An independent reading found these. Each has a test that fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The `delete` that `status` had advised was run a second time, and destroyed a sound record that had been written since. Run late, it would destroy leaves that had been repaired | It was an ordinary deletion of a range | The command has `--unreadable`, and goes ahead only if a new census still shows those leaves as lost | `keys_that_no_replica_can_read_are_reported_everywhere_with_a_command_that_frees_them` |
| A put was acknowledged after `status` had named its leaf, and the advised command then destroyed it, although every disk held it | A write needs no page, so a damaged leaf took it | The leader refuses a put into a leaf that it cannot read, unless a member that follows the log has no damaged page | `no_put_is_acknowledged_into_a_leaf_that_is_to_be_given_up` |
| With one voter dead and the leaf damaged on the other two, `status` gave no command | It waited for every voter, though none can be replaced until a snapshot can be read | It gives the command with a warning, and `--without` names the disks that are away | `leaves_can_be_given_up_without_a_dead_voter_unless_it_has_returned` |
| `backup --partial` left out healthy keys after a range that stopped while it ran | A gap ended where the served keys began again, and those were listed only once, at the start | They are listed again when a group turns out to have stopped | `a_partial_backup_leaves_out_no_healthy_keys_behind_a_range_that_stops_during_the_run` |

**Not fixed.** A leaf is given up whole. So are the records in its other pages, which may be sound. Those of an older copy on a replica that needs a snapshot were too,
[until later](#what-the-last-runs-and-readings-left).

## `bench` sometimes hid why a machine had refused it

If the refusal and the end of the connection were read together, "the connection was closed" replaced the reason. `commands_keep_to_their_cluster` failed so on a busy box. The end of a connection that is already given up is now ignored.

## Two recoveries on different disks give out the same numbers

- **Symptom.** Of five real machines, two recovered from the loss of the other three, and were then stopped. Two of those three came back and recovered in their turn. Both runs founded
  group 1000001. When the first two were started again, one at a time, each pair served its own records: one key had two values, and another was missing through one pair. Left stopped, they did no harm.
- **Found by** simulator seed 339951, which showed the number being reused, and an independent reading of the [change that silenced it](../replaced-tests.md#a-sixth-reading).
- **Cause.** An era's number is one more than the newest that the run finds. The second run can find no trace of the first.
- **Fix.** The roster names the runs from which it descends, and a machine that returns from a rival history stands aside with its data
  ([recovery.md](../recovery.md#two-recoveries-that-share-no-disk)). `processes/rival_histories.rs` tests it.

## Old members that started together served their retired group

- **Symptom.** With no partition, two members that were absent from a recovery elected a leader within 40 ms of their start, and answered a lookup with a value that had since been overwritten.
- **Found by** a second independent reading of the recovery (`rule11-old-members-return-together`, in the third of its timings), and by the audit on real processes.
- **Cause.** An election takes a few round trips, and gossip asks one neighbour every 180 ms.
- **Fix.** A machine that has restarted compares rosters before it campaigns or votes (`cluster/identity/roster_check.rs`). It does not take the word of another that has only just started.
- **Passed over.** Asking the roster's leader would not do, since the returning members may be a majority of the old roster's group too. Waiting without a limit would make a restart depend on machines outside its groups.

## A survivor that the command did not name was given up after one unanswered question

- **Symptom.** The only survivor was restarting, and the command named another machine, as its help said that it could. It gave up every record at once, and the survivor then dropped the last copy.
  Naming the survivor did not protect it either, unless the address was spelled as in the roster.
- **Found by** a second independent reading of the recovery (`rule11-survivor-is-left-out`).
- **Fix.** The command warns of each silent member of a lost group, and waits five seconds for it. Every address that it is given must answer, whether or not the roster lists it.
- **Not done.** A survivor that is away for longer, and is not named, still loses its records. Nothing tells it from a machine that is gone.

## A group could be abandoned as unborn during a recovery

A roster that is founded again from an old copy may list a group as unborn although it has taken records since. A run retires such a group and salvages it. But if the run was interrupted just before that, and the
group could not report for 15 s, the roster removed it as stillborn, and its replicas were dropped. The same reading found this in the code, and only the roster's decision was reproduced, in a unit test.
The roster now abandons no group while a recovery is open.

## The first write after a recovery could end as unknown for no reason

A client whose stamp was from before the recovery sent a second attempt while its first was slow. Both were refused as too old, so neither was applied. But the first refusal
arrived while the other attempt was open, and the client gave up certainty at once. It now lets the last answer decide. `rule11-old-members-return-together` met this when a further step of the recovery shifted its timing.

## What the last runs and readings left

At `be020ca`, 4 of the 12,000 seeds 9900000..9912000 failed, and none for a wrong answer or a lost write. Readers argued further faults. Each test below was seen to fail with its fix taken out.

| Shown by | Fault | Fix | Test |
|---|---|---|---|
| A reading | `status` advised emptying a leaf of which a replica that needed a snapshot had an older copy. The snapshot then erased the last copy of records that had never changed | The leaf is [reverted to that copy](../recovery.md#leaves-that-only-a-lagging-replica-has) | `leaves_that_are_given_up_keep_the_records_of_which_a_replica_that_is_behind_has_the_last_copy`, `processes/older_copy.rs` |
| The audit's story `full` | Reads stopped after a restart on three full disks | Each machine [rations its own log](../full-disks.md) | `disk-log-full-keeps-its-reserve`, `sim/tests/sim/full_logs.rs` |
| Seeds 9904277 and 9908940 | Two recoveries that shared no disk both founded group 1000000 | A run [draws its era's block](../recovery.md#blocks-drawn-at-random). One collision in 4,293 remains, and the lineage keeps it harmless | `two_recoveries_that_share_no_disk_found_no_group_with_the_same_number` |
| Seed 9900803 | The advised command seemed not to finish a recovery. In fact the operator had interrupted both runs. Each `status` in between took 30 looks to confirm a gap that it then did not report, and a look took a second there, so the minute was up | An open recovery explains a gap at the first look | `status_takes_no_further_looks_at_a_gap_that_an_open_recovery_explains` |
| Seed 9700825 | The simulator did not shorten a slow write when it healed a disk | It does | `a_write_that_began_on_a_slow_disk_ends_soon_after_the_disk_is_healed` |
| A reading | A recovery kept the drain of a survivor that was still flagged as missing, so its successor stayed at one member | Drains are reviewed at every change while a recovery is open | `a_recovery_cancels_the_drain_of_a_survivor_that_was_still_taken_for_missing` |
| A reading | A machine that held only an abandoned claim of an era made serving machines stand aside, if it had started first | It has no history of its own, so it stands aside itself | `the_claim_of_an_abandoned_run_makes_no_serving_machine_stand_aside` |
| A reading | After each election, a follower whose store had hung took all the log that it had been dropping | It does so only if the others cannot commit without it | `a_follower_whose_store_has_hung_takes_nothing_from_a_new_leader_that_can_do_without_it` |

The seeds now also combine a lost majority with drains. Of 11700000..11716000, run with only the clusters that lose a majority, two failed.

- **Seed 11707083: `check` could say that sound replicas differ.** A leaf absorbed its neighbour between two pages, and so was in both. Its second sighting was taken for a node that the other replica lacked.
  Sightings are now compared by place, all with all (`a_node_that_changes_between_two_pages_and_is_in_both_is_compared_as_of_each`).
- **Seed 11714864: the test was wrong.** A drained machine left just after the loss, so only one was up. `status` rightly asked for a spare, and that cluster's operator passed over such advice. It now follows it.

**Seed 9904623, at `694922a`: the test was wrong.** A twin had replaced m1, and was then scrapped. The old process still called itself proven, so the simulator took every group for whole at once.
Two milliseconds later m1 was fenced, and it was still catching up when the seed killed two more machines. Group 3 then had one sound disk of three, and Rule 9 requires it to refuse.
The simulator now also waits until a group's replicas know the same incarnations (`groups_are_not_taken_for_whole_while_a_replaced_process_believes_itself_proven`, which gets the same refusal without that).

**Not fixed.**

- If two claims of one era lie on different machines, a later run goes on from either. Should the other have been founded on one machine that the run does not reach, that machine is a rival although it took no write. This is argued, and not proved.
- A stale mark can vouch for an old copy, if the disk ran under another user in between, an operator vouched for that start, and the copy meets only the voter that was silent then.
- A machine that dies between the two confirmations of its token has spent it, so its group waits for the third member or an operator (`replica/identity/trust.rs`).

## An old disk from a cluster of one took over the cluster that it had become

- **Symptom.** A cluster grew from one machine to three, and the first was rebooted on a copy of its disk from before that, with no watermark. The other two were up and sound. In 10 of 12 simulated runs
  it led all the same: a term had two leaders, or lookups gave an overwritten value and the group never settled. On real processes, the sound machine that we asked gave the old value too, and `status` said that all was well.
- **Found by** an independent reading.
- **Cause.** A sole voter's witnesses are the members in its roster, and it was proven before it had heard a newer one. The others then recorded its incarnation, and took it for their leader.
- **Fix.** A sole voter is not proven until its machine has compared rosters. A machine that is alone in its roster, and has no mark, waits a second for callers. One that it never admitted makes it stand aside,
  since it may have committed entries of its own. `sim/tests/sim/sole_voters.rs` fails without any one of the three. A copy that nobody can reach still serves, as the manual then said.

## A founder's restart left a group stuck, and `status` blamed sound disks

- **Symptom.** For 15 s a new group had no leader, and `status` said that all its members ran on empty or old disks. Every key was served.
- **Found by** seeds 11830522 and 11830579.
- **Cause.** Only the start that the roster names [may found a group](#a-copy-and-its-original-both-founded-a-new-group). If it restarted first, every replica stayed empty until the roster gave up waiting.
- **Fix.** The founder's next start has the group abandoned at once, and `status` draws no conclusion from a group that is not born yet (`groups_whose_founder_has_restarted_are_soon_replaced_and_raise_no_alarm`).

## Puts were refused for a moment after the disks had room again

- **Symptom.** A put was refused because the disks were full, 45 ms after they had been freed.
- **Found by** seed 11840562.
- **Cause.** The news waited for the next heartbeat, and then for the leader's next tick.
- **Fix.** It waits for neither (`puts_are_served_as_soon_as_the_leader_can_have_heard_that_there_is_room`).

## A full log kept room for entries that it never wrote

- **Symptom.** None was seen in a cluster. A follower claimed room for each append, and got it back only with its next batch. After an append that Raft rejected there is no batch, so it could refuse the entries that a new leader needed.
- **Found by** an independent reading, and shown only by a unit test (`room_that_was_claimed_for_entries_that_were_not_logged_can_be_claimed_again`).
- **Fix.** Claims end with the turn.

## A cold search walked right across the whole tree

- **Symptom.** Lookups through a machine that had just rejoined took dozens of forwards, and some were refused as too slow.
- **Found by** an outside review, on 1,000 machines. We then measured 147 forwards.
- **Cause.** The search began with the built-in fact that all keys are in group 1, and preferred any right link to the level above.
- **Fix.** That fact comes last, and a search asks the parent before a second link (`rule4-cold-search-descends`, `rule4-parent-cuts-a-walk-short`).

## A search that overtook a slow handoff started again

- **Symptom.** Restarts from the root, and then a survey, although every group was up.
- **Found by** reading, in search of the cause of an outside review's 244 restarts.
- **Cause.** A receiver expects a run for 250 ms. After that it answered "not here", and no fact was newer than the forwarding fact.
- **Fix.** The search keeps asking the receiver for half a second (`rule4-search-awaits-a-slow-handoff`).

## `moves_right` did not count right links

- **Symptom.** The documents said that up to 92% of searches moved right, although switching right links off changed nothing.
- **Found by** an outside review.
- **Cause.** It also counted a group's search among its own leaves, and could count one write twice.
- **Fix.** [Each kind of step has its counter](../one-step-routing.md#the-counters).

## A scanner's excess was never refused

- **Symptom.** Offered twice what three nodes serve, scanners with connections of their own saw the median request time out, and none refused early. An outside review found it.
- **Cause.** Only machines refused, and a scanner has one request in flight. Its excess waited in the client, in order, until each operation had almost no time left.
- **Fix.** The client sheds a backlog that keeps growing ([back-pressure.md](../back-pressure.md)). `client/tests/pressure.rs` has the test.

## `check` called a stale run a contradiction

- **Symptom.** A copy had a leaf at version 4.0 in one group, and the leaf was at 4.1 in another.
- **Found by** reading, and by simulator seed 4565 on another branch.
- **Cause.** The new check took two versions with the same count of moves to have one home. But a giver keeps a run whose receiver retired without taking it.
- **Fix.** Only an equal version of the run is a contradiction.

## A proxy could close its own connection at every retry

Found by reading. A proxy closed a connection to a machine beyond 64 MiB unsent, but bounded its requests in flight only by their number. A thousand puts of 64 KiB would have overrun
the limit again at each retry, and delayed every other client of that machine. It now also bounds their bytes (`proxy::tests::values_that_no_machine_takes_do_not_pile_up`).

## Found by an independent reading of the proxy

The first three share a cause. The list of revoked names came from whichever machine the router liked best, and the simulator, having no certificates, threw it away.
It now keeps the list, and a test can give a proxy only some of the machines.

| Fault | Fix | Test |
|---|---|---|
| A proxy refused every range for as long as the only machine that it knew had no majority. That machine refused the poll for revoked names, and the proxy learned of others only from requests, which it would not pass on. A direct client of the same machine was served (Rule 5) | The refusal names the machine's neighbours | `healthy_ranges_are_served_by_a_proxy_whose_only_machine_has_no_majority` |
| An idle proxy kept polling one machine. If that was cut off with a majority of any of its groups, even a new group of one, the list never aged. Thirty seconds after a revocation the proxy still admitted the name, and passed a write on to machines that knew better | Each answer names the members of the roster's group, and the proxy polls those in turn. It still falls back on any machine, and [security.md](../../docs/security.md#proxies) says what that allows | `a_proxy_hears_of_a_revocation_although_its_own_machine_does_not` |
| A proxy that had seen the roster of a history which was later discarded heard of no revocation again, and still reported itself ready. The kept history's version was lower for good | A machine sends its list whenever the versions differ. A lower one adds its names and removes none | `a_proxy_that_has_served_a_discarded_history_still_hears_of_revocations` |
| A joining machine applied to any holder of a certificate for the seed's host, and would have believed the roster in its answer. Until there were proxies, only machines had such certificates | It demands a machine's, as the dialler of peers does | `a_new_machine_does_not_apply_to_a_holder_of_a_proxys_key` |
| One connection could fill a proxy with 1,024 large puts, and every other scanner's put was then refused | A client with at most four in flight has as much room again. A backlog that is being shed still treats all clients alike | `a_flood_gets_no_modest_client_refused_until_there_are_too_many_of_those` |

## Found while cutting packets

| Shown by | Fault | Fix | Test |
|---|---|---|---|
| A reading | With a round trip over 10 ms, a leader took every exchange for late and asked both followers | [A longer bound](../fewer-packets.md) | `a_read_asks_one_follower_on_a_quick_network_and_on_a_slow_one` |
| A change of timing in its own test, and then 3 of 30 seeds | A follower whose store had hung took its whole backlog if a new leader's entries reached it before the third member's heartbeat did | It waits 10 ms before it takes a long run of entries on that ground. None of 100 seeds fails | `a_follower_whose_store_has_hung_takes_nothing_from_a_new_leader_that_can_do_without_it` |

## Overload fed itself

- **Symptom.** Beyond its peak, a cluster served a third of it or less, at three to six hops a request.
- **Found by** an outside review, and reproduced with the simulator's cost model.
- **Cause.** Clients, and machines that forward, sent every waiting request again when a machine was silent.
- **Fix.** [They probe](../probing.md) (`overload_does_not_feed_itself`).

## A machine blamed its leader for its own pause

- **Symptom.** Elections under overload, and after a stall of a whole host, with every machine up.
- **Found by** an outside review.
- **Cause.** Time in which a follower did not run counted as its leader's silence.
- **Fix.** Silence is measured in running time (`a_pause_of_every_machine_starts_no_election`), and a late leader says so (`a_leader_that_runs_ever_later_is_not_deposed`).

## A client with no route went back and forth between two busy machines

- **Symptom.** A lookup failed at its deadline, although a third machine would have served it.
- **Found by** a process test of rival histories, in 4 runs of 17.
- **Cause.** A retry passed over only the last machine that had refused, and preferred any open connection to a dial.
- **Fix.** It passes over the last four (`a_client_with_no_route_gets_past_several_busy_machines`).

## Follower reads deepened an overload

- **Symptom.** Where machines shared cores, an overloaded cluster lost a third of its goodput or more.
- **Found by** the simulator's cost model.
- **Cause.** Waiting for a core counted as saturation, so leaders sent reads to followers that had no more cores than they did.
- **Fix.** A leader that waits for a core asks for none (`overload_does_not_feed_itself`).

## A slow or flapping machine kept its leads

An outside review found that a machine with 100 ms of network delay kept its groups, and that one which froze for a second in every five got them back each time. A machine
looked only at its own disk. Its peers now judge it, and probation grows with each relapse ([slow-machines.md](../slow-machines.md)). We then found that scanners went on
forwarding requests through such a machine after it had lost its leads, until they timed out. Its responses now tell them to avoid it. `slow_machines.rs` tests both.

## A second slow disk cost a group its leader

The same review found no leader for 2 to 20 s once two disks of three took 450 ms to sync. The working leader handed over, and the election was retried from 40 ms whatever
a sync took. A slow leader now stays unless a prompt majority exists, and the waits for a vote allow for the majority's syncs.

## A hung, unreadable or full disk was never replaced

Only silence counted, as the same review showed. An unreadable disk even kept its leads, and failed 7 to 19% of cold lookups. Such a machine now reports itself faulty, and is
repaired like a silent one (`faulty_disks.rs`). In the first version a machine that had been replaced for failed reads could never return, since it had no page left to read (seed 5898).
It now writes a page for that purpose.

## A probe whose key had moved released nothing

- **Symptom.** A leader that was cut off from its peers alone stalled some clients for up to a second.
- **Found by** `tools/measure/load --fail split`.
- **Cause.** The answer named another group, so the silent machine still passed for the leader of the first, and the request waited for a later probe.
- **Fix.** Any answered probe lets such requests go elsewhere (`a_key_that_has_left_the_silent_leaders_group_does_not_wait_for_the_next_probe`).

## Clients went back to a starved machine after ten seconds

- **Symptom.** Eleven seconds after a leader had lost 80% of its CPU, and its leads, the p99 rose to 58 ms for a second.
- **Found by** `slow_machines.rs`, once gathering made the next leader busy enough to ask for reads from its followers.
- **Cause.** A client avoided a machine on probation for ten seconds, and a starved machine's first term is two minutes.
- **Fix.** Clients avoid it for two minutes.

## Clocks that run at different rates can convict a sound machine

- **Symptom.** `status` said that an idle disk was not keeping up.
- **Found by** the basic plan of seed 2023, on a branch. Later changes reshuffled that seed, and it no longer shows this.
- **Cause.** A heartbeat's echo adds the time for which the peer held it, by the peer's clock. That ran at 0.8 and the judges' at 1.3 and 1.4, so they
  measured a round trip of 25 ms or more where there was none. The cause that was first named then stays for as long as the verdict does.
- **Fix.** The echo carries that time by itself, and the judge converts it by the rate that the peer's last heartbeats agree on (`cluster/health/clock_rate.rs`).
  A direct test fails without it (`the_rate_of_a_peers_clock_neither_convicts_nor_excuses_it`). The seed was not run again on its branch. Real clocks differ far less.

## Found by an independent reading of probing, health and placement

Each was shown in the simulator or with the client's own state machine, by a test that failed before the fix. None lost data or gave a wrong answer.

| Symptom | Cause | Fix and test |
|---|---|---|
| A group with one faulty disk and one dead member served on, and was never repaired | The planner took two missing members for a lost majority, although a faulty one still votes | The leader's request decides, and must be made again when another member goes missing (`a_group_with_one_faulty_member_and_one_dead_is_repaired`) |
| A group with two unreadable disks stayed on its one readable copy | The exception for a full cluster covered every kind of fault | Members that still take writes are replaced from any sound one (`two_members_that_fail_their_reads_are_both_replaced`) |
| Followers that were paused as their leader died elected nobody on waking | A closed connection was handled before the pause was noted. The timer was set by a running time that then fell back by the whole pause | Every event notes the delay first (`followers_that_were_paused_as_their_leader_died_elect_another_at_once`) |
| After one follower had stuttered three times, a failover took 1.6 s | It added its own slack to its wait for a leader that had always been on time | It adds no more than one delay could have brought the leader (`a_follower_that_has_stuttered_does_not_hold_up_a_failover`) |
| While machines competed for cores, a hung disk kept its leads until it counted as faulty, and cold lookups failed | The judges abstained about everything | They still accuse a disk that has stopped (`a_hung_disk_loses_its_leads_while_machines_compete_for_cores`) |
| The same, if one member was 33 ms further away | That member counted as slow, so no majority was prompt | A slow disk gives way to any majority of prompt disks (`a_hung_disk_loses_its_leads_although_one_member_is_far_away`) |
| With one of three machines down, 100 edges moved in 30 s under a steady load | Edges left a group that lacked a member, for another that lacked one too | They leave only for a sound group (`edges_stay_where_they_are_while_a_zone_is_down`) |
| After 200 ms of `BUSY`, a client needed 2 s more for 4,000 waiting writes | The failed retries had emptied the budget, and a success returned only its own token | A success earns two (`a_queue_that_was_told_to_wait_is_worked_off_soon_after_service_returns`) |
| After a long stall, a client refused a burst that it had time to serve | It counted the stall in the pace of its answers | It goes by the quickest recent step (`a_burst_that_meets_a_stall_is_served_if_there_is_still_time`) |

Two more were shown and **left**:

- A leader that has itself stuttered is waited for longer, as the design intends. But its failover then misses the target of 750 ms: in the simulator it took 226 ms with no
  pause, 624 ms after two pauses of 100 ms, and 1,245 ms after three of 150 ms.
- Two full disks in one group are not replaced, even where other machines have room, and puts to its old ranges are refused until space is freed. Machines that share all
  their groups hold the same data, so they tend to fill together.

## A reverted leaf showed what its group had never held, or lost a run that had just arrived

- **Symptom.** After `delete --unreadable`, a key had an earlier value although the older copy held the later one. In another case the leaf came back empty, although a replica's log had all of its records.
- **Found by** an independent reading, and proved in `sim/tests/sim/damage.rs`.
- **Cause.** The replica that was behind laid the puts and deletes of its unapplied log over its leaves, and ignored every other rule and command. So a repeat that the group had absorbed took effect, and a takeover did not.
- **Fix.** It applies those entries with the usual code, to a copy of the nodes that they concern (`ops/identity/preview.rs`).

## A revert of part of a leaf reported success

- **Symptom.** `delete --unreadable` with a narrower range than `status` gave ended well, and the keys stayed unreadable.
- **Found by** an independent reading (`a_revert_of_part_of_a_leaf_is_refused`).
- **Cause.** A request that matched no leaf exactly was taken for one whose leaf had been repaired.
- **Fix.** It is needless only if all of its keys can be read, and otherwise fails. The command tries again for a while before it gives the reason.

## A machine that had long been down spoke for a sole voter's old disk

- **Symptom.** A group had two leaders in one term.
- **Found by** an independent reading (`a_copy_is_not_proven_by_a_machine_that_has_been_down_since_it_was_made`).
- **Cause.** A sole voter waited for callers only if its roster listed nobody else. Here it listed a machine that had failed as it joined, and that returned together with the copy. Its answer ended the comparison of rosters,
  and its report proved the disk, before the machines that had joined since were heard.
- **Fix.** Every unproven sole voter waits out the whole second. The limit that remains was stated in the manual.

## Seed 11201462 was the judge's fault that seed 9904623 had shown

- **Symptom.** In an outage, a group that the seed took for healthy had no majority that could vouch for its disks. The seed ran on a branch that lacked `4a3e39b`.
- **Cause.** The simulator took the groups for whole a millisecond before a replaced process was fenced. That machine was still rejoining when the outage struck other members.
- **Fix.** None was needed. With only that commit's wait for equal incarnations added to the branch, the trace is the same up to that moment, and the seed passes.

## Found by comparing a small cluster with the older build

None lost data or gave a wrong answer. The figures are in [fewer-packets.md](../fewer-packets.md#what-had-slowed-three-nodes) and [probing.md](../probing.md#winning-back-the-failover).

| Symptom | Cause | Fix and test |
|---|---|---|
| A sudden pipelined load was up to 120 ms behind in its first moments | Reads went to followers only once the leader had asked | A burst goes unasked (`a_burst_of_reads_is_shared_with_followers_before_the_leader_asks`) |
| With TLS and few cores, a sudden load took a second or more to settle | Scanners were sent to followers at once, and shook hands with them | The leader waits a second (`a_load_that_is_spread_within_a_second_sends_nobody_to_followers`) |
| A freeze stalled clients for 25 to 45 ms longer than before | A probe adds a dial and a round trip, and its machine waited 100 ms before it looked for a leader | It waits 40 ms, and the winner tells it (`clients_find_a_new_leader_soon_after_its_election`) |

## Edges moved on in the middle of an overload

- **Symptom.** Twelve simulated machines on two cores served 9,452 a second at twice their load, and 6,286 at four times, with 38 handoffs.
- **Found by** an independent reading, which ran a test again that had been moved to an easier workload when it failed.
- **Wrong guess.** The simulator did not tell the balancer how long a machine waits for a core. It does now, and that changed none of those figures.
- **Cause.** The one active leader had had its share of data, and moved all its edges on, however busy the cluster was.
- **Fix.** While most leaders are congested, edges stay for the longest time that they ever do, five minutes, unless their disk is short of room.

## A test moved a leaf that had not split yet

- **Symptom.** `a_scan_that_meets_a_range_that_is_down_resumes_exactly_there` failed once in a crowded run of CI. A scan failed before its first row, although that row should have been in a healthy group.
- **Wrong guess.** It looked like a breach of Rule 5 by the new probing or routing. With 24 copies at once on eight cores it passed 216 times. It took 51 copies on 24 cores, half of those shared with spinning processes, to make it fail 19 times in 494.
- **Cause.** The test was wrong. A leaf splits after the writes that filled it are acknowledged, and the test asked for its move at once. In all 19 failures, and in no other run, all forty keys had moved to the group that was then killed. So the refusal of "all keys" was right.
- **Fix.** The test waits until the leaf that it moves has split. Its demands are the same. Under the same crowding it passed 498 times in 498.

## One busy edge stayed too long to fill nine machines evenly

- **Symptom.** `a_single_edge_goes_round_the_machines` failed once in CI on a crowded box. In 120 s the machines' bytes never came near their mean.
- **Reproduced** with four copies of the test at a time, on four or six cores that they shared with busy loops. One of 8 failed before edges waited out overloads, and one of 4 after.
- **Wrong guess.** We suspected handicaps and probation. The leaders' traces showed neither.
- **Cause.** A stay grew with the rate, to pay for the clients' new connections. When the crowding eased, the load rose to 22,000 a second and one stay lasted for over a minute. A round of the
  cluster takes three. Cold data was not copied meanwhile, since the edge was expected to even it out. The wait during overloads then made it worse: on a shared host every machine waits for cores, so
  the edge stayed although its leader was idle for a quarter of the time.
- **Fix.** A client keeps its connections, so below 64 machines the rate counts in proportion to the cluster's size (`a_busy_edge_soon_goes_round_a_small_cluster`). Edges wait out an overload only
  while their own leader's requests queue (`waiting_for_cores_is_no_overload_while_the_thread_keeps_up`). Under the same crowding none of 16 failed, and the slowest took 37 s.
- **Left.** Some runs before the fix passed because cold data moved in a sudden burst. We suspect that one low reading of a machine's growth removes the allowance for what edges will even out.

## Two tests that a slow computer fails

`fixed/341-flood-before-finalize.py harmless` demands that a flood of deletes of live keys does not end a backup in format 9. It failed in a crowded run of CI, and then in six runs of six on that computer, with three builds of which one had passed CI.
It then failed in a quiet run too. It passes only if the increment follows the flood within a few seconds. After that the flood's empty leaves have been merged, and the increment is refused, which loses nothing.

| Live records that keep the flood's leaves apart, and a wait of 6 s | The increment |
|---|---|
| None | Refused. The flood then shares a leaf with expired keys, and format 9 cannot tell what went from it |
| Below the flood, in three runs | **Refused, which is a fault.** We infer that the last leaf covers the note at `LAST_DROPPED`, which `has_lost` takes for an expiry |
| Below and above it, in two runs | Made |

The case now has the last row, so it no longer depends on time. It no longer demands the first, and nobody else has checked that change. `has_lost` now passes over that note, which mends the second row.

`fixed/514-index-group-is-copied-slowly.py` failed in the same run, and took 5 or 6 s of its 15 by itself.
