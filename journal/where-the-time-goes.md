# Where the time goes

## The question

The main job is 500,000 operations a second from 9,000 scanners, on 300 nodes that hold 4 billion records. Earlier runs of it gave medians and tails, but not what the machines were doing meanwhile.
One computer cannot hold that much data, and has no network between its nodes. So these questions need separate machines:

1. How far is each phase from what the hardware allows, and is the rest computing, sending, the disk or waiting?
2. Which machines finish last, and why?
3. What breaks first under more load, when the busiest host loses power, and in a count of everything?

The smallest cluster that answers them has a core for each node, which is 75 hosts of four cores, and hosts for the generators and proxies.
