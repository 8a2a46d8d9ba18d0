# Bug 383: one scanner's fills or feed requests stalled whole machines

Status: fixed.

**Found by** an independent test of the guards.

**How it showed.** Thousands of one-row fills got another depot's puts refused, and 2,000 feed requests froze a machine for two seconds.

**Cause.** Each waiting fill was compared with every other. A feed request was charged for its answer, and not for the changes that it looked through.

**Fix.** The keys that may be given a record are one ordered set. A feed request is charged 32 bytes of a poll's budget for each change that it looks at.

**Cost.** A reader that is far behind gets fewer pages in a poll.

**Tests.** Both tests of `races/costly_requests.rs` failed without the fix: ten million changes were looked at in three polls, and 8,000 fills took 130 ms where as many puts took 31.

## The second fix

An independent test ran the case of the fills again after the fix, and it still showed. On four busy cores, 5 of another depot's 9 puts failed, after 5.0 s at worst, and then 4 of 13, while the flood stored 26,000 records.
With a flood of plain puts, all 77 were served, and the flood stored 197,500. On `7128165d`, run alone, 5 of 8 failed.

**Cause.** No single poll was quadratic any more. But each poll with a conditional write to judge decoded all the unapplied commands, and for a fill it built the ordered set from them anew.
With tens of thousands pending, that took long in every poll, however few fills had come. Those figures were of debug builds, but a release build failed too, in two runs of four, with about 40% of the samples in that set.
Other conditional writes had the same fault at a lower price, and each pending range delete was also compared with every waiting key in its range.

**Fix.** The leader keeps the threatened keys from poll to poll (`ops/records/unapplied.rs`). It notes each command once, and forgets it when it is applied. Every kind of conditional write asks there. No outcome or message changes.

**Cost.** The notes hold two copies of each pending key for as long as its command is unapplied, where they used to last for one poll. Add-only puts of 200-byte keys with a long common prefix spend about 15% of the samples in comparing keys, where they spent 8%.
On three flooded nodes that did not show in the records stored: 299,000 and 313,000, against 289,000 and 298,000 before.

**Tests.** `a_leader_looks_at_each_unapplied_command_once_however_many_polls_bring_conditional_writes` counts decoded commands, and not time. Without the fix it counted 24,550 for 1,000 fills. A test in `unapplied.rs` compares the notes with a plain list.

## What was left

These are runs of the original script on release builds. Three nodes and the flood shared four cores of a busy computer. The script floods each node that leads a part of the depot, which varies from run to run.

| Flood | Runs with a refused put | Slowest put of a run | Records that the flood stored |
|---|---|---|---|
| Fills, before the second fix | 2 of 4 | 2.2 to 4.8 s | 106,000 to 187,000 |
| Fills, after it | 3 of 8 | 0.5 to 4.4 s | 173,000 to 544,000 |
| Of those, the runs in which all three nodes are known to have been flooded | 2 of 3 | 3.6 to 4.3 s | 173,000 to 219,000 |
| Plain puts at all three nodes, before and after | 0 of 4 | 2.4 to 2.9 s | 289,000 to 313,000 |

It was a wrong guess that the repeated work was the whole cause. The profile of fills is now like that of puts. But with all three flooded, each node had 40% of a core, and the other depot's put waited for seconds behind either flood.
A fill costs about half as much again as a put, which takes that wait past the put's time. One refusal said that the machine's queue was too long, and one that the leader's was full.
From reading the code, a leader's queue favours a modest party only over others' values of more than 256 bytes, and these fills have less. Changing who is admitted was not tried.
`tests/known-issues/fixed/383-fills-stall-whole-machines.py` showed it on one core, in 4 runs of 24. Its control passed four runs of four.

Three smaller cases of repeated work were found by reading, and were neither measured nor changed. A poll that plans a range delete in place sorts all the pending keys. A poll that refuses an expired put lists the pending ones.
Before `upgrade finalize`, each check that the index's range is vacant looks through the pending writes.

## The third fix

Each caller now has [its own lane](../admission.md) in the machine's queue, and a leader counts small writes toward their caller's share once its queue is a quarter full.
`so_does_a_flood_of_small_writes` in `races/callers.rs` and the simulator's `a_client_within_its_share_is_served_promptly_*` test the two.
The script then passed both of two runs with a release build, and failed four of six with a development build, whose turns took half a second.
A turn now takes fewer requests while turns are long.
