# Bug 38: `init` founded a second cluster on a spare of a live one

Status: fixed, since [no caller can stray into a second cluster](../naming-the-cluster.md). What follows is from before that.

## How it showed

An outside review ran `init` on a spare that was asking to join a cluster whose roster had no majority. It exited with 0, and the spare then served an empty cluster of its own.
The same happened to a spare that had reached none of its seeds.

## Cause

The thread that applies to the seeds had learnt their cluster, but the code that answers `init` had copied that field before. And a seed's silence was taken for proof that there was no cluster.

## Fix

Both share one cell, which is set once: by a seed's answer, by an application, or by a founding. A machine that has chosen a cluster refuses `init` for any other, already at its first question.

Before it founds anything, `init` asks each founder for its seeds. Each seed must be a founder too. One that is merely waiting may be a member that has lost its disk.
It then asks each founder who has called it as a peer, and refuses if anybody has, unless `--take-from` names the caller's cluster.

A reader noticed that a machine which has lost only its data directory still has the old cluster's mark and watermark. Those are named after the cluster and the machine's number, and say nothing of an address, while several machines may share
their directories. So a member now writes a file beside each that is named after its address and holds the cluster's id (`server/src/identity/last_cluster.rs`). A waiting machine lists that cluster among its callers, and `init` refuses in the same way.
The file is removed when the machine is drained, and replaced when it enters another cluster. `local up` takes from any cluster, as before, and so do the torture test and `tools/measure/fleet`, which reuse their addresses.

## What is left

`init` takes bare computers at the addresses of members if it is run on them, all their seeds are among them, and no other member calls them within two seconds. The rest are then down or cut off.
Such machines hold the same bits, and have had the same messages, as new ones. D94 promises that `init` founds a cluster on new machines, and B3, that a lookup finds what was acknowledged, demands that it refuse these, so no complete fix is possible.
Only `--cluster-id` tells the two apart. `tests/known-issues/38-init-takes-seeds-that-lost-their-disks.py` shows it.

At a loopback address the file applies only to the same data directory, since unrelated clusters on one computer reuse those ports. So a member there that is started with another `--dir` counts as bare. To heed the note there would make `init` refuse a new cluster on any port that an earlier one had used, which breaks D94. No other address has that exception.
So does a member whose files could not be written, which its log says.

## Test

| Test | Without the fix |
|---|---|
| `a_spare_that_is_asking_to_join_a_cluster_founds_no_other` | The spare went on offering itself as a founder |
| `init_founds_no_cluster_on_a_spare_of_one_that_is_down` | `init` succeeded |
| `init_founds_no_cluster_on_a_spare_whose_only_seed_has_lost_its_disk` | `init` succeeded |
| `init_founds_no_cluster_on_a_member_that_has_lost_its_disk_and_is_still_called` | `init` succeeded |
| `init_founds_no_cluster_on_a_member_whose_computer_remembers_another`, and the case `same-computers` of the script | `init` succeeded, and in the script the key read absent |

`a_drained_machine_does_not_remember_its_cluster` shows that a machine which has left needs no flag.

## Cost

A cluster cannot be founded while one of its seeds is down, is left out of the founders, or has an address that the operator's computer cannot reach. To found it on one machine and add the others later, start that one without `--join`.
A host that an old cluster still calls, or that was in one and was not drained, needs `init --take-from` to found a new one. That includes a cluster that is emptied to restore a backup. A machine's first start syncs two more small files. Operators' requests gain `Seeds` and `Callers`.

## Tests that changed

Two rigs founded a cluster on a machine whose seeds did not answer, which is now refused. `Successor` in `other_clusters.rs` has itself under another name for its seed, in place of a closed port.
`Site.found` in `tests/known-issues/support` gives the founders only each other as seeds at their first start. No assertion changed.

## Second reading

An independent reader read the shared cell and found no fault, but ran no cases of its own. The check of the seeds came later.

A further reader broke that check on real processes. The cluster was down, and a spare's only seed was its first machine, which had no `--join` and had lost its disk. `init` took the spare, which then called a saved key absent.
A seed used to pass if it was waiting, and must now be a founder. The same reader found what is left, and founded clusters with TLS as the README says and with `deploy/node.toml`.

A third reader rejected the first argument for what is left, which was that an old cluster's calls must not decide an empty machine's cluster (D49). To refuse `init` is not to join, so nothing forbade heeding the calls.
The check of the callers is the result, and the expected-to-fail test now pauses the other members.

A fourth reader read the check of the callers, with an `init` that is run again and two that race, and found no fault.

A fifth reader ran the Python client's tests, 33 cases of `tests/known-issues` and the audit's stories `backups`, `lone-copy` and `reboots` with the note of the last cluster. All founded their clusters.
The script that first showed a scrub overwriting another disk's identity runs `init` on members whose volumes are not mounted, and is now refused. With `--take-from` it sets its trap, and passes.
Only a drain or another cluster removes a note, so each node of a discarded cluster leaves a file of 17 bytes beside its mark until the next reboot, and one beside its watermark.

## A reading of every case that is left

An independent reader ran `init` as soon as two bare computers had started, while the other three members were up. It founded a second cluster in 5 runs of 12, because no call had arrived yet.
`init` now asks for the callers again after two seconds, so each founding takes that much longer. `local up` does not wait. `init_waits_for_the_call_of_a_member_that_has_not_dialled_yet` fails without the wait, and the script's case `at-once` repeats the reader's run.

| Case that is left | Verdict | Test |
|---|---|---|
| Bare computers that no member can call | No fix: B3 against D94 | `38-init-takes-seeds-that-lost-their-disks.py` |
| Another `--dir` at a loopback address | No fix: B3 against D94, since it has the bits of a new cluster on ports that an old one used | Its case `other-dir` |
