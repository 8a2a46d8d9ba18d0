# Bug 801: after a bulk load the index stays behind on an idle cluster

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** After 6,400 records of 60 KB, every `where` was partial for over 45 s, while the nodes used 5% of a core.

**Cause.** Debts were paid once a tick, and only up to the first leaf that was not in memory. Only a whole build read ahead.

**Fix.** Every debt reads ahead, and goes on as soon as a read has come, within the machine's [budget](../background-budget.md). A page costs by its keys and not by its values.

**What is left.** A large debt is still paid in the order of its records, so its entries land all over the index. The case of 5 million small scans was not run again.

**Test.** `a_debt_of_large_cold_records_is_paid_at_the_pace_of_the_disk` in `machine/races/index_pace.rs`.
