# Bug 447: a group cannot always tell an honest proxy from a stolen one

Status: open, but for a write's first attempt

**Found by** the author of the fix of [bug 435](bug-435-retry-off-a-proxy-ends-as-unknown.md), by reading. In each case an honest proxy and a thief can send the same requests, and D72 and D83 demand opposite answers.

| A proxy has sent, under the client's id | The client's write | Why |
|---|---|---|
| The very write, with its stamp, and the key has been changed since | is confirmed, until the proxy is revoked | Honest proxies do this whenever one is lost. A thief must foresee the write, and may delete its key anyway |
| A write that changed nothing, and the client's condition holds now | ends as unknown | Otherwise a thief could make a client believe in a record that is not there |

**Tried.** The fix of [bug 381](bug-381-proxy-swallows-later-writes.md) called both unknown, and the loss of a proxy then failed ordinary puts.

**Fixed for a first attempt.** The Rust and Python clients mark a write that they have not sent before, and each proxy or gateway keeps the mark only on its own first attempt. No honest proxy on another way can have made such a write, so its digest does not confirm it. A slow first attempt can be overtaken by its own retry, so the router does not give up when it is doubted then.
Our first version left Python to retry the doubted write, and its retry was confirmed. It now stops there.
The mark costs three bytes in each write. Before format 9 the mark is lost where one machine forwards to another.

**What is left** is a foreseen write whose first attempt is lost or refused, or whose client marks none, and the second case. Clients could sign each write, which a thief cannot foresee. We have not tried that, since it costs a signature for each write and helps no released client.

**Test.** `tests/known-issues/447-honest-or-stolen-proxy.py` shows both cases. `fixed/447-foreseen-first-attempt.py`, `test_a_first_attempt_that_a_thief_has_foreseen_and_undone_is_not_confirmed` and `only_a_writes_first_attempt_says_that_it_is_the_first` have the fix.

Its Python test then failed in two runs of three. The first attempt was refused as too late, since its stamp was of another shard's clock, and the second had no mark. Both clients, and so gateways and proxies, now mark each attempt until one of them is in doubt. With only Python changed, 15 runs of 16 still failed.

The Go example marked no attempt. It now does as Python does, which `clients/go/client_test.go` shows against a scripted server.
