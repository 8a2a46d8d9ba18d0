# Bug 847: `rewind` says that a snapshot can still be read, although its history has gone

Status: fixed.

**Found by** an independent test of snapshots.

**How it showed.** A disk had been full, and was now only nearly so. `rewind` refused for lack of room, said that the snapshot could still be read, and advised adding machines or saving its records.

**Cause.** A leader refuses differences for lack of room before it looks at the history, and the command took that for proof that it was there.

**Fix.** The command counts the keys at the snapshot before it says so, and otherwise gives that error.

**Cost.** One count, in a rewind that is refused.

**Test.** `tests/known-issues/fixed/847-rewind-of-a-snapshot-that-has-gone.py`.
