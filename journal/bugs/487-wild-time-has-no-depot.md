# Bug 487: `count --by depot` left out a scan with a wild time

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With one scan that was dated in nanoseconds, `count --depots 17` said 11, and with `--by depot` 10 for the depot and 1 for other keys.

**Cause.** Selections and the index had learned that such a key is a scan, unless its depot could be text. The grouping had its own older rule.

**Fix.** The grouping by depot asks `end_of_times`, as they do. Such a scan has no hour that could be printed, so the grouping by hour still lists it apart.

**Test.** `a_scan_with_a_wild_time_counts_for_its_depot`.
