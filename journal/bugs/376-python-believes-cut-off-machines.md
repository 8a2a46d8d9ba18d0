# Bug 376: with one zone cut off, new Python clients were refused keys that were served

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** 6 of 82 clients were refused within 4 s of their 30.

**Cause.** Python gave up after any two refusals. The gateway did not say whether a machine was cut off itself, or merely busy.

**Fix.** `Cause::of` in the gateway says which it is, for every kind of call. Python believes machines that may be cut off only once it has tried all, and goes on to its timeout if they are busy, as the Rust client does. So behind a proxy that has lost the cluster, a refusal now takes the whole timeout.

**Test.** `tests/known-issues/fixed/371-every-call-meets-every-fault.py`, and `clients/python/tests/test_setbacks.py`.
