# Bug 876: a scan closes the window of its client's other requests

Status: fixed

## How it showed

An independent reading of the bound on a window's bytes found it before any release. On real processes, a client that was 300 ms away made 5,000 lookups a second beside four scans. Their median was 1.06 s, against 0.64 s without the scans and 0.69 s with an older client. Those were single runs on a crowded computer, in which the one without scans had failures too, so they only suggest it.

## Cause

The bound goes by the mean of the last sixteen answers, and cut the window's size. A few pages of a scan thus left about 140 places, from which the window had to grow again by round trips.

## Fix

The bound limits what is sent, and leaves the size alone. A few dozen small answers lift it again.

## Cost

None. Large answers are bounded as before.

## Test

`a_few_large_answers_do_not_close_the_window_of_many_small_ones` in `crates/core/src/client/flow/window.rs`.
