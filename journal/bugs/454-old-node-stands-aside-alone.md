# Bug 454: an older history served on if the later disk ran the last release

An independent test of the fix of [bug 436](436-older-history-serves.md) found it on real processes, in 4 runs of 4. Three machines were restored from images, two of them with this program, and a setting was changed. The third then returned on its later disk with `ddb46317`. The other two went on serving the older history.

A machine that sees another history sends its own, with its uptime, and waits for the answer. `ddb46317` answers only if it has run longer than the sender. Otherwise it stands aside in silence, so the sender never heard that the two were rivals.

This program has no use for the uptime, and now always sends zero, so the old program always answers. A machine that is told to stand aside also says the same in return, since the old program would otherwise go on alone (`machine/identity/rivals.rs`). No format changed.
Two machines that both run `ddb46317` still settle the matter as that release does.

The test is the case `03-roster-of-another-history` with `old`. A side served in both runs before the fix, and in neither after it.

A second independent test found that it still showed if a *restored* machine ran `ddb46317`. The later machine stood aside with the first rival that it met, before it had heard the others, and that rival told nobody. A machine that has stood aside now also tells each peer that it first hears in the next two seconds.
Comparing the times at which the processes started was rejected, since that would rest on their wall clocks. The test is `a_machine_that_stands_aside_at_its_start_tells_those_that_it_had_yet_to_hear`.

## The timer

A third independent test paused the other restored machines for four seconds, and they served on. That needed no old machine if the one that met the later disk had just restarted, since it had then heard nobody.

The timer guessed whether a process had started before the meeting, because a later start was taken for an operator's choice. That premise was wrong: a supervisor restarts nodes too. A machine that stands aside now tells every process that calls it, and the timer and the record of which process was heard last are gone.
Gossip calls every listed machine, even a missing one, and the roster's leader calls those that were drained, so a pause or a cut of any length ends with a call.

The cost is that a rolling restart no longer ends the refusal, and that one forgotten node stops the chosen side again. The runbook already said to stop all nodes, and the log now names the machine that gave the order. No format changed.

The tests are `a_machine_that_was_cut_off_when_the_histories_met_stands_aside_however_late_it_calls` and the case `454-older-history-outlasts-a-pause`. Both failed before the fix.
`a_roster_of_another_history_neither_spreads_nor_is_replaced` demanded service from a side that restarted beside a running rival. It now demands a refusal there, and the same service once the rival has stopped.

## What is left

If both machines of the first meeting run `ddb46317`, the younger stands aside and sends nothing more. To an upgraded machine that has not heard it, that looks like a hung process, beside which it must serve. The case `454-two-old-machines-tell-nobody` shows it, and is expected to fail.
