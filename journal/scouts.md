# What a failover near the peak waits for

## The problem

Elections take a tenth of a second, yet [faults near the peak](windows.md#on-real-nodes) stalled requests for up to 2.6 s. `tools/measure/failover` gives each host cores of its own, and prints what was served in each tenth of a second.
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
| `c39fcb38`, after 2 s of load. Time ran out after 18 of 20 | 31, 25, 23, 30, 27, 23, 27, 20, 22, 20, 26, 30, 33, 25, 23, 22, **248**, 25 |

The [517 ms](short-turns.md#the-second-sitting) of an earlier run was the longest stall of the whole run, with no warm-up, and we did not see its like.
The 248 is unexplained. Two other runs had waits of 155 and 66 ms before their kills.

Twelve nodes had one core for each zone, and their files in memory. Three such clusters ran side by side, each at 70% of the peak that a search had just found. A cell is **one run:** the slowest answer during the fault, and after its end, in ms.

| `c39fcb38`; faults of 5 s; none failed | Scanners, 51,000/s | Pipelined, 280,000/s | Proxies, 184,000/s |
|---|---|---|---|
| The busiest leader is killed | 70; 39 | 79; 255 | 69; 97 |
| Frozen | 310; 189 | 390; 301 | 300; 160 |
| Cut off | 312; 253 | 617; 93 | 349; 58 |
| Its zone is killed | 237; 51 | 209; 201 | 85; 220 |
| Frozen | 476; 146 | 343; 227 | 289; 155 |
| Cut off | 508; 142 | 334; 321 | 380; 258 |

Each zone's fault had a fresh cluster. **An earlier sitting was much worse.** Its search found higher peaks, and its three faults of 4 s struck one cluster in turn.

| Before the change → after it | Scanners, 56,000/s | Pipelined, 330,000/s | Proxies, 223,000/s |
|---|---|---|---|
| The leader is cut off | 2,534; 145 → 371; 173 | 1,221; 857 → 490; 113 | 380; 239 → 278; 408 |
| A zone is killed | 1,032; 4,521 → 185; 63 | 1,480; 1,606 → 194; **1,316** | 435; 535 → 134; 241 |
| A zone is cut off | 5,042; 3,657 → **1,312**; 517 | 2,801; 4,934 → **3,096; 4,449** | 979; 887 → **1,261; 4,036** |
| Failed in the whole run | 301 → none | 10,502 → **96,337** | none → none |

So the loss of a zone at 70% is on the edge. Two thirds of the cores then carry the load, and afterwards also bring the third up to date. In similar runs on a busy computer, they served 70 to 90% of the rate for seconds on end, before and after the zone's return.
We infer a shortage of cores, and not a wait, but have not shown it. The planner does not know that these nodes share cores, and the copies to a returning zone are the next thing to look at.

## What failed

**Less patience with a leader that has stuttered.** Followers add eight times a leader's worst recent delay to their wait, so one that paused for 150 ms three times and then dies is waited for a second.
We tried twice the delay unless the follower runs late too. Then `machines_that_run_late_keep_their_leaders` had 2 elections, and `a_leader_that_runs_ever_later_is_not_deposed` had 7. An idle follower
is woken on time where a busy leader is not, so its own punctuality says little. The wait stays.
