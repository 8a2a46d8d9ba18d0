# Checking the promises of format 8

Restart quorums, `fork`, receipts, named clusters, the upgrade, conditional writes and resumable copies each came with edits to [tools/audit](../tools/audit/README.md), which nobody had run whole since.
A checker who wrote none of that code ran it with seed 81347. [docs/promises.md](../docs/promises.md#verdicts) has the verdicts. The programs were release builds with `opt-level` 2 and no LTO, on sixteen cores of a busy box.

## The list

D99 to D120 are new. The marks K1 to K12 and the old verdicts moved to [promises-to-60e59e1e](promises-to-60e59e1e.md). Two promises became stricter:

| Id | Old | New |
|---|---|---|
| D51 | "A misspelt setting stops the node." | "A misspelt or malformed setting stops a node or a proxy with exit 2." |
| D53 | Said nothing of copies | Adds "It refuses a copy of a disk." |

## The runs

| Commit | Stories | Result |
|---|---|---|
| `3e73f1c4` | 12, then stopped | Starved: the audit had 5.7 cores, and 104 of its threads waited for one. It showed the crash below. Scans took 6 s in `upgrade-tls` and 12 s in `zones`, with right answers. It was begun again at a higher priority, with the same seed |
| `3e73f1c4` | 106 | 2,192,634 operations, 706,584 acknowledged writes and 1,702 faults. Eight stories failed, and all are explained below |
| `f4ef4b87` | `thousand`, and 13 that were new, mended or used the mended recorder | 293,187 operations and 164 faults. All held |
| `3ff2e6ab` | 32: power cuts, chaos, old disks, recoveries, forks, receipts, upgrades, copies and conditions | 755,896 operations, 243,802 acknowledged writes and 477 faults. None failed. The two stories of case 2 were left out |

## What failed

| Story | What happened | Verdict |
|---|---|---|
| `proxies-tls` and `upgrade-tls`, when starved | Four nodes panicked in `Session::seal` after a TLS record that could not be decrypted. The recorder probably sends one when its deadline passes before its greeting. `53923e61` has the fault too | A bug (D98), fixed in `6e8017a0`. `damaged-records` failed before that, and holds since |
| `founders-leave` | Of three founders one is dead, three machines join, and the other two are drained. The drain waits for the dead one and advises draining it. That exits with 3, saying falsely that the roster's leader cannot be reached. `53923e61` ends the first drain | A bug (D42), fixed by `e7b58307` |
| `hidden-recovery-trusted`, once | Old members and a restored image elected a leader of the roster's group | [Bug 130](bugs/130-old-members-take-over-the-roster.md) (D58) |
| `old-majority-cut-off`, `remains-of-a-running-majority` | Stale answers, and 353 and 335 acknowledged writes were not in the cluster. The second saves the remains, which had all 411 missing keys | Case 2 of the fault model |
| `thousand` | `local up` got no greeting from one node within 5 s, while other stories and reproductions shared its cores | Probably starved, though no wait was measured for that node. It held when it ran alone, at `f4ef4b87` |

## Replaced tests

- `last-megabyte` named no cluster, so all its requests were denied. It now names it, and is otherwise unchanged.
- The recorder's gRPC client retried an expired put for nine seconds, which `upgrade-tls` counted as not served. `f4ef4b87` mends that.
- `two-copies` also demands that `vouch` refuses the copies. Every story that stages no rollback and no running majority also demands that receipts raise no alarm (D102).
- Three new stories were wrong at first. `interrupted-init` ran the second `init` before the nodes listened. `interrupted-copies` sent a delete before its sources had elected a leader. `odd-input` expected `--extra-fields` to settle a file with no header,
  whose message asks for a header, and it now tests both files. `hidden-recovery` first had only the form that is now `hidden-recovery-trusted`.
- A `put` of `53923e61` exits with 2, and not 3, when a new node refuses an expired key. So the old clients of `upgrade` keep to depots with no retention.

`conditions` held at `3e73f1c4`, so its 4,885 writes missed the wrongly failed condition that `640c93e9` then fixed.

## The outside reproductions

At `3e73f1c4`, all twenty of the latest reviews passed, and so did the ten controls that were run. Of the 57 older cases of lost data, 25 did not pass:

| Cases | Why | What tests it now |
|---|---|---|
| 5 | They grow a cluster of one, which is refused | `lone-copy` |
| 10 | They accept a loss on one machine of three, for which `status` now advises `fork` | `fork-with-failing-reads`, `fork-without-the-volume`, `rivals`, `remains`, `member-returns-in-time`. Four have scripts instead: a hung read (`rule11-fork-beside-reads-that-hang`), a merge over reverted values (`rule11-fork-of-older-values-says-so`, beside the process test of what `restore --merge` says), and successors of one and of two members (`rule11-successor-of-one-takes-no-keys`, `rule11-second-member-of-a-successor-has-the-last-writes`). The last two need six machines, since three no longer accept a loss. All four passed with no change to the product, with ten timings |
| 1 | It vouches for a copy, which is refused | `two-copies` |
| 2 | Their client names no cluster, and crashes | `revoked-proxy`, though not with a machine's own session |
| 1 | It compares a gRPC answer that has new fields. With that mended **the fault shows:** an unnamed caller of a trial is served by the next cluster at that address, as the guide admits | `moved-hosts`, for nodes that are no trial |
| 1 | The drain above does not end | `founders-leave` |
| 3 | They did not find the rules of the alerts. With their path, all pass | |
| 1 | A leaf does not move in time. It sets no trap at `53923e61` either | |
| 1 | Its trap depends on timing. It passed at `f4ef4b87` | `lost-files` |
