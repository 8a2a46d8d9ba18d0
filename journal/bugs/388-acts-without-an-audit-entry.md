# Bug 388: some acts left no entry in the audit trail

**Found by** independent tests of the guards and of the manual.

| How it showed | Cause | Fix |
|---|---|---|
| A second range delete with the same end and a later start had no entry. Through a proxy, 83 of 85 had none | The trail guessed that any such request of one session was a further step | The client gives the steps of one range delete one random number. A step without one is an act of its own |
| `hold moves` stopped retention unrecorded, under "All is well" | A hold was taken for a tool of tests | In format 9 it has an entry, and `status` reports it while there is a retention |
| `cert issue` with a full stdout made a certificate and no entry | It printed first | It records first |

A machine cannot tell a step from a new delete by the cursor that was answered, since the next step goes to another machine.

**Cost.** A client of `ddb46317` gets an entry for each step. A caller that reuses its number on purpose can still erase again, for ten minutes, within a range for which it is listed. [Bug 501](501-reused-number-hides-an-act.md) has since replaced that number.

**Tests.** The last three of `access/audit.rs`, and `the_deletes_of_one_session_are_one_act_only_if_they_name_one_command_and_come_one_way`. The simulator's simple client now numbers its range deletes too.
