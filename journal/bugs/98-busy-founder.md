# Bug 98: `local up` gave up on a founder that was busy entering the cluster

Status: fixed

## How it showed

`local up --nodes 1000` failed in every try on six cores, after about a minute. It said "this machine has entered a cluster since the connection was made", exited with 4 and stopped every node.
With 600 nodes it worked. That broke the promises B13 and D94. `init` founds a cluster with the same code.

[Bug 73](73-large-clusters.md) mentions one failure of `local up` with no known cause. Nothing shows that it was this one.

## Cause

Once the first founder is a member, the others can get the roster from it, before the command's own `Found` request reaches them. A machine that enters the cluster so refuses the connections that it greeted while it was waiting.
The command allowed for that by asking the machine for its roster, but only once. While 1,000 nodes start on six cores, that question can fail too, and one such machine failed the whole command.

## Fix

After a failed `Found`, `enrol` in `crates/cli/src/founding.rs` asks for the roster, each time on a new connection, until the answer is definite. The new cluster's roster is a success.
Another cluster, a closed port, or a refusal other than "busy" is a failure at once. The message now also names the machine, and says what the last question found. `Found` itself is still sent only once.

A machine that answered `Found` with "busy" gets the usual time for a start, which is 60 s and 100 ms for each founder. One that did not answer may be dead, and gets only the 100 ms for each founder.

A first attempt took every connection that failed before the timeout for a definite answer. The 1,000 nodes then failed again, because the command was itself so short of processor time that a node hung up on it with "no greeting came within 5s".

## Test

`a_founder_that_is_busy_entering_the_cluster_is_waited_for`, in `founding.rs`, plays a machine that is busy, is silent, hangs up and is busy again before it answers. It fails without the fix.
Three tests beside it check that the command does not wait for a machine that is in another cluster, has died, or is frozen.

With the fix, `local up --nodes 1000 --leaf-records 8 --cache-mb 8` succeeded in both of two tries on six cores, after 129 s and 97 s. We put no load on those clusters.

## Cost

No format or message between machines changed. Some failures are reported later, if they arise between the draft and `Found`.
A founder that falls silent takes up to 100 ms more for each founder, and one more timeout. One that says "busy" and then falls silent, or that has begun to join another cluster which does not admit it, takes 60 s more than that.

## An independent reading

A reader ran the four tests, and otherwise only read the change. The loop sends nothing but reads, accepts only the new cluster's own roster as success, and ends at its deadline, so it can neither found twice nor hang. It did not start 1,000 nodes again.
