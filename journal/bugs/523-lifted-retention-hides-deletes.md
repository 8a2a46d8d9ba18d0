# Bug 523: after a retention was lifted, deletes of some live scans missed the backup

Status: fixed. It was never released.

**Found by** an independent check of recorded requests.

**How it showed.** All machines were off for a minute, or one's date was ahead. After an increment, the retention was turned off. Of 390 scans that were then deleted, up to 100 were restored.

**Cause.** The first fix of [bug 476](476-horizon-goes-back.md) spared up to five minutes beyond the cluster's clock. When the retention ended, the backup copied again only what lay behind that clock, so the rest stayed spared.

**Fix.** From format 9 on, a backup spares only [what groups report](../why-a-record-went.md). Before that, a retention that has ended counts as having got as far as any link has said.

**Test.** `all_that_links_have_spared_is_read_again_when_the_retention_ends` in `backup/observer/tests.rs`.
