# Bug 384: a reader's counts froze the gateway

**Found by** an independent test of the guards.

**How it showed.** Eight counts of 200,000 runs of depots, with `since` equal to `until`, stopped gRPC and `/livez` for 25 s.

**Cause.** With no time selected, the count went through every depot without a request, and so never yielded its thread.

**Fix.** Such a selection has no ranges. That holds for exports too.

**Cost.** None.

**Tests.** `a_selection_of_no_times_has_no_depots_to_go_through` failed without the fix.
