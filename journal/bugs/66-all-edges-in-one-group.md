# Bug 66: every depot's edge could sit in one group

Status: fixed. [One planner](../one-planner.md) has replaced the rules below, and closed [what they left open](#what-is-still-open).

## How it showed

An outside review ran 3,000 operations a second for 200 depots on twelve machines, and killed two of them. No depot could store a new scan, although ten machines were up.

## Cause

A leader [gathered](../gathering-edges.md) edges until it had 24,000 requests a second, and only a cluster of 100 machines or more kept several leaders active. Taking the gathering out would not have been enough.
A new cluster begins with every key in one group, and nothing but overload divided its edges. Nor would several leaders have been enough, since six groups share the same three machines.

## Fix

Balancing now counts what the loss of each *pair* of machines would stop: the requests at the edges of all the groups that have both (`cluster/load/placement/exposure.rs`).

- While a pair has clearly more than a third of them, its groups give edges to groups of other machines, for as long as that is a clear gain.
- No edge is gathered beyond that third, and edges do not move on to machines that would be clearly more exposed than both that and the giver's.
- Reads of old keys are left out of the count. One much-read old leaf would otherwise make all the edges look like a small share.

Edges still leave a group that has lacked a member for five seconds, whatever that does to the shares, since any sound group is safer.

In the simulator, with equally busy depots, the worst pair came to hold this share of the edges:

| Machines | 4 | 5 | 6 | 7 | 9 | 12 | 30 |
|---|---|---|---|---|---|---|---|
| Share, in percent | 57 to 62 | 45 to 47 | 50 to 52 | 40 to 42 | 35 | 35 to 41 | 32 to 35 |

## What it does not do

- It divides requests, and not depots. It does not see an edge that is written less than about once a second, and its margin for noise grows as the load falls. [Quiet depots](#quiet-depots) have a rule of their own.
- Two groups can choose the same machines at the same moment. The excess is dispersed again some seconds later.

## Tests

`sim/tests/sim/dispersal.rs` has five tests. Three fail without the fix, and two without the repairs below. `tests/known-issues/fixed/66-light-load-in-one-group.py` is the case that first showed the bug.
Three tests that demanded a single leader were [replaced](../replaced-tests.md#edges-are-dispersed-bug-66).

## Cost

- **Speed.** From four machines up, a load below about 72,000 operations a second has up to four active leaders where it had one to three, so its batches are smaller. Placement among three machines is unchanged. We have not measured what that costs in processor time or latency.
- **Handoffs.** Each active group's edges move on by themselves. So that a light load makes no more handoffs for that, dispersed edges stay for five minutes, and a young cluster's disks are uneven for longer.
- **Disks.** Where every set of three machines has edges, they seldom move on, and unequal depots are evened out by copying cold data. In the test of nine machines the fullest disk had 1.38 times the mean.
- **Protocol.** A group's report has a new field, `old_reads`, and an offer has a new reason, `Disperse`. Neither is stored, and the format's number stays, but this build cannot run in one cluster with an earlier one.

## An independent reading

A second reader ran clusters of 4 to 30 simulated machines, with and without zones, under a steady load and with a dead machine. On four and six machines it also tried a nearly full disk and a hung one. No request failed. It found two faults that the fix had caused, and repaired both.

- **Among four or five machines, edges stayed in groups that lacked a member,** in all 16 runs. Edges moved on only to an idle leader, and now every leader had some. They may now leave such a group for any sound one that has room.
  A group that lacks a member also no longer waits to be gathered by a leader that has too little room. The test is `dispersed_edges_leave_the_groups_of_a_dead_machine`.
- **Dispersed edges moved on too often.** A group's stay grows with the number of its edges, so each part of a dispersed load left sooner than the whole would have. In five seeds, 20 steady seconds had 2 to 21 handoffs, and now have 0 to 3.
  The test is `dispersed_edges_stay_as_long_as_gathered_ones`.

With eight unequal depots on four or five machines, balancing had not always come to rest after 25 s: the next 40 s had up to 15 handoffs.

**Quiet depots were still open.** On twelve real nodes, 16 depots that each stored a scan every two seconds were all in one group after 40 s, and two deaths stopped them all. With scans of 2 kB, cold data had taken them to four sets of machines by then.
The other ranges keep serving, so this keeps the letter of the promise, but it is the harm that the bug describes. [The next section](#quiet-depots) has the fix.

A third reader saw two tests of `dispersal.rs` fail without the two repairs, and four without the whole fix. In 24 simulated clusters of 4 to 7 machines it killed a machine, cut its power or cut it off. No request failed, and after 25 s no edge was in one of that machine's groups.
[Two tests of gathering depend on their seed](../replaced-tests.md#edges-are-dispersed-bug-66).

## Quiet depots

Each leader now also remembers its last 512 writes, whatever their age, and at most one a second of each depot (`replica/balance/trickle.rs`). It reports their rate, the group's *trickle*, and those are added up for each pair of machines.

- A group with fewer than 100 writes a second, whose pair has clearly more than a third of all trickles, gives leaves to the quiet group whose machines are least exposed. A leaf that several depots share is first cut between two of them.
- A decision takes at least 48 writes since the group's last move, the last of them just now. So an idle cluster makes no such move. Each must be a clear gain, so a steady load comes to rest.
- Only a place to which writes keep returning is moved. A single depot stays where it is.
- Between quiet groups, neither gathering nor moving on may undo this. Nor may it undo the dispersal of requests.

In the simulator, with one seed each and the default leaves, the worst pair of machines held so many depots:

| Machines, depots, inserts a second | 20 s | 60 s | 3 min | 10 min | Handoffs in all |
|---|---|---|---|---|---|
| 12, 16, 8 | 8 | 4 | 4 | 4 | 3 |
| 12, 16, 1 | 16 | 10 | 6 | 6 | 2 |
| 4, 16, 8 | 16 | 12 | 9 | 9 | 5 |
| 12, 200, 20 | 106 | 54 | 54 | 54 | 3 |
| 30, 100, 10 | 50 | 31 | 31 | 31 | 3 |

Of 15 such clusters, none made a handoff in the second minute after its writes had stopped. On twelve real nodes, two deaths stopped 7 of the 16 depots, where they had stopped all.

Two simpler versions failed. When every write counted, one depot with ten writes a second left 16 quiet ones in one group. When busy groups were left out of the sums, a load of 200 a second on five or six machines was moved to and fro.

**What it does not do.** Quiet depots that share a group with a load of 100 writes a second or more are dispersed only once that has moved on. Beside a depot with 300 a second, the worst pair had up to 16 of 17 depots in the first 90 s, and 5 to 11 afterwards.
Keys that name no depot are dispersed by their writes, and not by depots.

**Tests.** Five more tests of `dispersal.rs` fail with the trickles turned off, and `a_single_quiet_depot_is_not_dispersed` guards the other side. `tests/known-issues/fixed/66-quiet-depots-in-one-group.py` is the case that showed it.

**Cost.** A quiet cluster makes a few handoffs of single leaves, during each of which that leaf's requests wait. A leader keeps up to 512 keys, and looks once more at each window's samples; we have not measured that.
A group's report has two new fields, `trickle` and `is_quiet`, and an offer has a new reason. None is stored, but this build cannot run in one cluster with an earlier one.

## A reading of the dispersal of quiet depots

On twelve real nodes with 3,000 operations a second, two deaths stopped 73 of 200 depots, and the story `one-basket` held.
The reader also ran ten simulated minutes of ten writes a second on 4, 5 and 7 machines. With three depots, nine depots or five fixed keys, all handoffs were in the first 100 s, and there were at most three.
A caller that moved to four new depots every minute caused up to 21 handoffs and as many cuts, which is one for about 300 of its writes. No request failed.

## What is still open

With one depot at 300 writes a second and 16 at one every two seconds, on six machines, the worst pair held 16 of the 17 depots at every look from 60 s to 240 s. That is where balancing comes to rest.
The dispersal of requests leaves the busy depot alone on three machines, and a trickle may not move to machines that have more than a third of the requests.

That keeps the letter of B7, since the one other range serves. It breaks what the operator's guide says, that quiet depots are dispersed, and it is the harm that this bug describes.
`known_66_*` in `sim/tests/sim/dispersal.rs` demands that a third of the depots outlive any two machines, and is expected to fail.

Two changes were tried, alone and together, and neither is kept:

- **A busy group gives away its quiet depots too.** On twelve machines the worst pair then had 9 depots after 15 s, and not 17, but later up to 12. On six it still had 16.
- **A trickle may move wherever it adds no clear share of the requests, and their dispersal may not undo that.** On six machines the depots were then moved to and fro, with about twice the handoffs, and the worst pair had 10 to 16.

The two measures, requests and depots, disagree here. A fix probably has to replace them with one.
