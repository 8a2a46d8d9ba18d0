# Bug 31: a depot's proxy could use up the write ids of machines and of other depots

Status: partly fixed. A proxy can still use up ids in its own depots, and that outlasts its revocation.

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
and a `proxy:DEPOTS` may not write them. A proxy can still use up the ids that it has seen in its own depots ([below](#what-is-left)). [security.md](../docs/security.md#proxies) says both.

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

## What is left

A proxy sees the sessions of its clients, and can write under the numbers that they will use next. While its certificate is good, that gives it nothing new, since it may delete those keys anyway.
But the ids stay used up after it is revoked. In `tests/known-issues/31-stolen-proxy-uses-up-write-ids.py` a scanner then sends 300 puts straight to a machine. All are acknowledged, and none is stored. That breaks B3 and D83.
By reading, it does not end after ten minutes, since each of the scanner's writes keeps the session from being forgotten, and a session can hold about a million used numbers. With a new session, as after a restart of the client, all 300 are stored.

**No rule that judges a write by what it carries can close this.** Say that the proxy sends the very write that the client will send later, with the same id and stamp, and then deletes the key. It can know the stamp, since it gave the client that one.
The group then sees just what it sees when an honest proxy passes a write on and dies, someone deletes the key, and the client retries. There D73 forbids applying the write again, and here D83 forbids taking it for a repeat.
To keep each proxy's ids apart from everyone else's would give up D73 for every retry that changes its route.

### An attempt that failed

We made a group keep a digest of the stamp, key and value of each unsettled put and delete, and answer `FORGOTTEN` to a repeat with another digest. The script's first case then lost nothing, since none of its puts was acknowledged.
Its case `foreseen`, which is the one above, still lost 300 of 300. The digests also made a session 60 times as large: one with 100,000 unsettled writes took 1.3 MB in place of 22 kB. That is more than a frame, so no snapshot or handoff could carry it (D96).
It would need a lower limit on unsettled writes, and a new format ([bug 101](bug-101-no-rolling-upgrade.md)), to help only against a thief who cannot foresee the writes. The code was not kept.

### Not tried

- The revocation of a proxy could end every session, in every group, before `cert revoke` returns. Every write in flight would then end as unknown. A group that is down would have to do so before it serves again, which needs a new entry in the log.
- Clients could sign their writes, so that a proxy could only pass them on. That changes the protocol for every client.
