# Bug 43: a gRPC caller that names no cluster passes into another

Status: fixed, since [every caller names its cluster](../naming-the-cluster.md). What follows is from before that.

## How it showed

An outside review followed "all that a simple caller needs" in the gRPC guide, and then gave the machine's address to another cluster. A lookup of an acknowledged put said
"not found", and the next put was acknowledged by the wrong cluster.

## Cause

gRPC's libraries reconnect in silence, and a call without the header `rightlink-cluster-id` says nothing of where the caller's last call went.

## Fix

The guide's instructions for a simple caller now include the header. Nodes and proxies have `--require-cluster-id`, with which they refuse the store's calls that lack it. The files of
`deploy/` set it, so no caller strays into a cluster that was deployed from them. A caller that forgets the header learns so at its first call.

## What is left, and why

Without the flag, such a call is still served. A stray caller's call is the same, byte for byte, as the first call of a new caller that means this cluster, so a machine that refuses one must
refuse the other. Remembering callers does not help: the machine that must refuse is the one that has never met them. For callers without the header, then, D48 (every client keeps to one cluster)
conflicts with D50 (neighbouring releases work together), since the last release told them that they need none.

So for those callers no rule keeps both promises, and what is left is to choose a default. Refusing would close the bug. It would also refuse every call of every such caller in its own cluster, which breaks D78 (the promises hold
over gRPC) for all of them, to protect the few whose address passes to another cluster. We chose differently for the two kinds of installation. The files of `deploy/`, from which real ones are made, refuse. The bare command serves, so that callers
which were written for the last release, among them the recorder of the saved check of the promises, still work. A configuration that was copied from an earlier `deploy/` does not have the flag.
With TLS a caller cannot stray unless both clusters trust one authority.

## Test

`a_machine_can_refuse_grpc_calls_that_name_no_cluster` in `cli/tests/processes/other_clusters.rs`. Without the fix, the put is stored. `tests/known-issues/43-plain-grpc-changes-cluster.py` shows the rest.

## Cost

One more setting. Where it is set, tools such as `grpcurl` need the header too.

## Second reading

An independent reader agrees that no machine can both serve a caller that names no cluster and keep it from straying. But that is not "no fix is possible": to refuse all such callers is a fix, at the price of D50. The status stays as it is.

A further reader checked the argument as it now stands, and agrees. D48 and D50 do conflict for a caller of the last release, whose stray call cannot be told from a rightful one. For any other caller the bare command's default is a choice, as the text says.
Both files of `deploy/` have the setting.

A third reader asked whether a machine could refuse only if its address has belonged to another cluster, which its computer's note can show. It cannot keep both promises that way either: a cluster that is founded anew to restore a backup
has such notes, and its rightful callers of the last release send the same bytes as stray ones. The one case that is left has its argument (D48 against D50) and its test. Nothing is left to try but the other default, which is a choice between the two promises.
