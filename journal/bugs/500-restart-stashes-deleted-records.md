# Bug 500: a survivor's restart stashed deleted records, and the advised merge brought them back

Status: fixed. No release had it.

**Found by** an independent test of the core, on real processes, in 6 runs of 9.

**How it showed.** A recovery lost nothing, and left 15 records. `status` still asked for `remains`, and the merge brought back over 1,000 that had been deleted.

**Cause.** A start replays the handoffs since its checkpoint, and [stashes](413-laggard-drops-the-last-copy.md) their leaves. A stash was reported once a recovery had rebuilt its keys, even from a later leaf on the same machine.

**Fix.** A recovery tells every machine which versions of which keys it has had adopted, and each takes out of its stashes the leaves that had moved on to those. Versions show that, unless a recovery lies between them.

We first compared a stash only with the salvaged replicas of its own machine, which needs no request. Our script passed, and the original case still failed in 6 runs of 9. Its nodes have two shards, each of which counts as a machine.

To stash nothing during a replay is simpler, but a start cannot tell that from a handoff of which it hears for the first time, and the leaf may be the last copy in either case.

**Cost.** One request to each machine for each 128 runs of leaves that are salvaged.

**Test.** The two scripts `stash-goes-if-*`, which failed without the fix. The original case passed in 9 runs of 9.

A stash is still reported if its machine was away during the recovery or crashes before its next checkpoint, or if the command was killed while it salvaged.
