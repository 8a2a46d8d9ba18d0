# Bug 485: a partial backup through a proxy left out live ranges

**Found by** an independent test of the clients.

**How it showed.** From a computer that reached only a proxy, `backup --partial` saved nothing after the first dead range.

**Cause.** A census in which no machine answers has no groups, so none seemed to serve.

**Fix.** Such a census counts as not having seen the groups. The backup then asks the cluster where each refused range ends.

**Test.** `tests/known-issues/fixed/485-partial-backup-through-a-proxy.py`.
