# Bug 410: a misspelt variable was ignored

**Found by** an independent review of the design. A trial of the manual found the second part.

**How it showed.** A node with `RIGHTLINK_ZONES` ran with no zone, and said nothing. Also, step 2 of deploying failed as it was written, since no step brought the certificates to the machine.

**Cause.** Only the file's keys were checked against the settings.

**Fix.** A node or a proxy exits with code 2 if a variable's name differs from a setting's in about a third of its letters or fewer, whatever their case, and says which was meant. The manual has the missing step.

To refuse every unknown `RIGHTLINK_` variable would be simpler, but Kubernetes sets `RIGHTLINK_PORT` and `RIGHTLINK_SERVICE_HOST` in each pod beside a service of that name. So a name that resembles no setting is still ignored.

**Cost.** A script's own variable with a name that near to a setting's must be renamed.

**Test.** `a_misspelt_variable_is_named_and_those_of_other_programs_are_left_alone` failed without the fix.
