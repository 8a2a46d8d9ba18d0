# Bug 325: remains went unreported

An independent test of upgrades and recoveries found two cases in which `status` said nothing of a removed machine that ran with 2,000 records which the cluster lacked.

In one, a new machine had been given its address. The roster lists no keeper at a member's address, and the census took an answer from another machine for silence. The census now lists any removed machine that answers, so `remains` accepts it too.
The test is `remains_are_reported_and_saved_although_another_machine_has_their_address`.

In the other, it ran an earlier release after `upgrade finalize`, so no member could hear it. `status` now asks the drained machines that have not said farewell, and names those that cannot read the cluster's format.
That costs up to half a second while such an address drops packets. The test is the case `325-drained-machine-runs-an-earlier-release`. Each of the two tests fails when its fix is taken out.
