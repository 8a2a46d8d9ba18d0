# Bug 303: A write with a short timeout ended as unknown while disks hung

The audit's story `overdue-commits` found it on a busy computer. Each attempt let the machine use nine tenths of the time that was left. So a put with one second was answered `BUSY` at 900 ms and sent again, answered at 990 ms and sent again, until an answer came too late.

## The fix

A write keeps back a tenth of its whole timeout, or half of what is left. One that can still be refused is not sent again with less time left than twice its slowest answer, or than that tenth if it is less. Python sends no refused write again in the last quarter of its time.

We first stopped all retries in the last tenth. That refused writes which quick machines could still have served, and an existing test said so.

## The test

See `a_write_with_a_short_timeout_is_refused_by_slow_machines_whose_disks_hang`, `no_attempt_begins_that_could_not_be_answered_in_time` and Python's `test_a_refused_write_is_not_sent_again_too_late_to_be_answered`.
