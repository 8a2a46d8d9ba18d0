# Bug 530: two imports of one input shut each other out

Status: fixed.

**Found by** the author of the fix of [bug 32](32-import-again-is-undone.md), who recorded it as a cost.

**How it showed.** Of three imports of one file that began 50 ms apart, one or two exited with 4.

**Cause.** Imports of one stretch share a session, so that a repeat shuts out the late puts of a run that was killed. A run that was still alive took that for a failure.

**Fix.** An import that is shut out reserves new ids, and stores the records that have not been confirmed to it. It gives up if that gains nothing for twelve timeouts, or if a recovery has come between. A run that was killed is shut out as before.

**Failed attempt.** The first fix began the stretch again after ever longer pauses. Three imports that overwrote 100,000 records then had not ended after 27 s.

**Cost.** Each time that it is shut out, an import waits out one timeout and up to a second more. If the input repeats a key in different stretches, its last line is sure to stand only once all the imports have ended.

**Test.** `an_import_that_another_of_the_same_input_overtakes_goes_on`.
