# Bug 367: `import` dated day numbers, and milliseconds under `micros`, in 1970

Status: fixed

## How it showed

An independent trial imported the time `46389`, which is a spreadsheet's 2 January 2027, and milliseconds in a field `micros`. Both were stored with exit code 0.

## Cause

The check for another unit knew no day numbers, and a field called `micros` was exempt from it so that exports of early records came back.

## Fix

The exemption is gone, and the day numbers of 2000 to 2099 need `--time-unit us`. `scan --json` adds `key_hex` to a record whose time would be questioned, so an export still comes back exactly.

The report suggested questioning every time before 1990. That would have refused all programs that number their records from zero. The narrower rule still refuses those that reach 36,526, and the changelog gives the flag.

## Test

`a_day_number_or_another_unit_under_micros_needs_the_flag`.
