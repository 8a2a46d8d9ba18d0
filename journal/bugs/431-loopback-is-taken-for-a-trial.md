# Bug 431: on loopback, any cluster served a caller that named none

**Found by** a review of the tests that had been changed. Those of bugs 38 and 43 had been moved off loopback so that they would pass.

**How it showed.** A node listened on loopback without TLS, as it does behind a tunnel or a service mesh. When its address passed to another cluster, that one told a caller without an id that its record was absent, and took its next put.

**Cause.** Loopback without TLS was taken to mean a trial.

**Fix.** A trial also needs the setting `--trial`, which `local up` gives its nodes. The same holds for a proxy.

**Cost.** Callers of nodes and proxies that were started by hand on loopback need the cluster's id.

**Tests.** `on_loopback_only_the_nodes_of_local_up_serve_a_caller_that_names_no_cluster`. The tests of bugs 38 and 43 run on loopback again, with default settings. That of bug 43 fails with the program from before the fix.
