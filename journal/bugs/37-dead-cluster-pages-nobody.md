# Bug 37: a cluster that was wholly dead paged nobody

Status: fixed

## How it showed

An outside review killed every machine while a real Prometheus also scraped a proxy or a second cluster, and then restarted them all without their volumes. Every key was refused for 100 s, and there were only tickets.

## Cause

All the paging rules but one judged a value that a living member exports. That one was silenced by any target that answered, in any job.

## Fix

`RightlinkAllDown` pages for each job in which no target is a member of a cluster or a proxy, and it remembers for a day a job whose targets have gone. `RightlinkProxyCutOff` pages for a proxy that does not hear from its cluster.

## Test

`deploy/alerts.test.yml` has a story for each of the three cases, and all three fail with the old rules. `prometheus_finds_the_machines_and_alerts_while_they_are_dead` runs them, and now also kills every machine behind a real proxy.

## Tests that changed

The older stories gained the series `rightlink_cluster_groups`, which every real member exports. "Discovery loses every machine" expects the new page as well. The test with a real Prometheus waits for four targets, since it has a proxy.

## Cost

A job that is removed or renamed pages for a day, unless it is silenced.

## Second reading

An independent reader read the rules and found no fault, but did not run Prometheus. The changed stories keep all their expectations. A job whose name begins with `rightlink` and that scrapes something else would page.
