# Bug 377: one huge value made `put_many` call sound records invalid

Status: fixed.

**Found by** an independent trial as a user.

**How it showed.** With one value of 5 MB, the 900 records before it failed as `Invalid`.

**Cause.** A batch was closed after the record that filled it, and the gateway refused the whole request.

**Fix.** A batch is closed before the record that would overfill it. We also went through the arguments for plausible wrong types. `count([])` counted everything, `Key.of(17)` made 17 zero bytes, and `where(key)` took the key for a parcel. These and others now raise `TypeError`.

**Test.** `clients/python/tests/test_arguments.py`.
