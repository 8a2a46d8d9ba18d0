# The peak, and failures, on separate machines

## The questions

One box has no limit on a machine's network, shares its cores and its disk among all nodes, and cannot cut a host's power. So it has left these open.

1. What do three small hosts serve, with equal depots and with a single one? The busiest depot needs 425,000 a second at the seasonal peak. What does a bare echo reach on them? This needs three hosts and four generators.
2. Is the peak of 30 machines ten times that of three? It [was](sixty-machines.md) 40% of that. Do they serve 2,500,000 a second of the standard workload with no refusal? This needs 30 hosts, and generators to match.
3. Does a host's loss of power, or a zone that is cut off, fail a request on 300 nodes with 4 billion records ([bug 73](bug-73-large-clusters.md))? The 30 hosts rehearse it.
4. The rehearsal refused requests at hosts with steal time, which one box cannot show. Does a planner that avoids those hosts, and that leaves the busiest depot in place, cure that and the refusals at the seasonal peak? This needs the 30 hosts again.
5. Scans, handoffs and the generator's queues have changed since. What are the peaks now, and why does the planner still move the busiest depot? This needs the 30 hosts once more, with a log of the plans.
6. The plans moved false edges inside the busiest depot. Does it help to leave those alone, or to have machines to spare? Is the peak of 30 machines bound by their network? This needs 72 hosts: 48 and 24 generators, or 30 and 42 generators.
