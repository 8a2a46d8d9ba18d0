# What a failover near the peak waits for

## The problem

Elections take a tenth of a second, yet [faults near the peak](windows.md#on-real-nodes) stalled requests for up to 2.6 s. `tools/measure-failover` gives each host cores of its own, and prints what was served in each tenth of a second.
When a zone of twelve nodes was killed under 280,000 pipelined requests a second, the next six tenths served 12, 21, 57, 65, 43 and 59% of the rate, and the stall was 1,199 ms. A silent cut of the zone cost less: 435 ms.
That was one run on a busy computer. By reading, the difference had three causes:

- A client that had lost a leader's connection sent all of that leader's requests to any other machine, to be forwarded. A search costs several times what a request does, on the threads that have the election to hold.
- A machine holds 4,096 searches. The rest were told to try again, and then waited for the retry budget, even after the new leader was known.
- Reads went on going to the dead leader's followers, which can only forward them.

## What was done

- **Four scouts go ahead** for each group, and the other requests wait for the first answer (`client/detours.rs`). A scanner has one request, which is forwarded as before. A client that alone is cut off from a leader pays one more round trip, once.
- **A retry to a new leader is free,** whatever became of the last attempt.
- **No read goes to a follower while its leader is silent or gone.**
- **The oldest requests are resent first.** They used to go in the order of their places in a table.
- **A client stops avoiding a machine once that answers without being on probation.** Silence counts as evidence, so a zone that returns from a cut serves ten seconds. Clients sent it no follower reads for two minutes.

We did not measure these apart. In the router's model, with answers that take 50 ms, the free retry alone shortens a wait of 752 ms to under 400.

## Figures

A quiet 32-core EPYC, built with 16 code generation units. Six nodes on 12 cores and a real disk serve 700,000 pipelined requests a second, and the busiest is killed. No request failed.

| | Longest stall, ms |
|---|---|
| Before | 46, 41, 36, 51 |
| After | 17, 24, 26, 24 |

The [517 ms](short-turns.md#the-second-sitting) of an earlier run was the longest stall of the whole run, with no warm-up, and we did not see its like.

## What failed

**Less patience with a leader that has stuttered.** Followers add eight times a leader's worst recent delay to their wait, so one that paused for 150 ms three times and then dies is waited for a second.
We tried twice the delay unless the follower runs late too. Then `machines_that_run_late_keep_their_leaders` had 2 elections, and `a_leader_that_runs_ever_later_is_not_deposed` had 7. An idle follower
is woken on time where a busy leader is not, so its own punctuality says little. The wait stays.
