# Bug 386: connections outlived an expired intermediate

**Found by** an independent test of the guards.

**How it showed.** 15 s after an intermediate had expired, new connections were refused and old ones still deleted ranges.

**Cause.** The guard's review looked only at the date of the caller's own certificate.

**Fix.** A pass keeps the ends of its intermediates, and its chain is verified again when one has passed. So a needless intermediate ends nothing.

**Cost.** One more verification for each connection, when an intermediate expires.

**Tests.** `a_pass_ends_with_the_intermediate_that_it_rests_on_and_with_no_other` failed without the fix.
