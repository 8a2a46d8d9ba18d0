# Bug 368: Python's `Selection` was empty at its second use, and read `"17"` as two depots

Status: fixed

## How it showed

An independent test of the clients gave a `map` as the depots, and an independent trial gave text from the command line.

## Cause

The depots were kept as they were given, and iterated at each use.

## Fix

A `Selection` reads its depots into a tuple when it is made, also by `_replace`. Text, bytes and fractions raise `TypeError`.

## Test

`test_depots_that_can_be_read_only_once_select_the_same_each_time` and `test_depots_of_a_wrong_type_are_refused`.
