# Layers, and a shorter CI

At `53923e61` one cycle of imports held 142 of the protocol's 210 files, and CI took 26 minutes. Both slowed every other change.

## The move

A script moved the files of `protocol`, `server` and `disk` into layers, and gave some types the field's own names (`24e97954`). The simulator's full traces of 100 seeds, 9.66 GB, were the same before and after but for those names.
`tools/layers` now fails if an import points upward. The fields of `Env` were gathered by subject, and so were the operators' requests and the lists of encoded types, which nearly every change had to touch.

## A crate for clients

`rightlink-client` depended on all of `protocol`, and so on Raft.

| Option | Verdict |
|---|---|
| Lift only the ids and the routing, and make operators' requests a trait | Not built. `Client::admin` and the roles in `access` both name those requests, which in turn hold rosters |
| Lift the three lowest layers whole, as `rightlink-core` | Chosen. Only `RequestQueue` and one rule about seats had to move down with them. The price is that the client builds the roster's planner, and that more items are public |

The lift left the roster's pinned effects behind in the old crate, and their test failed until `a1d7435c`.

## The size of each family

Lines leave out tests, and a family is the folders of that name in `core`, `protocol`, `server` and `disk`. The other rows count `core` and `protocol`.

| | After the move | At `0fd94a70` |
|---|---|---|
| Identity | 5,966 | 7,275 |
| Recovery | 2,173 | 2,639 |
| Liveness and health | 1,229 | 1,237 |
| Admission and pacing on a machine (`overload/`) | 1,076 | 1,146 |
| The client's routing and brakes, now with the feed's reader | 3,486 | 4,067 |
| Placement (`replica/balance`, `cluster/load`) | 2,746 | 2,793 |
| All lines | 35,116 | 41,762 |
| Constants; those that are durations | 540; 189 | 588; 204 |
| Fields of `Env` | 37 | 27, by grouping and not by removal |
| Files in the largest cycle | 25 | 27 |

We expected the new identity design to shrink its family. It grew by 1,300 lines: tokens and renewals went, but the electorate and receipts came, and format 7's restart check must stay for the rolling upgrade.
The replacements of [the brakes](windows.md) and of [placement](one-planner.md) were still patches then.

## CI

`./test` builds once, and runs stages side by side in phases, so that the simulator never runs beside a test on real time. The simulator's 42 test programs became one.
`cargo test -p` resolves other features and builds again, so a stage runs the whole workspace through a runner that skips the other crates. `--workspace --test NAME` does share the build.

Running stages side by side exposed one hidden order. The known issues use the Python package, which the Python stage was still installing. It is now installed with the build.
Eight clusters of the process tests now run at once on 32 cores, and sixteen known issues, where four and twelve did.

| Run | Time |
|---|---|
| Before the identity work, with dependencies built, at a load average of 130 | 1,170 s |
| `f49dc6e6`, likewise, at 70 to 330 | 1,497 s |
| `0fd94a70`, from a clean clone on a quiet machine. [The disaster failed](disaster.md#late-refusals-were-taken-for-a-long-queue), which cut it short by about half a minute | 676 s |

In that run the build ended at 174 s, the tests that compute at 355, those on real time at 553 and torture at 651. The simulator's tests took 3,352 CPU-seconds, against 1,882 before the identity work.
