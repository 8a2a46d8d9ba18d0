# Bug 381: a stolen proxy got a client's puts confirmed and not stored

**Found by** an independent test of the guards.

**How it showed.** A `proxy:17+add-only` used up a scanner's next 100 ids. The scanner's puts went straight to a machine, were all acknowledged, and none was stored.

**Cause.** Until a proxy was revoked, its word that an id had been applied answered a retry that came by any way.

**Fix.** If only a proxy that the retry has not come through vouches for the id, the leader reads the records, and confirms the write only if they are as it would have left them (`ops/records/hearsay.rs`). Otherwise it ends as unknown. Only answers change, so this works in format 8. [Digests failed](31-write-ids-of-others.md) against a thief who sends the very write and then deletes it. The records show that too.

**Cost.** An honest retry that leaves its proxy reads a leaf, and ends as unknown if its key has been written again meanwhile. That broke D72, and [bug 435](435-retry-off-a-proxy-ends-as-unknown.md) has changed it. A thief can still make writes end as unknown until it is revoked. The revision in a confirmed answer is not compared. Format 7 does not record proxies, and is not covered.

**Tests.** Two tests of `races/hearsay.rs` failed without the fix. The third checks honest retries of each kind of write.
