# Bug 473: a second fork refused a survivor that had not heard the first one end

Status: fixed.

**Found by** [a reading of the forks](../reading-of-identity.md#left-as-it-is), and reproduced in the simulator.

**How it showed.** A fork ended, its command was interrupted, and one machine stopped before it had the news. When the new cluster had to fork too, the command said to leave a machine out, although that might hold the last copy.

**Cause.** By its own roster, that machine was still leaving the first cluster. Its longer line of clusters also made its roster seem the newest.

**Fix.** Lines are compared from the cluster that is being left, and a machine always obeys a fork away from its present cluster. Some survivor must know that the first fork has ended. If none does, the command says to repeat that one.

**Cost.** None.

**Test.** `a_survivor_that_has_not_heard_the_end_of_one_fork_takes_part_in_the_next`, which failed without the fix.
