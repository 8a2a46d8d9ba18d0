# Bug 878: the first seconds of an overload can be served below the peak

Status: open.

## How it showed

The sweep `overload_does_not_feed_itself_with_any_seed` failed for seed 131 of 256, at `492ea83e` and again at `342eba17`. All 256 had passed at `e04f9ff2`.
When the load of twelve machines on one core doubled, they served 17,613 requests a second for 3 s, and about 21,000 in the heavier overloads that followed. That is 83.6%, where the test demands 85. There were 23 handoffs in those seconds and 1.15 hops a request, against none and 1.09 afterwards. No answer was wrong.

## Cause

It is not known, and we have not traced the seed or tried a fix. It looks like [bug 504](504-overload-of-slow-cores-is-forwarded.md), whose extra hops were retries after a full queue's refusal.
Many changes of timing lie between those commits, and each changes what a seed does. So the bug need not be new, but it may be a regression. The next step is to compare the shares of all 256 seeds at both commits.

## Test

`known_878_…` in `crates/sim/tests/sim/goodput.rs` runs that seed with the same load and limits, and is expected to fail. The other 255 must still pass.
