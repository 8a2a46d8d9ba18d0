# Bug 407: drains that began together passed the guard on zones

Status: fixed.

**Found by** an independent trial of the manual.

**How it showed.** Two commands each drained one of the two machines of a zone, and both exited with 0.

**Cause.** Each judged by the roster from before the other.

**Fix.** The request names the machines that the command counted on, and the roster refuses it if one of them has begun to leave. That covers the checks of room and memory too. Naming the roster's edition would have refused drains at every unrelated change. Looking again after the request does not work, since an empty machine is gone before a cancellation could arrive. So this needs format 9.

**Test.** `a_drain_is_refused_if_a_machine_that_it_counted_on_has_begun_to_leave`.
