# Bug 414: a machine that stood aside failed `/livez`

Status: fixed.

**Found by** an independent test of the core.

**How it showed.** `/livez` answered 503, although the machine's thread answered. The manual says to restart such a machine, and after a restart the side that starts first serves.

**Cause.** The check passed on the machine's refusal to give its roster.

**Fix.** That refusal counts as a sign of life.

**Test.** `tests/known-issues/fixed/414-standing-aside-fails-livez.py`.
