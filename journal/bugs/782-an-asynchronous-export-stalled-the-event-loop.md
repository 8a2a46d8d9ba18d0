# Bug 782: an asynchronous export stalled the event loop

Status: fixed

## How it showed

An independent test of the clients found it. No other task ran for 356,000 rows, which took 2.5 s.

## Cause

An export's pages have been read ahead, and a call that is ready at once awaited nothing.

## Fix

Each iterator yields to the loop before it fetches a page.

## Cost

One turn of the loop for each page.

## Test

`test_other_tasks_get_a_turn_for_each_page_of_an_export`, in `clients/python/tests/test_callers_code.py`.
