# Bug 448: Python's blocking client could wait for ever for a retry

Status: fixed.

**Found by** the test of the retry budget, on a loaded computer.

**How it showed.** In 2 of 16 runs, one thread stayed in `RetryBudget.spend` long after its deadline.

**Cause.** On Python 3.11, `SimpleQueue.get` with a very short timeout sometimes never returns. It seems to take a remaining time below zero for no limit.

**Fix.** The client's queue waits on a lock, with a time that it reckons itself.

We also suspected this of [a first write that was refused after 8 s](../replaced-tests.md). But that call ended, and this wait would not have, so that is still unexplained.

**Test.** `test_a_wait_ends_though_its_time_is_up_before_it_begins`, in `clients/python/tests/test_budget.py`.
