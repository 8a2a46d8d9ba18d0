# A partial answer that the audit took for a wrong one

**The problem.** The story `parcels-in-motion` once broke D131 on `49cb1986`, at its last `where old`. It demanded exit code 0 and 24,000 lines in one check, and kept neither. 35 repeats held, and a third of all repeats could not move an entry.

**What we read.** The scans of `old` are indexed before any fault, so a wrong answer needs a lost entry, a skipped page or a lost record. We read each path that drops entries (`switch`, `take_over` and `make_way_for_records`), and each notes the loss, which makes answers partial. We also suspected a false `RolledBack` for the receipt of a group that retires during the lookup, but a sealed group gives none.

**What we ran,** on the debug build of `49cb1986`, on a crowded computer.

| Runs | Result |
|---|---|
| 28 of the story, keeping the last answer | 26 got that far. All were whole, in 1 to 5 s |
| 8 with two callers that repeated `where old` throughout | In every run both got exit code 3 after 31 to 44 s, **with all 24,000 scans**. The reason was "the index is behind" or "keys are moving between two groups". No answer with exit code 0 lacked a scan |

**The cause,** by inference, since the first run's answer is lost. The lookup has 375 pages. Each asks every group whether the index is complete, and all share one timeout for waiting. The burst leaves the index behind for tens of seconds, and a group that retires after the last drain leaves a gap at each handoff. If either lasts into the last lookup, it is partial, and says so. D131 allows that, so the story's check was wrong.

That a later page proves completeness again is a needless cost, which belongs with the cost of asking every group at all. So does the lag (bug 506).

**Why no entry moved.** The story's four probes lacked the byte for the parcel's length, so they all lay in the index's last leaf. With true probes, 4 of 36 runs still moved nothing, since the planner need not. Up to five bursts did not help either: one run of three moved nothing, and another left the index too far behind. The story now offers entries to other groups itself, with the hidden command `rightlink move`.

**Replaced tests.** The one check became three. Every lookup of `old`, which a thread now repeats under the faults, must have all its scans or exit with 3. The index must catch up once the faults are over. The lookup must then be whole. On a starved computer the story can still end with too few whole lookups, and says that it has shown nothing. It did so twice on four cores with the source of `8de2145d`, and held in two runs of two on the idle computer, with 544 and 713 whole lookups.
