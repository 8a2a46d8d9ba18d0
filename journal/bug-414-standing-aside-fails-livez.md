# Bug 414: a machine that stands aside fails `/livez`

Status: open.

**Found by** an independent test of the core.

**How it shows.** `/livez` answers 503, although the machine's thread answers. The manual says to restart a machine that keeps failing it, and after a restart the side that starts first serves.

**Cause,** from reading. `live` (crates/gateway/src/http/health.rs) passes on the refusal that `Member::ask_afresh` gets.

**Fix to try.** Take any answer of the thread, even a refusal, as a sign of life.

**Test.** `tests/known-issues/414-standing-aside-fails-livez.py`.
