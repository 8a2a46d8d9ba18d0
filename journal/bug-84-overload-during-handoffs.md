# Bug 84: an overloaded cluster can serve much less than its peak while ranges are moved

Status: open

## How it showed

When [the client's window was taken out](bug-60-window-and-slow-disks.md), we ran `overload_does_not_feed_itself` with twelve seeds. It offers twelve simulated machines on one core two, four and ten times
a load that is near their peak, for three seconds each, and demands 85% of the peak. With the window, every seed passed. Without it, two fell to 83% and just under 85% at twice the load.
A third served 65% and then 43%, with 1.2 hops for each request, and was back at its peak under the tenfold load.

Those runs came before the fix of bug 66, which disperses the edges. Since then it seems rarer: the test below took minutes to find a seed, where it had taken seconds. We have not measured it again.

## Cause

We have not found it. The worst run had 42 handoffs as the overload began, and the other two had 48 in the period before it. We suspect that requests on stale routes are forwarded, which costs about three times as much,
and that the window used to hold them back meanwhile.

## Why the window stays out

It refused requests of a cluster that was not overloaded at all, for as long as a link or a disk was slow. This bug needs an overload, and passed by itself in the runs that we saw.

## Test

`known_84_overload_does_not_feed_itself_with_any_seed`, in `crates/sim/tests/goodput.rs`, tries seeds until one misses the bar, and is expected to fail.
The ordinary test runs the default seed with its limits unchanged. A change that alters what that seed does can make it meet this bug.
