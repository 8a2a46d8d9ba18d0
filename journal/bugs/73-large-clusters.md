# Bug 73: what large clusters refused, and their restarts from the root

Status: partly fixed

## How it showed

Our own large runs showed four things, and nobody had reproduced any of them.

1. Under overload, searches restarted from the root: 427 in one run on [300 nodes](../three-hundred-nodes.md), and 52 among 300 million requests on sixty machines.
2. Once, 203 of 600 first lookups through emptied machines failed on [1,000 nodes](../many-light-nodes.md).
3. 300 nodes refused 0.012% of a full load, and far more after a busy host failed.
4. Once, `local up` failed at once for no known reason.

## Restarts from the root

**Cause.** The simulator shows them as soon as edges move while syncs take 300 ms, or while 60 machines share one core. A leaf is then between two groups for more than half a second. A search that had its forwarding fact asked the
receiver only during the first half second of its own life, which queues alone could use up. After that it forgot all that it had tried, and asked the leaf's ancestors again, which knew less than it did.

**Fix.** A search that has followed a forwarding fact keeps its trail, and asks the receiver again (`routing/search.rs`). It still turns to a survey after three fruitless rounds, in case the giver is down.
With 18 machines on those disks and 24,000 requests from clients that keep no routes, the restarts fell from 3,010 to none, and the most hops of one request from 93 to 56. About as many requests ran out of time as before, since the leaf arrives no sooner.
We cannot say that this was the only cause in the large runs, which we have not repeated. A search still begins again if it has no lead at all, as just after a whole cluster has restarted.

**Tests.** The script `rule4-search-outwaits-a-slower-handoff` and `sim/tests/sim/slow_handoffs.rs`. Without the fix they count 3 and 32 restarts.

**Cost.** None that we know of. No format or message changed.

## What is left

[Later runs on separate machines](../peak-on-separate-machines.md) traced refusals at full load to hosts with steal time. The rest of this part is from before them.

We tried to show the second and third in the simulator, and at first **could not**.

- **First lookups.** A sixth of the machines were emptied, and 3 s later 600 old keys were looked up through them. None failed on 60, 120 or 300 machines: after a light load, on too few cores, or with syncs of a second.
  But a simulated machine that is emptied still has a roster, so this does not try the joining of a real one. `tests/known-issues/73-cold-lookups-fail.py` does, on 60 nodes, and has never failed either.
- **A host that fails at full load.** Eighteen machines, whose peak was about 20,000 requests a second, lost the power of their busiest at 6,000, 12,000 and 18,000. No request failed, then or when it returned.
  At 22,000 and 26,000 they refused requests before the failure too, and at 26,000 what they served fell to 12,700 a second after the machine's return, which we have not explained.
  The simulator has no limit on a host's network, and its clients are pipelined. The real scanners sent one request at a time, and refused what they could not send in time.

We did not look into the fourth.

### A host with several machines

`known_73_*` in `sim/tests/sim/host_failure.rs` was expected to fail. With the planner and [the windows](../windows.md) together, none of its 100 seeds shows the bug, and it is an ordinary test of eight. The slowest answers after the fault take 1.5 to 3 s. Eighteen machines are slowed until 1,700 requests a second is near their peak, and then six of them lose power together: the busiest leaders that share no group.
A seed counts only if requests fail within 8 s, none fails in the same run without the fault, and the survivors serve the whole load 20 s later. Seven of the first 36 seeds did so. Three of them lost 1 to 5 requests,
and the others 558 to 3,365, over as long as 20 s. With three machines on the host, four of 40 seeds did so.

We have not found the cause, and cannot say that it is that of the large runs. These machines are so slow that the p99 is often a second or more before the fault, against a timeout of 5 s, and some seeds fail requests with no fault at all.

## An independent reading

A second reader took the fix out, and saw `slow_handoffs.rs` count 105 restarts. By its reading, a search that keeps its trail still ends after 1.2 s, pauses as long between rounds, and turns to a survey after as many, so it holds its place no longer than before.
It did not look into the fall in goodput after a machine's return, which may be [bug 84](84-overload-during-handoffs.md).

## The size of the roster

A reader of [bug 93](93-old-copy-of-a-retired-group.md) measured that a roster of 1,000 machines with every ending in use could pass the 1 MiB request in which a recovery sends it. A machine would have refused that request, and the recovery could not have gone on.

**Fix.** Only the latest 512 endings keep 32 terms or more, and older ones keep four (`roster/identity/endings.rs`). An ending with fewer terms accounts for fewer replicas and for no others, so this can only keep a replica that would have been dropped.
The request that notes a salvage could pass 1 MiB too, if nearly all groups of such a cluster were lost after tens of billions of entries each. It is now sent for 512 groups at a time, all before any leaf is adopted. No caller has a larger limit than before.

| Request, on 1,000 machines | Before | Now | Test in `roster/identity/endings.rs` |
|---|---|---|---|
| `KeepRoster`, with every ending in use | 1,119,854 bytes | 494,398 | `the_roster_of_1000_machines_fits_a_frame` |
| The same, with 2,064 groups lost, and as many revoked names and ranges at risk as the roster takes | over 1,450,000 | 855,623 | `the_requests_of_a_recovery_of_every_group_of_1000_machines_fit_a_frame` |
| `NoteSalvage`, for those groups | 1,075,108 | 266,783 at most | The same |

These tests encode the requests. We have not run a recovery of that size.
By reading, nothing else that carries a roster is near a limit. `Found` and `Draft` carry a first edition, which has no endings. A reply may have 16 MiB, and a large envelope between machines goes in pieces.
The log, the store and the identity file take a roster of any such size.

**Cost.** Only clusters of more than 224 machines keep more than 512 endings. There, a returning replica that has missed four terms of a group with such an old ending is kept for an operator, where it took 32 before. No format changed.
But every machine trims the endings for itself, so in such a cluster two versions of the program would hold different rosters under one edition.

An independent reader, who only read the change, found no way for a shorter ending or a salvage that is noted in parts to account for a replica wrongly. If a run notes more than 512 groups again, the shortened endings
do not match the new ones and are added once more. That can push out a group's first ending, so that its replicas are kept for an operator.

**Limits.** The roster still grows with the number of machines and the length of their addresses, which were 34 bytes here, and by up to 15 bytes for each group that was ever lost.
