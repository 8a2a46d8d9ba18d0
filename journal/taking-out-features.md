# Keeping the fixes of the work after `d796e2ab`, without its features

**The problem.** The work that followed `d796e2ab` never became a release, because its last runs of CI each failed one test by chance. It had many fixes, tests and tidyings, and five new features. The next release only fixes bugs.

**The options.** We could go on from `d796e2ab` and make those fixes again, or keep the work and take the features out. The work was at hand, though without its history, so it is the one commit `8e973e91`. Each feature then went in a commit of its own. Revert them from the last to the first to bring the features back.

| Commit | Takes out | And with it |
|---|---|---|
| `b97ac6ec` | [The standby](standby.md) | The rounds of a shared backup, reading a link's changes side by side, `backup --drop-before` and the follower's unit |
| `7e576d0e` | [`may-reboot`](may-reboot.md) | `local up --zones` |
| `4294c15c` | [The libraries for Go and Java](go-and-java.md) | The sidecar. The Python module does not build at this one commit |
| `c257cc61` | [Arrow and Parquet](arrow-and-parquet.md) | `scan --backup` and `--keys-only` |
| `0f0c8cc2` | [Filters](filters.md) | |

Their pages in this journal stay, and link to files that are gone. A few small interfaces stay because a fix or a gain in speed needs them: `Client::place_edges`, a route's `neighbours`, and `utilization_percent` in `status --json`.

## Format 10 was not what that work took it for

That work went on changing format 10, which `d796e2ab` has since frozen. An independent test of the clients showed the result, as [bug 806](bugs/806-format-10-was-changed.md): one upgraded machine made every other panic at each start. These now wait for format 11:

- machines' capacities and groups' sizes in the roster, and the planner's use of them;
- the redo log of the index's entries;
- placing edges after a bulk load;
- the roster that a seed gives to a restarted machine;
- the flag by which a follower says that requests are queueing.

We found them by comparing the lists of encoded types with those of `d796e2ab`, and each new mention of format 10. Four checks keep it so. `format-10.txt` pins the types. A quarter of the seeds has a cluster that begins in format 10, and fails if it encodes anything newer. `effects.txt` has digests of the roster's histories in format 10, which the source of `d796e2ab` computed. And CI upgrades that program's cluster under load, and goes back.
