# Bug 842: a closed Python client kept its thread

Status: fixed.

**Found by** an independent test of the Python client.

**How it showed.** After `close()`, the client's thread lived on for as long as a view or an iterator of it was referenced.

**Cause.** Only dropping the state that they share ended the runtime.

**Fix.** `close` lets go of the runtime. Each poll of a call holds it too, since a timer panics if its runtime ends beneath it. A later poll finds the client closed before it looks at any timer.

**Cost.** A lock and a reference count for each poll.

**Test.** `test_a_closed_client_ends_its_thread_although_a_view_and_an_iterator_are_left`, in `clients/python/tests/test_asyncio.py`.
