# Bug 454: an older history served on if the later disk ran the last release

An independent test of the fix of [bug 436](bug-436-older-history-serves.md) found it on real processes, in 4 runs of 4. Three machines were restored from images, two of them with this program, and a setting was changed. The third then returned on its later disk with `ddb46317`. The other two went on serving the older history.

A machine that sees another history sends its own, with its uptime, and waits for the answer. `ddb46317` answers only if it has run longer than the sender. Otherwise it stands aside in silence, so the sender never heard that the two were rivals.

This program has no use for the uptime, and now always sends zero, so the old program always answers. A machine that is told to stand aside also says the same in return, since the old program would otherwise go on alone (`machine/identity/rivals.rs`). No format changed.
Two machines that both run `ddb46317` still settle the matter as that release does.

The test is the case `03-roster-of-another-history` with `old`. A side served in both runs before the fix, and in neither after it.

A second independent test found that it still showed if a *restored* machine ran `ddb46317`. The later machine stood aside with the first rival that it met, before it had heard the others, and that rival told nobody. A machine that has stood aside now also tells each peer that it first hears in the next two seconds.
Comparing the times at which the processes started was rejected, since that would rest on their wall clocks. The test is `a_machine_that_stands_aside_at_its_start_tells_those_that_it_had_yet_to_hear`.

## What is left

An independent test showed it with one restored machine of `ddb46317`, if the other restored machines were paused for longer than those two seconds. It needs no old machine if the one that meets the later disk has restarted during a cut. We have tried no fix, and CI has no test of it.
