# Bug 302: power cuts during a join stopped a group

A seed of [the last check](../the-last-check.md#bug-302) found it, and an independent test of replication showed it on real processes.

A replica without a watermark that fits said that it was proven before its watermark said so. After a power cut it was a voter that may have forgotten, and the rebooted others waited for `vouch`.
`Rejoin::poll` now waits for that sync whenever no watermark fits, which delays such a proof by one sync.

The script `rule9-proof-outlives-a-power-cut` failed without the fix, and replaces the seed.
