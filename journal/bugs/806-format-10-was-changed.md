# Bug 806: one upgraded machine makes every machine of `d796e2ab` panic

Status: fixed. No release has it.

**Found by** an independent test of the clients, which ran the source after `d796e2ab` beside that release.

**How it showed.** Once one machine was upgraded, the others panicked at every start, and the old commands could not read the roster.

**Cause.** That source took format 10 for unreleased, and put machines' capacities into its roster.

**Fix.** Every such encoding [waits for format 11](../taking-out-features.md#format-10-was-not-what-that-work-took-it-for). The cost is that those fixes take effect only after `upgrade finalize`.

**Tests.** `tools/release/rolling-upgrade` from `d796e2ab`, and the seeds that begin in format 10.
