# Bug 31: a depot's proxy could use up the write ids of machines and of other depots

Status: fixed

## How it showed

An outside review used the key of `proxy:17` to compute the sessions under which machines number the writes that come without an id. It used up their next numbers, and 300 of 300 puts of depot 40
were then acknowledged and not stored.

## Cause

A machine drew its session from a generator whose seed the roster publishes, and a proxy's ids are taken as they come. Any session that a proxy had seen or could guess was open to it in the same way.

## Fix

Neither case rests on a secret now.

- A machine's sessions carry a tag, and the machine that takes a request moves a caller's id out of that space (`SessionId::of_caller`).
- A group keeps a session's ids apart for each depot (`Scope` in `state/sessions.rs`). A write uses up ids only of the depot that its key is in, which the caller's role must allow.

From depot 65,536 on, only scans have a scope for each depot (`id_depot` in `depots.rs`), since nearly every write of a text or hashed key would otherwise cost a session. The other keys share one scope,
and a `proxy:DEPOTS` may not write them. A proxy can still use up the ids that it has seen in its own depots, whose keys it may overwrite anyway. [security.md](../docs/security.md#proxies) says both.

## Test

`a_caller_that_knows_a_machines_write_ids_cannot_use_them_up` and `the_ids_of_one_depots_writes_cannot_be_used_up_from_another` in `races/at_most_once.rs`. Without the fix, the first read the old value after an
acknowledged put, and the second had its put answered `FORGOTTEN`.

## Cost

A client that writes to several depots takes one session for each, in the groups that it writes to. Sessions have a new encoding.
A `proxy:DEPOTS` is denied a write in a depot from 65,536 on if the key has no time, or one after September 2112. Keys that look like scans of hundreds of thousands of different depots
can use up a group's room for sessions, and new sessions of the high depots are then refused for a while.

## Second reading

The first fix left all depots from 65,536 on in one scope, where a proxy still lost another depot's puts. An independent reader closed that as described above.
`the_ids_of_a_high_depots_scans_and_range_deletes_cannot_be_used_up_from_another` missed an acknowledged put before that change, and
`a_depots_proxy_may_write_only_where_the_write_ids_are_its_depots_own` failed too. The expected-to-fail case on real processes then found the put stored, and was removed.

A further reader read that change, and found no way to use up another depot's ids. Trying it with real certificates showed [bug 80](bug-80-short-cursor-is-denied.md).
