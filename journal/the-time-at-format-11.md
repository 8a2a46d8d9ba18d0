# Where the time goes after the work on the cost of a request

## The question

At `d796e2ab`, [300 nodes spent 102 µs on an operation](the-time-at-format-10.md), and the p99 was 248 ms. One computer has neither their data nor their round trips, so it cannot say how much of that the later changes have removed. Three questions need separate machines:

1. On the same hosts and the same 4 billion records, what do an operation, the median and the p99 cost now, beside `d796e2ab`?
2. Does turning the parcel index on still get requests refused?
3. Does the cut of a zone still stall requests for 5 s?

The smallest cluster that answers them is that of the earlier runs: 75 hosts of four cores for the nodes, and 18 for the generators and proxies.
