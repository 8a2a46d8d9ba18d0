# Bug 45: a revoked certificate wrote whenever a node started

Status: partly fixed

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

## What is left

A node that was down when a name was revoked, or that has lost its disk, can learn of it only from its peers.

- It takes a revoked *machine's* key for a peer's until it has heard, and peers believe each other. Refusing peers until then would not help while the thief has that machine's address,
  which the node dials. It would also shut out the machines that an old disk does not know, whose calls keep that disk from serving stale data (Rules 9 and 11). We chose the data.
- If it reaches nobody for three seconds, it takes operators' requests by the list that it has. Here D84 ("out of a machine that restarts") conflicts with D53: it may be waiting for `vouch`.
- If it reaches only machines that have missed the revocation too, it goes by their list for everything. Here D84 conflicts with D21, that no healthy range depends on the roster's group.

`tests/known-issues/45-revoked-machine-greets-a-returning-node.py` shows the first.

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

## Cost

With TLS, a node that has just joined or founded a cluster serves clients only once the roster's leader has answered it, or after 3 s, and a node admits no other during that wait.
A gRPC call or a proxied request whose caller hangs up is no longer retried. Its outcome was unknown to that caller already.

## Second reading

An independent reader broke the fix. A node was down for a revocation and restarted while its peers were paused. After three seconds it took a revoked scanner's puts, and when the peers woke, one reached the leader before
the list reached the node. That stored a forged record in one round of four. Rule 5 does not force this, since any machine that has the revocation can tell of it.

Such a node now takes no request for records, and gives no proxy its list, until its [check of the roster](../crates/protocol/src/roster_check.rs) has passed. It holds no election before that either.
`a_machine_that_returns_alone_takes_no_request_for_records_by_its_old_list` fails without this, because the node searches for the scanner's key. The cost is that such a node refuses the native protocol as `UNAVAILABLE` and gRPC as
busy, with no word of which group is down.

The argument about a machine's key holds for a thief who also has that machine's address, so no fix is complete. It does not cover a thief without the address, as in the expected-to-fail test.
A node that believed only the peers that it had dialled, until it had the list, would keep that one out. It would then need another way to hear from machines that its disk does not know. We have not tried that.
