# Layers, and a shorter CI

At `53923e61` one cycle of imports held 142 of the protocol's 210 files, and CI took 26 minutes. Both slowed every other change.

## The move

A script moved the files of `protocol`, `server` and `disk` into layers, and gave some types the field's own names (`24e97954`). The simulator's full traces of 100 seeds, 9.66 GB, were the same before and after but for those names.
`tools/lint/layers` now fails if an import points upward. The fields of `Env` were gathered by subject, and so were the operators' requests and the lists of encoded types, which nearly every change had to touch.

## A crate for clients

`rightlink-client` depended on all of `protocol`, and so on Raft.

| Option | Verdict |
|---|---|
| Lift only the ids and the routing, and make operators' requests a trait | Not built. `Client::admin` and the roles in `access` both name those requests, which in turn hold rosters |
| Lift the three lowest layers whole, as `rightlink-core` | Chosen. Only `RequestQueue` and one rule about seats had to move down with them. The price is that the client builds the roster's planner, and that more items are public |

The lift left the roster's pinned effects behind in the old crate, and their test failed until `a1d7435c`.

## The size of each family

Lines leave out tests, and count `core`, `protocol`, `server` and `disk`. The old files are counted where the move put them. A *timer* is a constant whose type has a `Duration`.

| Family | Its files | Lines at `53923e61`; `c352bc91` | Timers | What changed |
|---|---|---|---|---|
| Identity | the other `identity` files, receipts and quorums | 4,518; 6,204 | 21; 27 | Tokens and renewals went. The electorate and receipts came, and format 7's restart check stays |
| Recovery | `recovery/`, `ops/identity/`, and the roster's and the machine's parts of it | 3,265; 4,261 | 6; 6 | `fork` came. `endings`, `remains` and `roll_call` were not merged |
| Liveness and health | `health/`, `peers`, `overlay`, `leader_cache`, `lateness`, `liveness_reports`, `stall`, `group_peers`, `failure_reporter`, `beat` | 1,894; 1,885 | 47; 46 | There is still no single detector |
| How busy a machine is | the server's `overload/`, `pacer`, `ration`, `gauge`, `phases` | 462; 536 | 9; 13 | Stolen time and phases came. The inputs were not merged |
| Admission on a machine | the budgets, quotas and reserves of the listener, the machine and its replicas | 1,121; 1,443 | 4; 5 | The budgets were not merged |
| Brakes in the client | `flow/` and what it replaced, `backoff`, `pipeline`, `stuck`, `detours`, the retry budget | 764; 1,412 | 12; 14 | `backlog` and `trend` went, for [a window and a queue for each leader](windows.md) |
| Placement | `replica/balance/`, the rest of `cluster/load/`, and their messages | 2,624; 2,838 | 6; 8 | `trickle` and `exposure` went, for [one planner](one-planner.md) |
| Old formats | `compat/`, `extension/`, the roster's encoding, and the steps of an upgrade | 54; 945 | 0; 0 | [The rolling upgrade](rolling-upgrade.md) came |

| In `core` and `protocol` | `53923e61` | After the move | `0fd94a70` | `c352bc91` |
|---|---|---|---|---|
| Lines | 34,772 | 35,116 | 41,762 | 49,253 |
| Constants; timers among them | 539; 193 | 540; 189 | 588; 204 | 717; 232 |
| Fields of `Env` | 37 | 37 | 27 | 29 |
| Files that name `Env` | 76 | | | 97 |
| Files in the largest cycle | 142 of 210 | 25 | 27 | 28 of 331 |
| Assertions | 18 | | | 45 |

**We expected the merges to remove 3,000 to 4,000 lines, and no family shrank to speak of.** Three had mechanisms replaced, each by something larger that does more. The merges in the others were not tried.
`Env` has fewer fields by grouping, and not by removal. Only the cycle really fell.

A search for public names that nothing uses found no dead code. What is left of tokens, renewals, `trickle` and the old reasons to move is their places in the encodings of format 7, which must stay, and the reading of a token on an old disk.
`replica/apply.rs` still pairs replies with commands by their order, but asserts that each pair has one write id, and that neither is left over.

## Rigs and copies

The measuring tools, YCSB, the Python client's tests and the known issues start their local clusters with `tools/rig`. Two kinds of rig stay apart. Some known issues start each node by hand, in a mount namespace or under a group id of its own.
`tools/audit` gives each node a network too, and is copied out of the checkout to run.

A search for runs of six equal lines found one real copy in the product: a request's six defaults, spelt out over twenty times, which are now `Request::new`. The rest were in tests, or were lists of constants, variants and arguments.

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
