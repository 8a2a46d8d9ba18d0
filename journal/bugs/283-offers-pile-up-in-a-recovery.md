# Bug 283: offers piled up during a recovery

At `4da6778f` the listed seed 76002095 seemed to hang while its operator waited for a recovery. Printing the recovery's requests showed that it was only slow to simulate.
It concluded after 22 simulated seconds, when the seed had used about 155 s of CPU in a release build. The seed has long keys, a fanout of 3 and a workload that grows the tree from 560 to 4,500 nodes meanwhile.
Our first guess, that the rebuilding of parents never catches up with a busy edge, was wrong.

Six of six stack samples were in the giver. A fenced group applies `LetGo` as nothing, but its leader went on proposing it. Each such run kept its turn until its offer expired, further offers
waited behind it, and every poll looked at them all. One group had 97. That wastes CPU and log entries during a recovery, and loses nothing.

A giver now drops the offers that it may not act on, as if they had expired. Run side by side for the same time, the seed reached 45.4 simulated seconds with that change and 32.5 without. The recovery begins at 23.7.
`a_fenced_group_does_not_try_to_let_go_of_a_leaf` needs no seed. The simulated operator now waits 120 simulated seconds at most, as the seeds of loss already did. That would not have ended this seed.

## The simulator's part

With that mend the seed still ran for many minutes, in `Operator::members_for`, which verified the whole tree before each page of the final scan. That now uses the tree of the last check, and checks again only after a request has failed.
The seed passes in 163 s of a debug build, and is the slowest of those listed.
