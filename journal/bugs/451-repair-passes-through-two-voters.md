# Bug 451: a repair passed through two voters

An independent test of the latest fixes killed a member, and killed a second while a spare was taking the first one's place. The first returned with its disk, so three of four machines ran. Yet the group stayed stopped, and `status` offered only `vouch --accept-loss` or the return of the second.

The cause was our fix of [bug 327](326-absent-leaver-goes-last.md#bug-327), which no release had. `next_step` removed a silent leaver before it promoted the learner. For a moment the group had two voters and needed both, and neither the leaver nor the learner could help.

We undid that order: the learner is promoted first, as in `ddb46317`. The fix of bug 326, which only chooses among leavers, stays.
That opened bug 327 again, until it was fixed in another way. It was the lesser bug, since it takes a power cut beside a lost disk, where this one took only kills.

The test is the script `member-returns-after-a-second-kill-in-a-repair`, which failed before. The case on real processes now passes too. It is not in CI, since it can miss its moment.
