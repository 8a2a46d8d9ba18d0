# Bug 45: a revoked certificate wrote whenever a node started

Status: fixed by [quorums](../restart-quorums.md), except at a node that the revocation cannot reach, as the fault model says. [`cert revoke` now names such a node](../revocations.md). All but [the last section](#what-is-left-now) is from before the quorums.

## How it showed

An outside review knocked with a revoked machine's certificate over gRPC while one node restarted, and overwrote a record. On a node with an empty
directory a revoked scanner could do the same.

## Cause

The guard let the role `machine` in before it had any list, and a node in no cluster let everyone in. The gateway checked its caller once, and then
retried the call under the node's own certificate for up to 30 s. We found five more ways by reading:

- A machine that was revoked while the node was down had its native requests served until the list came.
- Envelopes that arrived with a peer's greeting were delivered even though its pass had been voided since.
- A proxy went on retrying a revoked client's requests for up to 2 s.
- A node on a new disk would found "a new cluster" with any roster, even a forged later edition of its own cluster's.
- A revocation could take a second to reach a machine's disk, or three in a large cluster, so a restart without the roster's group could go by an older list.

## Fix

A pass is *provisional* until the guard has a list to go by, and no request reaches the store on a provisional pass, by any protocol. A node that
joins or founds a cluster waits for the roster's leader as one that restarts does, and founds one only with a first edition. The router asks before every attempt whether the operation's caller has left
or lost its rights. A link delivers nothing on a void pass. A change of the revoked names is written to the log at once.

A node that was down when a name was revoked, or that has lost its disk, can learn of it only from its peers. What it does meanwhile depends on the proof that it has:

| It has | It takes |
|---|---|
| Nothing | A caller for a peer only if it dials the caller's address and finds the same name there (`door/call_back.rs`). A certificate is good only for its own hosts |
| Waited for three seconds | Also `status`, `vouch` and the steps of a recovery |
| Passed its [check of the roster](../../crates/protocol/src/cluster/identity/roster_check.rs) too | Also any peer that its list allows, and every request but a change of the roster |
| The word of the roster's leader | Everything. No setting, drain or admission can succeed without that leader, so the wait costs nothing, and a revoked admin cannot have itself reinstated by asking for it |

The address need not be in the node's roster, so an old disk still hears from machines that it has never known (Rules 9 and 11).

## What is left

In each of these cases, all that the node has seen is the same as if nobody had been revoked. So whatever it refuses, it also refuses to an honest caller. D84 promises that a revoked name is shut "out of a machine that restarts".

- **A revoked admin can run `status`, `vouch` and a recovery** at a node that reaches nobody, and a recovery can read or give up any range. D53 promises that the commands which `status` gives bring the groups back, and the other machines
  may be gone for good. No proof can replace the three seconds, since silence proves nothing.
- **It serves revoked clients after a `vouch`, or if the machines that it reaches have missed the revocation too.** D21 promises that no healthy range depends on the roster's group, and to these machines that group looks dead.
  `cert revoke` names the machines that have not confirmed.
- **It believes a revoked machine that answers at a host of its own certificate.** By D21 again, it must believe some machine other than the roster's leader.
- **An empty node obeys `init`, and answers health checks and `/metrics`.** It has no list at all, so D84 conflicts with founding any cluster. The metrics hold only what `/readyz` and the handshake show, and the alert for a machine that is not ready needs them.

`tests/known-issues/fault-model/45-returning-node-goes-by-its-old-list.py` shows all four.

## Test

| Test | Without the fix |
|---|---|
| `a_revoked_machines_certificate_is_served_nothing_while_a_node_starts` | The thief was served |
| `a_call_to_a_node_on_a_new_disk_is_not_carried_into_the_cluster` | The call was retried until its time ran out |
| `a_founder_waits_for_the_rosters_leader_before_it_lets_callers_in` | It let the caller in at once |
| `it_founds_no_cluster_whose_roster_could_displace_that_of_a_running_one` | It took the forged roster |
| `envelopes_that_came_before_the_list_of_revoked_names_are_not_delivered` | The envelope was delivered |
| `a_call_is_not_tried_again_once_its_principal_has_lost_its_rights` | The put was stored |
| `nothing_more_is_sent_for_a_client_that_has_been_shut_out` | The proxy went on retrying |
| `a_revocation_is_on_every_disk_long_before_the_next_checkpoint` | The restarted machine had no revoked name |
| `a_node_without_the_list_takes_a_key_for_a_peers_only_if_it_answers_at_its_address` | It answered the thief's greeting as a peer's |
| `no_change_of_the_roster_is_taken_by_a_list_that_its_leader_has_not_confirmed` | It passed on the thief's request to be reinstated |

`the_metrics_of_an_empty_node_show_no_more_than_its_handshake_and_readyz` only keeps that statement true.

## Cost

With TLS, a node that has just joined or founded a cluster serves clients only once the roster's leader has answered it, or after 3 s, and a node admits no other during that wait.
A gRPC call or a proxied request whose caller hangs up is no longer retried. Its outcome was unknown to that caller already.
A node without a list makes one more handshake for each peer that calls, and does not hear a peer that it cannot dial. Until it has passed its check, it refuses `check` and `hold` too.

## Second reading

An independent reader broke the fix. A node was down for a revocation and restarted while its peers were paused. After three seconds it took a revoked scanner's puts, and when the peers woke, one reached the leader before
the list reached the node. That stored a forged record in one round of four. Rule 5 does not force this, since any machine that has the revocation can tell of it.

Such a node now takes no request for records, and gives no proxy its list, until its [check of the roster](../../crates/protocol/src/cluster/identity/roster_check.rs) has passed. It holds no election before that either.
`a_machine_that_returns_alone_takes_no_request_for_records_by_its_old_list` fails without this, because the node searches for the scanner's key. The cost is that such a node refuses the native protocol as `UNAVAILABLE` and gRPC as
busy, with no word of which group is down.

The same reader proposed believing only the peers that the node has dialled. Dialling back, and the narrower rights of operators, came of that, and have had no second reading.

A further reader read those two, and found no way past them. Each test failed without its rule. With TLS, a survivor of three that restarted alone still gave the right `status`, admitted a spare, and was recovered.
The argument for what is left holds: in each case the node has seen the same as an honest caller's node, which D53 or D21 obliges it to serve, or which must be able to found a cluster. Only an empty node's metrics and health checks are a choice.
Dialling back shows that the name answers at its host, and not that the caller is there. So a stolen key works from anywhere while the machine that it was stolen from still runs.

## What is left now

Two more cases have been mended.

- **An empty node** can learn of a revocation from the one thing that it is given, its certificate's directory. The authority now keeps the list, and writes it there as `revoked.txt`. The node reads that when it starts. A copy that is older than a reinstatement shuts that name out of the empty node until it is copied again.
- **A node that restarts alone** answers `status` only to admins and machines, who alone can end its wait. That costs an honest reader the report for as long as no majority is up.

For each of the others there is an honest run in which the node has seen just the same.

| Case | The honest run |
|---|---|
| An empty node whose files were copied before the revocation obeys `init` | It is the first node of a new cluster |
| A node that restarts alone answers a revoked admin's `status` | The others are gone for good, and D53 promises that `status` gives the way back |
| A node that runs on behind a partition serves by its old list | The others are down, and D21 promises its healthy ranges |
| A restarted node believes a revoked machine at its own host | Of three machines, the one that knows is dead, and the other two must serve |

That last proof holds only where the thief completes a majority. An independent reader suggested that in a larger cluster a node hold every peer's messages until it has the lists of a majority from their own connections.

**We built the weakest form of that, and left it out.** A restarted node of more than three took nothing but pings until it had heard as many machines as make a majority of its roster, whether that listed them or not.
On real processes, one node of seven was stopped, three others were drained, one was killed, and the first was started again. Three of the four machines were then up, but the node reached only three of the seven that it knew. It was still waiting when the run ended after 10 s, and nothing could have ended that wait but more machines. Without the hold it had passed its check.
So this is the honest run for a cluster of any size: the others were drained or have died while the node was down, and only the peer's roster can tell it so. A hold with a time limit would only let honest peers win the race, at a node that reaches them. It would add its limit to each start after a power cut, and we did not build it.
The full form would also connect each of 300 machines to 150 others after a power cut, which [the collectors](../restart-quorums.md) are there to avoid.

`tests/known-issues/fault-model/45-returning-node-goes-by-its-old-list.py` shows the first, second and fourth, and `fixed/45-uninformed-node-refuses-the-revoked.py` has the mended ones.
