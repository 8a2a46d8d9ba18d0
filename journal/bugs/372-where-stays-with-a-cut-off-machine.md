# Bug 372: `where` stayed with a machine that was cut off

Status: fixed.

**Found by** an independent test of queries.

**How it showed.** 10 of 24 Python clients got no scan in 10 s, and then read the record with `get`.

**Cause.** The machine turned its searches' failures into a successful page with a gap, and clients asked it again.

**Fix.** A lookup that cannot reach its entries, and has no scan, fails as any request does, so the router asks other machines. If all agree, the Rust client returns the gap as before. Python also takes each gap to the next machine, and keeps the fullest page. A Rust client of `ddb46317` reports such a lookup as refused.

**Test.** `tests/known-issues/fixed/371-every-call-meets-every-fault.py`.
