# Bug 371: a Python or gRPC feed stayed with a machine or a proxy that was cut off

Status: fixed.

**Found by** three independent tests.

**How it showed.** The feed delivered nothing for 30 s, while other machines served every key.

**Cause.** Keys that are held back come in a sound response, so the client saw no failure.

**Fix.** Python looks up the first keys of what is held back, as an ordinary call with the ordinary failover. If another machine serves one, the feed moves there. A feed that follows does this in the background. For other gRPC callers, `HeldBack` has a cause, and a machine that may be cut off ends a following stream after five seconds without a page.

We rejected ending the stream at the first such failure: a new stream begins at the left, so a dead range there would starve the others. Asking in the foreground would have held the served keys up by seconds.

**Test.** `tests/known-issues/fixed/371-every-call-meets-every-fault.py`.
