# Keeping a session by the ways that its writes came

## The problems

- **A session for each depot.** That was the first fix of [bug 31](bugs/31-write-ids-of-others.md): a depot's proxy could then use up no id of another depot. But one honest import over N depots took N sessions.
  With `53923e61` on three nodes and `--cache-mb 64`, an independent check saw a million records in random depots stop at line 555,640 with 360 MiB a node, where 320 are allowed. A restore of three million gave up after 87 s.
  The limit was also each group's, so a machine with many groups had none.
- **The rest of bug 31.** A stolen proxy could use up the next ids of a session that it had seen. Writes under those ids were acknowledged and not stored, even after it was revoked.
- **[Bug 32](bugs/32-import-again-is-undone.md).** An import reserved its ids by deleting an unused key, which could lie in a dead range.
- Four commands logged a write, each with its own handling of retries. Only their order paired them with the queries that waited for them, and nothing checked it.

## The options

| | Verdict |
|---|---|
| Keep a session for each depot, and raise the limit | Keys that begin with a hash name any number of depots |
| Bind an id to its write's content | It fails against a thief who foresees the write (the case `foreseen` of bug 31's test) |
| A session for each connection to a proxy, kept by the clients | That is what we had. It cannot cover a write in doubt, an import or a foreign client. It is deleted |
| **Keep what came by each chain of proxies apart, and by depot only if one of them is confined** | Chosen. A write is judged by all the parts that concern its key |

A list of up to four proxies for each session, as first planned, would not say which of them had settled the numbers. A thief who settles them all would then stop the session for good.
With parts, a revoked proxy's word is doubted only for stamps that it can have seen. Leaders copy the revoked names into the log, since replicas hear of a roster at different times.

Format 8 logs every write as one command, with its origin and the effect that the leader chose, and the session remembers how it ended. One effect changes nothing: an import reserves its ids with that, and a failed condition is logged so.
The leader asserts that each write meets its own waiter. The limit on sessions is each machine's, and bulk commands wait until old sessions are forgotten.

## What it gains

The million records in random depots are imported in 54 s, and the nodes take 133, 117 and 117 MiB. That is one run of a debug build on a busy machine. The restore was not run again.
In the three cases of bug 31's test, all 300 puts used to be acknowledged and lost. None is now acknowledged, and the control stores all 300.

Two smaller changes came with it. A command that begins by fetching the roster waits for a machine until its `--timeout`. And a follower whose checkpoints other groups keep behind takes an append, once in two checkpoints,
from a group that cannot commit without it. That has no test or figure of its own.

## Rewritten promises

No row of `docs/promises.md` changes. D83 now holds against a revoked proxy. These are from the pages that it cites.

| Old | New |
|---|---|
| "A client must therefore keep a session to one connection to a proxy, except for retries of writes in doubt." | "Keep one session for all machines and proxies" |
| "Those that were under way can be acknowledged and not stored, as can those of `import` and of clients that ignore the rule. Restart such clients after you revoke it" | "Once a group's leader has heard of the revocation, such a write ends as unknown. […] Clients need no restart" |
| "A depot gets at most seven eighths of the 24 MiB that a group keeps for sessions" | "[…] that a machine keeps for the sessions of all its groups. […] Any group may have a sixteenth." |

## Replaced tests

| Test | What changed, and why |
|---|---|
| `a_client_that_has_left_a_stolen_proxy_loses_no_write`, and Python's `assert_stores` | The write that the thief has seen must now end as unknown, where it had to succeed. It must still not be applied twice, and all later writes must be stored. A third thief settles every number |
| `no_new_write_gets_a_session_that_another_route_has_seen_…`, `refusals_cost_no_sessions_…` | They tested the deleted rule. Their successors demand one session in all, and that no write in doubt changes its id |
| `a_proxy_that_flaps_costs_one_session_for_each_connection`, `a_client_of_machines_keeps_its_session` | Deleted. The first successor above covers both |
| Python's `test_a_reconnect_is_noticed_on_a_channel_that_is_traced` and `test_a_channel_that_hides_its_state_…` | Deleted with the code that watched a channel's state |
| Three tests in `races/at_most_once.rs` on using up another depot's ids | Their forged writes now come through a confined proxy. A direct caller has one session for all depots, and can use up only its own ids |
| `known_32_…` and `31-stolen-proxy-uses-up-write-ids.py` | They were expected to fail, and now must pass |
| `the_groups_of_a_machine_share_its_room_for_sessions` | As first written it failed, with 876 and 731 sessions in a room of 1,000. That room was too small beside the 64 KiB, or 728 sessions, that any depot may have by design. It is now 10,000, with the same assertion |
