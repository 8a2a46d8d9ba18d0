# A revoked certificate wrote whenever a node started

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
- If it cannot reach the roster's group for three seconds, it goes by the list that it has. Here D84 ("out of a machine that restarts") conflicts with Rule 5, that no request depends on the roster's group.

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
