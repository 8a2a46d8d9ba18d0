# Bug 214: a machine was ready before its computer was enrolled

The story `twins` [did not finish](../promises-with-segments.md#twins-did-not-finish) with seeds 2 and 52711. A clone of machine A had been enrolled as an elector in A's place. A came back, its replicas caught up, and `/readyz` answered 200.
The story then replaced B, as the manual allows. A had not been enrolled again, so one elector of three was left, and B could never pass its restart check.

A machine now reports that it awaits enrolment until every list of electors in force names its computer. Its restart check must have passed too, since the roster on its disk still names it from before the clone. `/readyz` waits for that.
The story is unchanged. With debug builds it failed in three runs of five before the change, and held in four of four after it.
`a_computer_that_returns_in_place_of_its_clone_is_ready_only_when_another_may_be_replaced` does the same in the simulator, and fails without the change.

## Bug 215: no `fork` command beside a newcomer

In seed 93000227, nine machines of a cluster of format 7 waited for a fork, and a tenth had just joined. In that format `status` advised a fork only if every machine that was up waited for one. Half of them are now enough.
It also says that their groups wait for a fork, and no longer that they are electing. `status_gives_the_fork_command_when_all_machines_but_a_newcomer_wait_for_it` fails without the change.
