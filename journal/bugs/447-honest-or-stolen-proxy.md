# Bug 447: a group cannot always tell an honest proxy from a stolen one

Status: fixed in format 10, by [a nonce](#a-nonce). What comes before that section is still how a group of format 9 behaves.

**Found by** the author of the fix of [bug 435](435-retry-off-a-proxy-ends-as-unknown.md), by reading. In each case an honest proxy and a thief can send the same requests, and D72 and D83 demand opposite answers.

| A proxy has sent, under the client's id | The client's write | Why |
|---|---|---|
| The very write, with its stamp, and the key has been changed since | is confirmed, until the proxy is revoked | Honest proxies do this whenever one is lost. A thief must foresee the write, and may delete its key anyway |
| A write that changed nothing, and the client's condition holds now | ends as unknown | Otherwise a thief could make a client believe in a record that is not there |

**Tried.** The fix of [bug 381](381-proxy-swallows-later-writes.md) called both unknown, and the loss of a proxy then failed ordinary puts.

**Fixed for a first attempt.** The Rust and Python clients mark a write that they have not sent before, and each proxy or gateway keeps the mark only on its own first attempt. No honest proxy on another way can have made such a write, so its digest does not confirm it. A slow first attempt can be overtaken by its own retry, so the router does not give up when it is doubted then.
Our first version left Python to retry the doubted write, and its retry was confirmed. It now stops there.
The mark costs three bytes in each write. Before format 9 the mark is lost where one machine forwards to another.

**What is left** is a foreseen write whose first attempt is lost or refused, or whose client marks none, and the second case. Clients could sign each write, which a thief cannot foresee. We have not tried that, since it costs a signature for each write and helps no released client.

**Test.** `tests/known-issues/447-honest-or-stolen-proxy.py` shows both cases. `fixed/447-foreseen-first-attempt.py`, `test_a_first_attempt_that_a_thief_has_foreseen_and_undone_is_not_confirmed` and `only_a_writes_first_attempt_says_that_it_is_the_first` have the fix.

Its Python test then failed in two runs of three. The first attempt was refused as too late, since its stamp was of another shard's clock, and the second had no mark. Both clients, and so gateways and proxies, now mark each attempt until one of them is in doubt. With only Python changed, 15 runs of 16 still failed.

The Go example marked no attempt. It now does as Python does, which `clients/go/client_test.go` shows against a scripted server.

## A nonce

The two runs are alike only because a thief can foresee a request. So each write now has 64 random bits, which go into its digest. A match shows that the proxy had been sent this very write by its author, and no signature is needed.

The digest is now of the request, and not of its effect. That covers a failed condition with no further rule, since the session already remembers how the write ended. The leader computes it and logs it, so followers no longer hash proxied writes.

| Option | Verdict |
|---|---|
| Random bits in the stamp | No new field, but only about 15 bits, and a thief can guess once for each write |
| Log the nonce, and have each replica hash | The log has only the effect of a failed condition, which names neither the condition nor the value |
| Believe a digest without a nonce, as before | Earlier clients would keep the false confirmation. They now get an unknown outcome in the rare honest case, which loses nothing |
| Delete `is_first_attempt` now | A cluster that is not finalized would be worse off than with `49cb1986`. It can go with format 9 |

The Rust client derives the nonce from the write's id and a secret of its own, so it keeps nothing for each write. The secret is not the router's seed, because a proxy sees the session that follows from that.
A gateway or a proxy adds no nonce to an id that it passes on, since the retry may come through another.

**Cost.** A first attempt that goes straight to its leader has no nonce, so the main path is as it was. Any other attempt grows by nine bytes, and so does the log entry of a write that came through a proxy with TLS.

**Tests.** `races/hearsay.rs` has both cases, directly and forwarded. `fixed/447-honest-or-stolen-proxy.py` has them on real processes, and replaces the two earlier scripts.
