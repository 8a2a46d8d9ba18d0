# Rewriting the manual

At `e06e3247` the README and the manual had 337 KB in 29 pages. Each feature had added a page or a section, and each fix a sentence. The watermark was explained in four places, safe retries in three, and an operator's pages
used the terms of the design. Someone who wanted to use and run a cluster had to read eight pages and 77 KB.

| Option | Verdict |
|---|---|
| Shorten each sentence | Not tried. The prose was dense already |
| Keep the pages, and delete what is repeated | Not tried. Most of the bulk was rare cases and constants, and not repeats |
| Write new pages, one for each kind of reader, and leave out what the help, the `.proto` files, `status` or a constant's comment says | Chosen |

The result had 183 KB in 20 pages, of which the README, the guide and operations took 37. Three pages, of 38 KB, were left as they were: the promises, the figures and the formats.
**About 37 KB of the saving is a move and not a cut.** Surveys of internal bounds, the Rust client's timers and old figures now stand in this journal, as records of that commit, and will not be kept current.

Checking against the help found three stale texts there: the watermark is no longer synced with each batch, the data may be far more than 30 times the cache, and a backup can go to a bucket.
`tools/lint/links` now covers the journal too, which had five dead links already.

## Where each page went

The script below lists the numbers, flags, names in code and promise ids of each old page, and those that no new page has. No promise id, metric, alert or log event is gone. It matches text alone, so a number
that remains in another sense counts as kept, and a lost sentence without such an item does not show. To read an old page, run `git show e06e3247:docs/PAGE`.

| Old page | Now in | Moved out of the manual | Dropped, and where it can be found |
|---|---|---|---|
| `guide` | guide; its bounds in limits | One depot's old figures, to [the old figures](figures-before-format-8.md#sizing-and-one-depot) | The table of `import`'s flags and `RIGHTLINK_CLUSTER_ID` (the help). Its rules for stray quotes and `micros`, and its two reserving writes (its errors and `import/ids.rs`). Some names of the Rust client (its documentation). The example of a missed late upload |
| `grpc` | guide for Python; protocol for the rest | Its cost and YCSB, to [the old figures](figures-before-format-8.md#grpc-and-ycsb) | The calls' names and the receipt's 22 bytes (`store.proto`). `--require-cluster-id` (the help) |
| `operations` | operations; expiry in the runbook | CPU, repair and cache figures of `61b4a9f`, to the old figures | The `useradd` and `install` lines, which one sentence and the `.deb` replace. `--settle` and `RIGHTLINK_CONFIG` (the help). When a small zone takes more replicas ([bug 100](bugs/100-one-machine-takes-all.md), `surplus.rs`). The 20 s between idle checkpoints |
| `installing` | operations; what has been run, in testing | The steps for Kubernetes, to the head of `deploy/kubernetes.yml` | |
| `proxies` | operations, security, limits and metrics | How to measure one, and its cost, to [proxy](proxy.md#measuring-it) | The local example, and the 0.2 s to leave a frozen proxy |
| `upgrading` | operations; its JSON in metrics | | The text of the refusal between releases |
| `backups` | operations | | The 140 MiB at `--parallel 1`, and the 520 GB behind "over an hour". The table of what `restore` does to a cluster is now prose |
| `monitoring` | operations and metrics | The picture of 1,000 machines and the cost of watching, to [watching](watching.md#a-thousand-machines) | The table of the console's panels |
| `runbook` | runbook; the quorums in identity | | Each alert's delay (`deploy/alerts.yml`). `--in-handoff`, `local start --node`, and the finer cases of `--unreadable`, `--without` and `remains` (the help, and `status`, which prints those commands) |
| `security` | security | The sizes behind each defence, to [fair-shares](fair-shares.md#each-attack) | The headers that mark a browser (`gateway/src/browsers.rs`). `--valid-for` and `--force` (the help). The life of a TLS ticket. How often a proxy polls, and how long a starting machine waits for its list |
| `limits`, `fault-model` | The same, with every bug | | The cores and rates of bug 202 ([crowded-box](crowded-box.md)) |
| `glossary` | Ten terms in operations, and the rest in design/glossary | | |
| `testing` | testing | How often each kind of cluster is drawn, to [simulator](simulator.md) | Torture's flags (its help) |
| `reference/protocol` | protocol | The Rust client's timers, budget and windows, to [client-retries](client-retries.md) | |
| `design/tour` | tour, tree, replication, load and identity | The full table of bounds, to [memory](memory.md) | Names of types. The planner's 0.3, 3,000, 70,000 and 120,000, and its delays (`cluster/load/planner/`, `base/limits.rs`) |
| `design/correctness` | The rules in tour; each argument beside its mechanism, in tree and replication | | Names of log entries and of a script. The 250 ms of an offer, and a search's pauses |
| `design/bounds` | load | Every message's bound, to [streams](streams.md); the budgets, to [fair-shares](fair-shares.md) | A stream's 3 s and its windows (`transfer/`). The 48 and 96 MiB of sessions (`session_reserve.rs`) |
| `design/identity`, `quorums`, `receipts`, `recovery` | identity | The rare cases of voters, watermarks and histories, to [two-proofs](two-proofs.md) | Collectors and laggards ([restart-quorums](restart-quorums.md)), the steps of a fork ([fork](fork.md)), and which of two twins exits (`cluster/peers.rs`) |
| `design/storage` | storage; trying `damaged/` in the runbook | | The files `.draft`, `applications` and `.drained` (`server/src/identity/directory.rs`). The scrub's schedule and the ballast's formula |
| `design/copying`, `checking` | replication; tree | The figures, to [checking-a-live-tree](checking-a-live-tree.md) | The throttle's 1.5 s, and the sizes of a check's batches |

```python
import re, subprocess, pathlib
git = lambda *words: subprocess.check_output(["git", *words], text=True)
flat = lambda text: re.sub(r"\s+", " ", re.sub(r"\]\([^)]*\)", "]", text))
new = flat(" ".join(p.read_text() for p in [*pathlib.Path("docs").rglob("*.md"), pathlib.Path("README.md")]))
ITEM = r"--[a-z][a-z-]+|(?<=`)[\w.:{}-]+(?=`)|\b[BD]\d+\b|(?<![\w/.-])\d+(?:[.,]\d+)*(?:%| (?:[mµ]?s|[KMGT]i?B|bytes)\b)?"
for page in ["README.md", *git("ls-tree", "-r", "--name-only", "e06e3247", "docs").split()]:
    if page.endswith(".md"):
        items = dict.fromkeys(re.findall(ITEM, flat(git("show", f"e06e3247:{page}"))))
        gone = [i for i in items if not re.search(rf"(?<![\w.,]){re.escape(i.removeprefix('Rightlink'))}(?!\w|[.,]\d)", new)]
        print(page, len(items), len(gone), "; ".join(gone))
```

## The second reading

A second reading compared every page that was rewritten, and the changelog, with its text at `e06e3247`. **No promise, open bug, alert, wire format or change that needs a step had been lost.** The conditions of many had, which the script cannot see. These were put back, in about 6 KB:

| Page | What had been lost |
|---|---|
| Runbook | A `delete` without `--unreadable` erases sound records. What a `vouch` attests in format 7, and how long it holds. What to do when it refuses a disk. What counts as an absent member. A fork is repeated with its flag still set. When `remains --save` drops a replica |
| Security | Revocation does not protect the writes behind a proxy that has a machine's certificate. A machine without a list may obey `fork`, `vouch` and `init`. A scanner without `+erase` can still delete single keys. An act is refused if its audit entry cannot be stored. A reinstated name can be shut out again |
| Backups | A resumed backup's promise dates from its first run. A partial one cannot be continued. Whose clock dates a point, and which point `--at` takes. A merge leaves a value that a recovery has set back. A restore does not set the retention |
| Operations | `init` needs every machine that a `join` names. A finalized cluster refuses old proxies. Why to run for a day before finalizing |
| Guide | Retention can remove keys of your own design. The parcel index refuses keys in its range |
| Design | Only three file systems expose a copied watermark. Why claims use no clock, and why an abandoned one fences. The roll call before a replica is dropped. A learner's right to stand. The one exception to a search's progress |
| Protocol | The rule against a new write id holds after any doubt, and not only after `FORGOTTEN` |

We agree with leaving out the rest: constants that have a comment in the code, cases for which `status` prints the command, the bounds of single messages, and the console's panels.

The reading also followed the manual on three local nodes with TLS: founding, a proxy, adding and draining a machine, an encrypted and continued backup, a merge, and the recovery from two lost disks. A partial backup and a fork ran on five without TLS. All worked.
Two steps were wrong in the old manual too. Deploying did not say to change the sample's `join`, and a recovery of the roster did not say to repeat recent revocations, as the command itself does.
It did not follow the upgrade, a plain `vouch`, S3, or anything that needs systemd.
