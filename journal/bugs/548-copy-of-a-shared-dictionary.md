# Bug 548: a Python call raised `RuntimeError` beside other threads' calls

Status: fixed.

**Found by** a test of the Python client, once.

**How it showed.** A call raised `RuntimeError: dictionary keys changed during iteration` from `is_spoilt` in `_fork.py`.

**Cause.** That function iterated over a copy of the dictionary of calls. In Python 3.11, `dict.copy` is not atomic: it copies the keys, allocates the dictionary, and then reads the size. The allocation can run the garbage collector, whose finalizers let another thread end a call.

**Fix.** The module keeps the calls' process in one variable, and iterates over nothing. The receipts were copied in the same way, and now use `dict(...)`.

**Wrong guess.** Our first test began a call during the collection, and passed. Only a call that ends makes the copy too short.

**Test.** `test_a_call_may_end_while_the_garbage_collector_interrupts_a_look_at_the_calls`.
