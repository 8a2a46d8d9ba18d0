# Making CI fail only for a reason

**The problem.** Two whole runs of CI failed, each for one test, after two runs of the same source had passed. Only the end of the output was kept, and it named no test. An independent test of CI traced five such tests to three bugs of the store, 759, 795 and 805, each of which needs only that a node stands still for a moment.

| What hid them | Now |
|---|---|
| The summary named stages | `tools/ci/digest` ends a run with each failed test and its assertion, and with each case that was run again |
| In the known issues' cases, every wait that ran out counted as a fault that could not be set up, and got two more tries | Such a wait fails the case at once, as does a command of the set-up that fails. Only a fault that needs luck is tried again |
| Nothing made nodes stand still | `tools/ci/with-stalls` freezes each node for 0.1 to 0.3 s, about once in three seconds |
| The cases that flood ran beside the tests that wait | They have a phase of their own |
| The installs and the directories of older releases shared three ports | The installs have others |

`with-stalls` uses the freezer of cgroups. With signals it would wake a node that a test has stopped, and an earlier injector crashed `strace`.

## What the stalls showed

We ran the 489 process tests once while 1,665 nodes were stalled 3,482 times. One failed: `a_command_is_not_referred_to_a_former_leader_of_the_roster_for_ever` waited for a restarted machine to be handed its lead. It did so again in one run of six, and in none of six without stalls.
The machine was fit, and no lead had been offered to it. By the code, a leader hands over nothing while its peers keep running late, which is meant. So after 15 s the test now pauses the leader until there is an election. It makes the same demand afterwards.
The test of gathering was left out of that run, and passed four runs under stalls once it had been replaced.
