# Bug 447: a group cannot always tell an honest proxy from a stolen one

Status: open

**Found by** the author of the fix of [bug 435](bug-435-retry-off-a-proxy-ends-as-unknown.md), by reading. In each case an honest proxy and a thief can send the same requests, and D72 and D83 demand opposite answers.

| A proxy has sent, under the client's id | The client's write | Why |
|---|---|---|
| The very write, with its stamp, and the key has been changed since | is confirmed, until the proxy is revoked | Honest proxies do this whenever one is lost. A thief must foresee the write, and may delete its key anyway |
| A write that changed nothing, and the client's condition holds now | ends as unknown | Otherwise a thief could make a client believe in a record that is not there |

**Tried.** The fix of [bug 381](bug-381-proxy-swallows-later-writes.md) called both unknown, and the loss of a proxy then failed ordinary puts.

**Not tried.** Clients could sign their writes, or name the proxies to which they have handed each. Either changes both protocols, and helps no released client.

**Test.** `tests/known-issues/447-honest-or-stolen-proxy.py` shows both cases.
