# Bug 31: a depot's proxy could use up the write ids of machines and of other depots

Status: [fixed since](../sessions-by-way.md). What follows is from before that, when a proxy could still use up the ids of writes that were under way, and of clients that kept one session on every route.

## How it showed

An outside review used the key of `proxy:17` to compute the sessions under which machines number the writes that come without an id. It used up their next numbers, and 300 of 300 puts of depot 40
were then acknowledged and not stored.

## Cause

A machine drew its session from a generator whose seed the roster publishes, and a proxy's ids are taken as they come. Any session that a proxy had seen or could guess was open to it in the same way.

## Fix

Neither case rests on a secret now.

- A machine's sessions carry a tag, and the machine that takes a request moves a caller's id out of that space (`SessionId::of_caller`).
- A group keeps a session's ids apart for each depot (`Scope` in `state/sessions.rs`). A write uses up ids only of the depot that its key is in, which the caller's role must allow.

From depot 65,536 on, only scans have a scope for each depot (`id_depot` in `base/depots.rs`), since nearly every write of a text or hashed key would otherwise cost a session. The other keys share one scope,
and a `proxy:DEPOTS` may not write them. A proxy can still use up the ids that it has seen in its own depots ([below](#a-session-for-each-connection-to-a-proxy)). [security.md](../../docs/security.md#proxies) says both.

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

A further reader read that change, and found no way to use up another depot's ids. Trying it with real certificates showed [bug 80](80-short-cursor-is-denied.md).

## A session for each connection to a proxy

A proxy sees the sessions of its clients, and can write under the numbers that they will use next. While its certificate is good, that gives it nothing new, since it may delete those keys anyway.
But the ids stayed used up after it was revoked, and a client kept its session for life. Its puts through another proxy, or straight to a machine, were then acknowledged and not stored.

The clients now follow [three rules](../../docs/reference/protocol.md#safe-retries). Each connection to a proxy has a random session of its own. A write in doubt keeps its id, and its session gets no new writes once a retry has taken it elsewhere.
A write that has only been refused moves to the session of the next connection, so that refusals cost no sessions. Nothing changes in the machines, the log or the format.

- **At most once.** An id changes only if every attempt has been answered with a "No", after which even a write without an id may be sent again. A step of a range delete is a write like any other, so its retry finds its cursor.
- **Numbers.** A client's sessions share one series, so `settled_below` is right for each of them, and a session that has ended needs no state in the client.
- **Order.** An acknowledged write was applied before the next began, and its session remembers it. Writes that are under way together never had an order.
- **Rust** (`client/session.rs`) tells a proxy by its certificate. The machines share one session, so a client that meets no proxy behaves as before.
- **Python** (`RoutedId` in `_batch.py`) cannot see the certificate, so with TLS it takes every address for a proxy's. It combines the process's session with a random mask for each connection, so a forked child's sessions still differ from its parent's.
  It asks gRPC for the channel's state before each call, since gRPC reconnects by itself. That uses a private method of `grpcio`, which CI exercises in the pinned version only.

`a_client_that_has_left_a_stolen_proxy_loses_no_write` and the first three tests of `test_forging_proxy.py` run the real clients against a proxy that uses up the next 20 ids. Each missed an acknowledged put without the change.
`client/tests/sessions.rs` and the other two Python tests check that a write in doubt keeps its id, and count the sessions. The simulator's clients of proxies follow the rules too.

The costs are these, and apply only with TLS.

- A client takes one more session, in each depot and group that it then writes to, for each new connection to a proxy, and at most one for each write in doubt that changes its route. Refusals take none beyond one for each connection.
  A proxy that flaps thus draws on [the room for sessions](48-invented-sessions.md), which is about 1,600 new ones a second for a depot. During a flood of sessions, a client that reconnects is no longer a known one, and needs the reserve.
- A write that was given up as unknown is no longer shut out by a later one in another session. The guide has always said that it may land later.
- A Python call makes one more hand-over between threads. We did not measure it.

### An independent reading of that change

The reader found no write that was applied twice, lost, or refused and applied. These ran with TLS, and all held:

- `rightlink-torture --secure --proxies 2`, for 45 s with each of the seeds 1 to 5.
- The audit's stories `python` and `python-workers`, in a copy that turns TLS on.
- 32 Python threads that overwrote and read back their keys while two proxies were killed or frozen 24 times. They took 90 sessions for 8,382 puts with `grpcio` 1.86.1, and 133 for 7,269 with 1.62.0.
- `test_forging_proxy.py` and `test_secured.py` with those two versions, which are the newest and the oldest allowed.

**One fault is fixed.** Every Python call with TLS raised `AttributeError` if the channel lacked the private method, as it does when a tracing library wraps it in an interceptor. The client now unwraps the channel.
If it still cannot ask, it gives a `RuntimeWarning` and keeps one session for each address, since one for each call would use up the room for sessions.
`test_a_reconnect_is_noticed_on_a_channel_that_is_traced` and `test_a_channel_that_hides_its_state_serves_with_a_warning` failed without that.

**Older versions of `grpcio` are late to notice that an idle connection has ended.** 1.62.0 took up to 5 s, where 1.86.1 took 10 ms, and 1.70.0, 1.73.1 and 1.76.0 still said `READY` after half a second. A write that begins then is sent in the old session, so it is one of those under way, below.
Later writes had a new session in every trial.

Range deletes, `import` and renewals of certificates in Rust were only read. So was a small leak, which is left: if the Rust client closes an idle connection to a proxy to make way for one to a machine, it keeps that session's few bytes.

## What is left

**Writes that are under way** in a session that the proxy has seen. It can use up their ids, and their retries by another route are then acknowledged and not stored. These are the writes that were handed to it, which it could as well have acknowledged and dropped,
and those that were under way on another route when a retry showed it their session. B3 wants such a write stored, and D73 forbids a new id for it, since an honest proxy may have applied it. The client cannot tell the two apart, and nor can the group, as shown below.

**Clients that keep a session across routes.** A client of someone else's may ignore the rules. By reading, so do `bench`, which does not look at certificates, and `import`, whose session is a digest of its input on purpose: that is how a second run shuts out the late puts of the first.
So a second run is exposed too, unless its certificate has a new name, and then it does not shut those out.
Also by reading, a Python client keeps its session if gRPC replaces the connection between the check and the call. That matters only if the same address then leads to another proxy.
The loss does not end after ten minutes, since each write keeps the session from being forgotten, and a session can hold about a million used numbers.

`tests/known-issues/31-stolen-proxy-uses-up-write-ids.py` shows both kinds with a raw client. All 300 puts are acknowledged, and none is stored. That breaks B3 and D83.

**No rule that judges a write by what it carries can close this.** Say that the proxy sends the very write that the client will send later, with the same id and stamp, and then deletes the key. It can know the stamp, since it gave the client that one.
The group then sees just what it sees when an honest proxy passes a write on and dies, someone deletes the key, and the client retries. There D73 forbids applying the write again, and here D83 forbids taking it for a repeat.
To keep each proxy's ids apart from everyone else's would give up D73 for every retry that changes its route.

### An attempt that failed

We made a group keep a digest of the stamp, key and value of each unsettled put and delete, and answer `FORGOTTEN` to a repeat with another digest. The script's first case then lost nothing, since none of its puts was acknowledged.
Its case `foreseen`, which is the one above, still lost 300 of 300. The digests also made a session 60 times as large: one with 100,000 unsettled writes took 1.3 MB in place of 22 kB. That is more than a frame, so no snapshot or handoff could carry it (D96).
It would need a lower limit on unsettled writes, and a new format ([bug 101](101-no-rolling-upgrade.md)), to help only against a thief who cannot foresee the writes. The code was not kept.

### Not tried

- The revocation of a proxy could end every session, in every group, before `cert revoke` returns. Every write in flight would then end as unknown. A group that is down would have to do so before it serves again, which needs a new entry in the log.
- Clients could sign their writes, so that a proxy could only pass them on. That changes the protocol for every client.
