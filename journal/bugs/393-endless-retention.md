# Bug 393: one roster entry crashed every machine, at every start

**Found by** an independent review of the design.

**How it showed.** An admin's program set a retention of `Duration::MAX`. All three machines exited with "overflow when adding durations", in each of four rounds of restarts.

**Cause.** Only the command line bounded durations and sorted depots. `Retention::horizon` added to the span without a check.

**Fix.** The roster's leader runs `Change::validate` before it logs a change, whichever machine took the request. That names every kind of change, and bounds spans, lists of depots, and an applicant's address and zone. A founding roster's spans and depots are checked too.
The checks do not run when an entry is applied, since what an entry of format 8 does is frozen. The addition saturates, so a cluster that has the entry starts and serves.

**Cost.** None for a request that the command line could make.

**Tests.** `races/extremes.rs` has three, and each failed without the fix: values out of bounds are refused, a roster with endless settings serves and restarts, and 2,400 well-formed requests with extreme values stop no machine.
The second passed at first without the fix, because the sum overflows only once the time of day has gained on the cluster's clock. The steps of a recovery and of an upgrade are not among the random requests.
