# Bug 874: lookups by parcel are refused over long links

Status: partly fixed.

## How it showed

An independent test of the fix of bug 800 found it before any release. Three idle nodes stood behind relays, and `where --file` asked for 3,000 parcels.
With a round trip of 300 ms, the first run exited with 3 after a tenth of them. When the round trip had grown from nothing to 150 ms, both runs did. The build before that fix served all.

## Cause

A machine's window of lookups began with 16 places however far its peers were, and the 1,024 lookups of one burst waited for it to grow. It also took all that a search needed beyond the quickest ever for a queue, so longer links closed it to 4 places for half a minute.

## Fix

The window knows the median round trip of the machine's heartbeats. Two of those are no wait, and a window that has been idle, or whose round trip has just leapt, has room for 500 lookups a second at that distance.
A round trip counts only between threads that are mostly asleep, and a longer one only while few lookups read. So a flood cannot excuse itself by the delay that it causes.

## Cost, and what is left

When a round trip leaps by 200 ms under 100 lookups a second, 16 are still refused while the window opens, where 563 were. The rule for a leap did not change that figure, probably since over 16 were reading by then. `known_874_…` shows it.

A flood on distant machines begins with larger windows. If links grow longer while the threads are busy, or only those to a minority of the peers do, the window still goes by the quickest search for up to 30 s.

## Test

`a_burst_of_lookups_is_served_over_links_that_have_become_long` and `a_steady_caller_is_soon_served_again_…` in `crates/sim/tests/sim/parcel_floods.rs`. Without the fix, 781 of 1,024 lookups fail in the first, and half in the second.
