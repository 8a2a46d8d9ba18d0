# Bug 550: one damaged leaf kept a continued backup from saving the keys after it

Status: fixed.

**Found by** an independent test of operators' tools.

**How it showed.** A leaf of 55 records was damaged on all replicas. `--follow` and `--incremental` then lacked over 2,200 of 3,299 records, and said that all readable keys were saved.

**Cause.** Once keys are held back, a pass ends when it has had no page for five seconds. The first refusal takes just that long, so the keys after it were never asked about, and every pass began at the same place. By the code, 32 ranges that are down could keep all others from their turn in the same way.

**Fix.** The keys after the first refusal get a second. Each pass also tells the next what was held back. That one asks about all other keys at once, and about those in a queue of their own, in a random order. So each pass gets further.

To ask about every key in each pass would be simpler. But a dead group may be refused a leaf at a time, and the others' changes would wait for hours.

**Test.** `tests/known-issues/fixed/550-damaged-leaves-hold-back-an-increment.py` failed without the fix. `the_keys_after_those_that_an_earlier_feed_found_down_are_asked_about_at_once` is for many ranges.

**Cost.** A pass during an outage can take one timeout more. A run of damaged leaves is crossed at one for each timeout, and a new command begins that again.
