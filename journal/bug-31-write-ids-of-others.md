# A depot's proxy could use up the write ids of machines and of other depots

Status: partly fixed

## How it showed

An outside review used the key of `proxy:17` to compute the sessions under which machines number the writes that come without an id. It used up their next numbers, and 300 of 300 puts of depot 40
were then acknowledged and not stored.

## Cause

A machine drew its session from a generator whose seed the roster publishes, and a proxy's ids are taken as they come. Any session that a proxy had seen or could guess was open to it in the same way.

## Fix

Neither case rests on a secret now.

- A machine's sessions carry a tag, and the machine that takes a request moves a caller's id out of that space (`SessionId::of_caller`).
- A group keeps a session's ids apart for each depot (`Scope` in `state/sessions.rs`). A write uses up ids only of the depot that its key is in, which the caller's role must allow.

Depots from 65,536 on share one scope with text and hashed keys, since nearly every write of a random key would otherwise cost a session. Among those depots, a client's session is still protected only by
its 64 random bits and by the proxies that it goes through. A proxy can also still use up the ids that it has seen in its own depots, whose keys it may overwrite anyway. [security.md](../docs/security.md#proxies) says both.

## Test

`a_caller_that_knows_a_machines_write_ids_cannot_use_them_up` and `the_ids_of_one_depots_writes_cannot_be_used_up_from_another` in `races/at_most_once.rs`. Without the fix, the first read the old value after an
acknowledged put, and the second had its put answered `FORGOTTEN`. `tests/known-issues/31-high-depots-share-write-ids.py` shows what is left.

## Cost

A client that writes to several depots takes one session for each, in the groups that it writes to. Sessions have a new encoding.
