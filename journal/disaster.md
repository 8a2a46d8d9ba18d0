# A disaster on a thousand machines

**The problem.** With a tenth of the machines killed and a zone cut off, `rightlink-torture --disaster` passed, but took 23 s to get its probes served on 1,000
machines, and half of its workload failed. We did not know why. Each figure here is of one run. Real processes had their files in memory, on a box of 32 cores
that others were using too.

## What it was

First the test had to say which of the failed requests were for healthy ranges (`crates/torture/src/toll.rs`). The same disaster was also put in the simulator,
where processor time is free (`crates/sim/tests/sim/disaster.rs`). There the old code served 5,060 of 5,061 healthy requests on 300 machines, nearly all within
300 ms. So elections were not slow, and clients did not wait long on machines that were cut off. Three other things showed.

1. **Nearly every machine surveyed every group**, and began again for each dead group that it met. On 1,000 processes, 383 of the 602 spared ones did. The box had 261,000
   TCP sockets, and 2% of its time was idle.
2. **Three machines in the zone that was cut off could refuse a healthy range** between them. That is [a bug](bugs/unnumbered.md), and has nothing to do with speed.
3. **The lost groups have more than their share of the load**, since the test kills the fullest on purpose. A fifth of the groups had 43% of the requests in the simulator, and a third
   and two thirds in the two last runs on 1,000 processes. And a scanner that waits for a refusal cannot send its next request.

Once the first was cured, counting messages by kind showed a fourth. Five seconds in, the missing are reported. Each report made a new edition of the roster, and
each machine told all its neighbours of each: 67,000 announcements in one second on 300 simulated machines, where gossip is usually 1,350.

## What we chose

- **One survey for all** (`routing/survey/`). A machine asks its *elder*, a machine 2ᵏ places before it in the roster, and only one with no elder that answers makes a survey. Its
  call floods the overlay and the reports return the way it came, so it needs no new link. Findings are kept for 200 ms at each step. Groups that were silent in the last
  survey start no new one. Since a mistake is now cheap, a silent group is no longer given two more seconds in a large cluster.
- **A machine says when none of its own groups has a majority**, and a client counts five such refusals as one.
- **Reports of the missing take the same tree** (`cluster/liveness_reports.rs`), and a machine sends at most 40 announcements of the roster a second.
- A group that is down is asked after only while it is wanted.

We thought of two other designs, and built neither. Flooding every group's holdings to every machine needs no tree, but each machine would then take in as much as the
surveyor does. Letting everyone ask a few fixed surveyors is simpler, but gives those a connection to every machine.

| | Before | After |
|---|---|---|
| 300 simulated: spared machines that began a survey in the first second | 117 | 2 |
| Their envelopes a second, in the second, fourth and fifth seconds | 627, 597, 477 | 331, 189, 231 |
| 1,000 processes: spared machines that surveyed | 383 of 602 | 1 and 1 |
| TCP sockets on the box, a few seconds in | 261,000 | 34,000 |
| Healthy requests with a timeout of 300 ms that failed | 1,545 of 3,258 | 25 of 7,667, and 253 of 3,076 |
| Those with a timeout of 2 s or more | 23 of 10,472 | 0 of 26,530, and 4 of 10,527 |

The simulated figures are from before the changes to the roster's messages, and the corrections below. The run "before" took 5 s to serve its probes, not 23, so it does not
reproduce the worst that we had seen, and that the same cause was behind the 23 s is an inference. The last 4 failures were refusals of requests sent in the first second. We did not find
out why. One or two like them showed in each run on 300 processes.

## What went wrong

- At first a dead group was left alone 250 ms after it was last wanted. In the one run with that, clients were refused 2,837 times where they had been refused 15,062 times, and 20,160 of the
  workload's 75,000 requests failed, most without being sent. Our reading is that a refused scanner came back just too late, and waited for a new round of questions each time. With 600 ms, 9,098 failed, and
  half of the refusals took under 75 ms. The two runs lost different groups.
- At first the 32 earliest machines all handed in reports. The most sockets on one machine, with a tenth of 1,000 killed and started again, went only from 131 to 103. With one root it is 51, as when idle.

## The verdict

The old one sent its probes only to spared machines, and again until they succeeded. All that stays, and two demands are new. Neither is a time limit.

- Once every group with a majority has a leader, no request for one may be given up with time to spare, whichever client sent it. The probes are also sent by a client that knows every machine.
- At most 16 of the spared machines may have made a survey.

The old code failed the second on 120, 300 and 1,000 processes, and the first on 300 and 1,000. Requests that time out are counted and printed, and not judged. The simulator's test, in which time
is exact, allows no healthy request to fail at all.

## Late refusals were taken for a long queue

At `0fd94a70` the disaster on 300 processes failed in both of two runs on a quiet machine. Clients with a timeout of 300 ms refused 12 and 9 requests for healthy ranges, unsent, in the second after the fault.

A client measures a connection's pace once an answer comes after its deadline, and then refuses what that pace would not serve in time. It counted the answers to requests that had waited for a stopped group, so a dead range looked like a queue that all ranges share.
`BUSY`, `UNAVAILABLE` and `UNKNOWN` no longer count toward the pace, unless the machine says that its queue is long. One test of bug 89 that was expected to fail, of a healthy range beside a stalled one, passes with that change.

The next three disasters refused nothing for a healthy range. That is weaker evidence than it looks: placement differs between runs of one seed, and these sent over twice as many requests to healthy ranges as the two that failed.
The brake is that of `53923e61`. We did not find why the disaster passed there.

## Timeouts were taken for refusals

One run in CI failed with four writes that were "turned away", with 13 ms of their 300 left, because "the request's time ran out during the search". We first put that down to a dead range that held up a healthy one.

The judge was out of date. It took a request for timed out only if it had under a millisecond left. Since the fix of [bug 303](bugs/303-last-attempt-is-unanswered.md), a machine gets nine tenths of a write's timeout, and the client then refuses the write and does not leave it in doubt.
The judge now also counts a write as timed out if it ends in its last tenth, and no machine has said anything but `BUSY`. The earlier client kept such a write until its deadline, so the same requests are judged as before that fix.

## The last refusals came from machines that were cut off

The simulator's test allowed no failure, and had none. But it did not look at waits. With 60 machines, up to 18 requests for healthy ranges in each run took over a second, and the slowest 1.8 s, which is 50 ms short of the time at which a client refuses. Their traces showed three things.

1. **A machine that was cut off kept a request for up to 1.2 s.** It knew after 300 ms that it heard no majority, and went on to survey its own zone. Its clients did not take it for silent, since it answered their other requests with refusals.
2. **The client then asked another machine of that zone,** although it knew of sound ones, and waited as long again.
3. By reading, **such a machine could refuse without saying that it may be cut off.** A search gives a group up after 450 ms. A machine gives its mates up after 300, but that is four times as long while it is quiescent on a crowded computer, and up to 3 s longer if they have run late. The failed runs were all on crowded computers, and the refusals were of the first second.

Now a machine that may be cut off *sends back* every request that would have to wait for a leader or a survey, if the request names a group. Such a client has a route, and so knows other machines. It passes over all that have said that they may be cut off, and pays nothing for the retry.
If there are no others, it leaves the group out, and gets the whole search as before. That matters, since a machine whose own mates are dead is not cut off, and may be the only one that its client can reach. A search that waits also ends quiescence, and only a mate that was heard just now counts.

| 60 simulated machines, seeds 1 to 4 | Before | After |
|---|---|---|
| Requests for healthy ranges that took over a second | 5, 2, 3, 5 | None |
| The slowest of them, s | 1.81, 1.19, 1.16, 1.34 | 0.71, 0.30, 0.73, 0.31 |
| The median refusal of a dead range, ms | 490 to 522 | 3 to 4 |

The waits of 0.7 s are for keys that had just left a group which then died. A search turns to the survey only once that group counts as down.
A flag in the request would have done as well as the group's name, but every request would have had to carry it. A notice from the machine to all its clients would have broken the rule that each request has one reply.
