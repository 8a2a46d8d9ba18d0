# Requests that open, keep and release snapshots

[The design page](../docs/design/snapshots.md) says how they work. This entry says why.

## The problem

These three requests change state, but were sent and retried as reads. They had no id, no owner and no share, and the round that carried them treated a group that had not answered as one that had nothing to say.
Independent tests found thirteen bugs in that, from [750](bugs/750-keep-misses-some-of-the-snapshot.md) to [767](bugs/767-consistent-read-of-own-depots-is-denied.md).

## Opening at most once

A client sends a request to a second machine after 120 ms of silence. The two machines may collect different counters, and so choose different revisions.

| Option | Why not |
|---|---|
| The client chooses the id, and the first pin wins in each group | Groups could have one id at two revisions, and a read would be wrong |
| The same, but a later attempt replaces an earlier one | A group that is a gap for the later attempt serves the earlier revision under the same id. The client could also take only the answer to its latest attempt |
| An attempt adopts the pin of another that it finds | The first may then give up a pin that the second has handed out |
| The client runs both rounds | It would choose the revision, which no machine can trust |
| The router releases the losers by their ids | It does not know those that a proxy's attempts made, nor those whose answers were lost |
| **Each attempt has its own id, and pins carry the request's nonce. Keeping or releasing one ends its twins** | |

None of the losers was built. Only the client knows which answer it took, so it must have the last word. An explicit opening asks for a few seconds and is then kept, so a client that dies or hears nothing leaves nothing for long.
A consistent read makes that third round only if its request was repeated, since its release ends the twins anyway.

The id is still drawn by the machine, now through a keyed hash. An id that a caller could choose could be made to collide with another's.

## Keeping and releasing

Asking every group each time would have been simplest, but a consistent count of one depot would then log an entry in hundreds of groups, and fail beside any dead one.
So the request's keys say where to look, and the pin says which keys must answer. Usually they are the same, and one round is enough.

Somebody who has the id but is not the owner may prolong a snapshot. Refusing that would have broken jobs that hand an id to a worker with another certificate, and prolonging destroys nothing.

## Gaps

A group counted as down after one second of silence, which is less than a slow election. It now does so when its members say that they have no majority, or after two thirds of the caller's time.
For a cut link we first meant to fail the request, so that the client would ask another machine. A gateway has no other machine to ask, so a member of the group passes the question on instead.

## What it costs

An explicit opening takes three rounds and two log entries in each group with keys, where it took two and one. A group without any of the keys no longer logs anything. A release leaves up to 64 KiB in a group's ledger for ten minutes, and then one more entry.
A group that hangs, and is not known to be down, delays an opening for 3 to 8 s instead of about one. We have not measured any of this on a large cluster.

## What is left

- Before `upgrade finalize`, pins have no nonce and no owner. Twins, a second member's help and the wait for moving keys need format 11.
- A slow opening is still sent to several machines. Its twins end, but their rounds are wasted.
- `where` and sweeps still have rounds of their own.
- A keep or a release that fails for one range has acted on the others, although the libraries call it refused.
- A group that was down at the opening has no pin, and so calls its keys too old instead of a gap.
- A hold's owner is only its last placer, since a backup's directory may be carried on under another certificate. So the role `backup` can still take over another's hold, which is recorded.
