# Bug 543: scans that wait for a dead group hold up their connection's other requests

**Found by** an independent reading of the fix of bug 65. With about 70 such scans, lookups of a healthy range took up to 1.0 s, where they had taken 23 ms. None failed.

**Cause.** A machine reserves memory for each reply before it is built, and expects the largest page until a connection's pages prove small. Once the caller's share is used up, the machine stops reading the connection.

**Fix.** There is none, and none was tried. Reading on would mean refusing or setting aside the scans that have no room, where sound bulk readers are now only held back.

**Test.** `known_543_*` in `crates/server/src/net/clients/hoarding.rs` is expected to fail.
