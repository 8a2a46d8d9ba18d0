# Bugs

Each bug that testing found in the store, oldest first.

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
group had no leader for good. Found by reading, and staged in `sim/tests/restarts.rs`. Fix: only voters' logs set the goal. A learner whose promotion is in the
log counts as a voter there, so a leader now also sends learners only what it has synced.

## An old disk could make a group of one again

The groups of a machine that joins begin with that machine as their only voter. Restored from a copy of that time, and
with no mark after a reboot, it had no witnesses, was proven at its first tick and elected itself beside the real
leader. Found by reading, and staged in `sim/tests/restarts.rs`. Fix: a sole voter also needs a report from every member that the roster lists. A copy so old
that its roster lists nobody else still cannot be told from a cluster of one.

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
is more than a minute ahead. Found by reading, and staged in `sim/tests/restarts.rs`. Fix: a checkpoint at least every 20 seconds.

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
