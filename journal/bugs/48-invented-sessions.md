# Bug 48: invented sessions filled all three replicas, or collided in their hash table

Status: fixed, within the [limits](#limits) of any bounded table

## How it showed

In an outside review a scanner's three million deletes, each under a new session, left 850 MiB on every replica. A proxy's key chose sessions that collided, and
2,000 deletes a second then stalled another depot.

## Cause

A group forgot no session that was younger than 150 s, however many there were, and hashed them without a secret.

## Fix

The table's hasher has a random key. A group counts the bytes of each depot's sessions, with their unsettled numbers and cursors. Its leader refuses as `OVERLOADED` a
write that would add to them once the depot has seven eighths of what is left of 24 MiB. Repeats, known sessions with few unsettled writes, and depots with less
than 64 KiB are still served. A group does not know its callers, so the depot stands in for the party.

## A reserve for callers that hold few sessions

The depot was a poor stand-in in two cases. A caller that may write to many depots took a share for each, until no depot could begin a session. And keys that are neither scans nor in the first 65,536 depots
share one allowance.

The group need not know its callers after all, since only its leader refuses. The leader now keeps a reserve of 12 MiB for writes that the rules above would refuse, and shares it out among parties
(`replica/overload/session_reserve.rs`). A party gets more while it holds less than a 256th of what is free. It is charged when a write is admitted, so a burst gains nothing, and until the group has forgotten the session.
The reserve only admits more writes. It forgets no session and is no part of the replicated state, so it cannot have a write applied twice or make replicas differ.

A forwarded write carries its party's number, so a flood through a machine does not use up the share of that machine's other callers. That number was drawn anew when a party came back, which would have given it a new share. It is now a secret hash.

`a_party_that_invents_sessions_leaves_room_for_another_that_writes_the_same_keys` and both cases of `tests/known-issues/fixed/48-*` were refused without the reserve. `a_party_has_the_same_number_when_it_connects_again` failed with the old numbers.

The costs are these. A forwarded request has one more field, of up to 11 bytes, and so needs [format 7](67-format-number.md#format-7). Under a flood a group's sessions can take 60 MiB where they took 48, and 96 if its leader keeps changing, since each leader begins with a full reserve.
One pair of parties in 65,535 has the same number on a machine, and shares as one there.

## A reading of the reserve

An independent reader found that one scanner could still use up the whole reserve. It grew 110 sessions within its depot's allowance, by never settling their writes, until each drew on the reserve for one more. The next review
counted all 21 MiB of them against the reserve, and another certificate's new client was refused, on a real node. Now a session's whole size counts against its own party's share, but only what the reserve gave
counts against the other parties. `a_party_with_long_sessions_leaves_room_for_another` fails without that, and the same flood now leaves the other client served.

The rest was by reading only. The reserve decides nothing that a replica applies. A client cannot choose its party: the machine derives it from the certificate's name, and only machines may send a `Message::Query`. Without TLS each source
address is a party. A handoff brings sessions that no leader of the receiving group admitted, so it can take a group beyond 96 MiB, where the reserve is closed to all.

## Callers behind one proxy

A machine took all the callers behind one proxy, or behind its own gRPC gateway, for one party. So in the two cases above, a flood through a proxy still got that proxy's other clients refused.

A proxy or a gateway now names its caller in each write, in the new field `caller` of a request. The number is the one that its door gave that party. The leader divides the proxy's share of the reserve among those callers: one gets more
while it holds less than a third of what is left of the share, so the first gets a quarter. The share itself is as large as it was, so a stolen proxy gains nothing by inventing callers. With TLS the field is ignored from any role but
a proxy's or a machine's. A caller's sessions count against its proxy for at most a third of a full share, since they can also grow within their depot's allowance. The number is no part of a write's id, and decides only whether a write is proposed.

We did not have the proxy limit each party's new sessions instead. It cannot know how full a group is. A caller can fill the allowance by another way, and then needs only 500 sessions to use up the proxy's share. A limit that low would refuse honest depots.

The first two cases of `tests/known-issues/fixed/48-invented-sessions-behind-one-proxy.py`, and both of `48-invented-sessions-behind-one-gateway.py`, were refused without the fix.
The case `posing` also fails if any role may name a caller. `a_caller_that_invents_sessions_leaves_room_for_another_behind_the_same_proxy` fails if a follower does not forward the number.
The tests in `replica/overload/session_reserve.rs` cover the arithmetic.

The costs are these. A write that is passed on is up to four bytes longer. The client protocol keeps its version and the machines their format, since a forwarded write carries the number in unused bits of its party's.
A leader of an earlier build of format 7 would give each such caller a whole share. Once an allowance is full, one certificate behind a proxy or a gateway gets about 130 new sessions, where it could get all of the proxy's 500. Until then nothing has changed.

## A reading of the callers' shares

An independent reader found two faults, and fixed both.

**A stolen proxy did gain by naming callers.** A session counted for its last writer, and one caller's sessions for at most a third of a share. So a proxy could draw under one number, move the session to another, and have its share back at each review.
In 100 reviews it began 9,158 sessions, where a share is about 550, and nothing stopped it short of the 96 MiB that close the reserve to all. What the reserve gave now always counts in full.
`a_proxy_gains_nothing_by_moving_its_sessions_among_callers` fails without that.

**A burst of range deletes closed the reserve to all.** A leader judges a write by the sessions that it has applied, and a step that ends at a boundary between groups leaves that key as its cursor. On three real nodes with syncs of 200 ms, the reader moved a leaf
to get a boundary of 1 KiB. One caller then had 155,440 steps taken, a node reached 975 MiB, and another depot's new client was refused. A leader now refuses a range delete as `OVERLOADED` while 8,192 are not yet applied.
The same burst then had 14,336 steps taken, no node passed 108 MiB, and that client was served. `a_burst_of_range_deletes_cannot_add_more_cursors_than_a_group_has_room_for` fails without the limit. The cost is that such a burst gets other callers' range deletes in that group refused while it lasts.

The reader also mixed this build with `afdb252d`, with TLS, under a leader of each build and with a proxy of each. Writes were sent through every machine and proxy, with and without a caller's number, and repeated through the others after a later write.
None was applied twice or dropped, with or without a flood. Where the leader or the forwarding machine was of the old build, a flood could still get the same proxy's other callers refused.

Another reader read both repairs and found no fault. The count of unapplied range deletes cannot leak: it falls whenever one is applied, whatever the outcome, and each term's leader begins a new one.
A temporary assertion that it equals the range deletes among the leader's proposals held in seeds 0 to 59. The reserve's arithmetic was only read.

## A larger share for a proxy

A proxy speaks for a whole depot, and had the share of one scanner. So twenty certificates could use it up, or three with long sessions, or without TLS one caller that posed as many. An honest one was refused after 130 sessions.

Named callers may now also draw on what is free beyond half of the reserve. A proxy gets up to a fifth of that, and each caller about a fortieth of what is left of the fifth. The first gets about as much as a direct caller.
Without TLS a proxy takes a caller's number only from 127.0.0.1, where its own gateway is, so a proxy behind it counts as one caller.
The four cases of `48-several-callers-use-up-a-proxys-share.py` always failed, and now pass.

The cost is that a stolen proxy does gain by inventing callers: a tenth of the reserve. Any number of them can halve the others' shares in that way, and no more.

**Replaced tests.** The two tests that a proxy gains nothing, and that of callers with long sessions, now begin with half of the reserve given out, **which is weaker.** `proxies_that_invent_callers_leave_nearly_half_of_the_reserve` bounds the gain.
The test of ten flooding callers has a hundred.

## Limits

By arithmetic, about two hundred certificates together can use up one proxy's share. Once floods have taken half of the reserve, twenty can, or three with long sessions. Revoke them.

A burst of the shortest deletes can add about six times the size of a leader's queue of 8 MiB. So by arithmetic, half a million of them in one slow commit could still close the reserve, after a flood of hundreds of depots. We did not run that.

A party has a share on each machine that forwards for it, and each new leader gives it another. So by arithmetic, a flood through about 2,000 machines, or one that keeps its sessions alive through about a thousand changes of leader, could use up the reserve. We did not run either.

## Test

`a_leader_refuses_invented_sessions_and_serves_another_depot`, `invented_sessions_are_refused_to_their_depots_alone` and `numbers_that_are_never_settled_count_too`
met no refusal without the fix. `no_caller_can_tell_which_sessions_collide` found equal hashes.
`the_scans_of_each_depot_above_65535_have_room_of_their_own` failed while all those depots shared one allowance.

## Cost

One depot can begin about 250,000 sessions in one group in 150 s. A caller that floods a depot leaves the other callers of that depot only their reserve until its sessions are forgotten.
Each write computes a SipHash on each replica.

## Tests that changed

`half_a_million_sessions_go_with_a_snapshot_and_with_a_leaf` made 520,000 sessions in one depot, which a leader now refuses. It raises `session_bytes` to 64 MiB, and keeps its workload and
all its assertions.

## Second reading

An independent reader broke the bound. A leader judges a write by the sessions that it has applied, so every write of a burst looked like a known session's first new block. One depot could thus pass any size, and at twice the
budget no other depot of the group could begin a session. Known sessions now grow only while their depot has less than nine tenths of the budget. `bursts_under_known_sessions_do_not_use_up_the_room_of_other_depots`
left another depot no session without this. A flood can now get the flooded depot's known clients refused too.

The refusal comes before anything is proposed, and forgets nothing, so by reading it can neither apply a write twice nor drop one that is acknowledged. The changed test is as strict as before.

A further reader read the bound on known sessions, found no fault, and saw its test fail without it.

## A fault of the allowance for each depot above 65,535

An independent reader found that it let one client shut out every other depot's new sessions, even by accident. Keys that are a hashed id and then a small number all look like scans, each of a depot of its own, and together they took twice the budget.
Those depots now get their modest allowances only until they hold five quarters of the budget together. The rest is kept for the first 65,536 depots and for other keys.
`the_depots_above_65535_together_leave_room_for_the_others` found no room for depot 17 without this. The cost is that a flood of about a hundred depots above 65,535 shuts out the others above it, where it took about 400.

Another reader saw that test fail without the ceiling, and did not break it. From 50 to 500,000 such depots invented sessions, grew them and added cursors. They stopped at one and a half budgets, and depot 17 still had room.
