# Bug 314: Long fences made a batch's refusals too large to arrive

An independent test of suspected faults found it. Each of 1,000 failures quoted its range in 8 KB, so the library dropped the response and the writes ended as unknown.

## The fix

A failure's message in a batch is cut in the middle to 900 bytes.

## The test

See `a_full_batch_of_long_failures_fits_beside_the_values`.
