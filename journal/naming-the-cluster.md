# Every caller names its cluster

## The problem

Four bugs were open because a machine had to guess which cluster it, or its caller, belonged to. An image from a cluster of one served its old records ([7](bugs/07-lone-copy.md)).
`init` founded a second cluster on bare computers at members' addresses ([38](bugs/38-init-takes-a-spare.md)). A gRPC caller followed its address into another cluster ([43](bugs/43-plain-grpc-changes-cluster.md)).
Founders waited for ever after a power cut ([82](bugs/82-founders-lose-power.md)). Each fix so far had added a guess: a wait for seeds, a wait for callers, and a note of the computer's last cluster.
Each left a case, and the arguments that those could not be fixed all assumed that a caller may name no cluster, or that a cluster may grow from one machine.

## Options

| Option | Verdict |
|---|---|
| More guesses in `init` | A bare computer at a member's address has the bits of a new one. No guess can be right for both |
| The id in the certificates | They are issued before `init`, so a second `init` would found an empty cluster under the same id |
| A client keeps to the first id that it hears | That is what `53923e61` does. A command that starts after the address has changed hands hears the wrong one first |
| Refuse every caller that has no id | Safe, but `rightlink put hello world` would no longer work against `local up` |
| **Refuse them, except on loopback without TLS** | Chosen. That address means "the cluster on this computer". The id rides in the address, as `ID@HOST,HOST`, so that there is one thing to paste |

A mistaken `init` now makes a cluster that nobody can stray into. A cluster of one admits nobody, so no image of it can be older than a growth. A founder follows a caller from the cluster of its own draft.

## What the plan had missed

- **An id that was only heard looks like one that was given.** A client with several addresses compares their clusters first, and then greets with the result, so it would have passed the check.
  The greeting now says that its id is adopted. A client of `53923e61` cannot say so, and is still served: the changelog asks for clients to be upgraded.
- **Operators' requests stray too.** A `drain` or a `set retention` at the wrong cluster is as bad as a put. Only requests that look at the cluster's state, and those by which a machine enters one, need no id.
- **The refusal must not show the id,** or the user would paste that of the wrong cluster. `backup` did at first: it began a backup, failed, and named the cluster when it resumed.
- **Machines do not see a proxy's callers.** In format 7 a proxy reports its unnamed callers to a machine twice a second, so that `upgrade finalize` can list them, and learns from the answer when to stop serving them. A proxy of `53923e61` reports nothing, and is listed itself.
- **A name in `--join` may have many addresses.** Only the first was called, which could be the node's own.
- **`admissions.rs` and the file `applications` do not go with this change.** They guard the restart check against a loss that is accepted on a newcomer, which has nothing to do with naming.
  Quorums replace them in format 8. In format 7 a newcomer may run `53923e61`, which accepts a loss alone, so they stay for as long as a cluster can run in that format. That is by reading.

## Costs

`last_cluster.rs`, `init`'s checks of callers and notes, `--take-from` and a restart's wait for its seeds are gone, and `init` is two seconds faster. About 550 lines were added, over half of them for callers in format 7.
A named connection is judged once, at its greeting, so its requests pay one test of an empty field. That was not measured.

A tunnel or a service mesh in front of a node on loopback makes remote callers look like a trial's. A cluster that grew from one machine under `53923e61` can still have an old image, so removing the wait for seeds was wrong, and [it came back](bugs/07-lone-copy.md#the-wait-came-back). The guide says the first.

## Tests

`naming.rs` tries 19 commands without the id, a client that has only heard it, and `upgrade finalize` with unnamed callers at a machine and behind a proxy.
The scripts of bugs 38, 43 and 82 have moved to `tests/known-issues/fixed`, beside `07-cluster-of-one-does-not-grow.py` and `38-join-name-with-several-addresses.py`.

## Replaced tests

| Was | Is |
|---|---|
| Four scenario scripts, six scripts of bugs 3 and 7, and the audit's stories `lone-copy` and `growing`, which all grew a cluster from one machine | Tests that the growth is refused: `rule9-cluster-of-one-admits-nobody`, `07-cluster-of-one-does-not-grow.py` and `lone-copy`. `sole_voters.rs` still grows such clusters, by a planted switch, since format 7 could |
| `a_cluster_of_one_grows_to_three_copies` | The same load, a refusal, and the records compared after a backup and a restore |
| Three tests of `init`'s checks of callers and notes | `38-init-takes-seeds-that-lost-their-disks.py`. It lets `init` succeed, and demands that no caller, with or without the id, gets a wrong answer |
| The scripts of bugs 38 and 43 ran on loopback | Their nodes listen beyond it, since a trial is exempt |
| A lone machine went on asking a seed that was down | It asks once, at its start |
| Founders that waited were restarted with the id from `status` | They enter with no operator |

## Promises rewritten

| | Was | Is |
|---|---|---|
| D41 | A machine that is started with `--join` adds itself, and is given its share. | The same, and "A cluster of one refuses it." |
| D48 | … Without, addresses in two clusters make it exit with 2. | … Without, it can only look at the cluster's state, except on loopback without TLS, and addresses in two clusters make it exit with 2. |
| D49 | An empty machine joins only the cluster that `--cluster-id` or `--join` names. | An empty machine joins only the cluster that `--cluster-id` or `--join` names, or one of which `init` made it a founder. |
