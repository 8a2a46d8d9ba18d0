# Bug 375: through one `AsyncClient`, a dead range got a healthy range's puts refused

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** At 100 puts a second to each, half of the healthy range's were refused.

**Cause.** A call kept one of 200 turns while it waited for the retry budget, which paid for twenty second opinions a second. Each refusal also moved all calls to the next machine.

**Fix.** A call holds a turn only during an attempt, and retries have their own turns. The second opinion is free, and further retries for dead ranges have their own budget. Each call goes round the machines by itself. Afterwards all 3,000 puts were made. That was not enough for a burst of 1,500 lookups, since a refusal can take two seconds. So an attempt now gives its turn up after 250 ms, if a later one has been quick, and while fewer than 1,500 have done so. Without the first condition, a client that was short of processor time flooded itself, and 240 of 4,500 healthy puts ended as unknown. Beyond that, calls for a dead range still delay others.

An export or a count of a span of time also looked for the next depot from a key outside that span, if it began there, and could fail at a dead range of no concern. It now goes straight to the next depot, as `an_export_of_a_span_of_time_does_not_look_into_a_dead_range_after_that` shows.

**Test.** `clients/python/tests/test_dead_range.py`.

**A failure of that test.** It failed once on a computer with a load of over 200 on 32 cores. We guessed that no attempt had counted as quick, and made that measure relative to the waiting attempt's own time. That gained nothing, and was dropped: with 150 to 800 ms added to each call, the last healthy lookup came after 6 to 14 s before, and 6 to 16 s after.
A pause of 20 ms in each turn of the event loop does give that failure, with either code, for 415 to 425 of 1,000 lookups. So we take the client's lack of processor time for the cause.
