# Bug 20: a cluster that had grown to three machines acknowledged writes on one disk

Status: fixed

## How it showed

An outside review founded a cluster on one machine, admitted two more, and froze them before they had copied anything. `put` exited with 0.

## Cause

A new member votes only once it has caught up, and until then the founder is a majority by itself.

## Fix

Once the roster has three machines, a group with one voter refuses every write as busy. Reads go on. `status` says which groups are on one disk.

## Test

`a_cluster_that_has_grown_to_three_machines_acknowledges_no_write_on_one_disk`, in `sim/tests/sim/sole_voters.rs`. Without the fix the put was acknowledged.

## Cost

Availability: from the third machine's admission, a group takes no writes until a second machine has copied it, and none for as long as both newcomers are down. To grow without
that pause, add the third machine only when `status` shows that the second has caught up.

## Second reading

An independent reader saw its test fail with a sole voter let write. The outside review's script passes. The rule goes by the leader's copy of the roster and applies as a write is admitted. So, by reading, a write that was
admitted before the leader heard of the third machine is still acknowledged as in a cluster of two.

Another reader **broke the fix** that way. The second machine led the roster while the first was still the tree's only voter. The first logged the third machine's admission, was cut off before it heard that this was committed, and went on
acknowledging new writes on one disk. Now, in a cluster of two, a sole voter also refuses unless its machine is a voter of the roster and has applied all of that log. With two voters, nothing is committed that is not there.
`a_sole_voter_that_may_have_missed_the_third_machine_acknowledges_no_write` had its put acknowledged without this.

In a cluster of two, a group that the second machine has yet to copy now refuses writes while a change of the roster is undecided: for a moment, or until the other machine is back.
A write that was taken before the third machine was admitted is a write to a cluster of two, for which two disks are not promised.

The last reader read that change, ran nothing against it, and found no hole. A roster with two voters cannot admit a third machine without this machine's log, and the refusal does not apply to a cluster of one.
