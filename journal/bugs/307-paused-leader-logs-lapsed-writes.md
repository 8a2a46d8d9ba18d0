# Bug 307: A paused leader logged writes that had lapsed

An independent test of suspected faults found it. A turn read the time before it read its requests. After a pause between the two, a lapsed put could be logged behind a later one.

## The fix

The turn reads the time after the clients' requests, and deadlines are judged no earlier than the arrival of the latest envelope. A forwarded write also gained any jump of the clock before its envelope left, so its time is now reckoned as it leaves. That costs a lookup for each forwarded change.

## The test

See `a_write_that_is_read_after_a_pause_is_not_judged_by_the_time_before_it` and `a_forwarded_write_gains_no_time_when_the_clock_jumps_before_its_envelope_leaves`. The order within the driver's turn has no test of its own.
