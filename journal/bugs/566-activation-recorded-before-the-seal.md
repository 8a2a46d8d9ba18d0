# Bug 566: a machine that was not sealed recorded an activation

Status: fixed. It was seen only in the simulator.

**Found by** a sweep of the seeds 99600000..99601600 on `31d331a2`, in seed 99600886.

**How it showed.** A machine whose directory had format 8 encoded the name of format 9, which an earlier release cannot read.

**Cause.** `upgrade finalize` seals the machines of the roster, and then asks any machine to activate the format. In the seed it asked one that was not sealed, while a drain was under way.
Such a machine refuses, but it first entered the act in the audit trail, and offered that entry to others.

**Fix.** It now refuses before it makes an entry.

**Test.** `a_machine_that_is_not_sealed_records_no_activation` fails without the fix.
