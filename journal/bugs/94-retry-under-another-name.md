# Bug 94: a write was applied twice when its client's certificate got another name

Status: fixed

## How it showed

An independent reader lost the answer to a put, overwrote the key from another client, and then replaced the first client's files with a certificate of another name, as one does for the successor of a revoked name.
The put was acknowledged, and the key went back to its value. The Rust and the Python client both did this.

## Cause

A machine moves each caller's write ids into sessions that belong to the name in its certificate. A client reads its files whenever it connects, so the retry arrived under the new name, and was taken for a new write.

## Fix

A write that may have been applied is repeated only under the name with which it was sent. When a connection of the Rust client opens under another name, the client closes its other connections and makes no further attempt of such writes.
The Python client compares its certificates before each attempt, by their subjects and roles. A renewal under the same name changes nothing, and nor does a new name for a machine or a proxy, whose writes keep their authors' ids.

## Test

`a_write_in_doubt_is_not_sent_again_under_another_name` in `cli/tests/processes/access/successors.rs`, and `test_a_write_in_doubt_is_sent_again_only_under_the_same_name` in `clients/python/tests/test_secured.py`.
Without the fix both find the older value. Each has a control, in which a renewed certificate confirms the write.

## Cost

The writes that are unanswered when the name changes end as unknown. A program that sends its own ids, by gRPC or through `Client::write`, must keep the rule itself between its calls, as the protocol now says.

`bench` does not take up files of another name while it runs, so it stops being served if the old name is revoked.

## Second reading

An independent reader applied a put twice in two more ways, on real processes. Both are fixed.

- **The Python client did not read the role.** A certificate that keeps its name, and changes from a client's role to a proxy's or a machine's or back, changes the ids too. The client now follows the machine's rule (`_certificate.py`).
  `test_a_write_in_doubt_is_not_sent_again_under_a_role_with_other_ids` found the older value in each of its three such cases. In its two controls the role changes and the ids do not, and the write is confirmed.
  The older Python test now shares its steps with this one, and its assertions are the same.
- **`bench` has connections of its own,** and repeated writes under the new name. It now keeps the earlier files if the new ones would change its ids (`Credentials::keeping_write_ids`), and still takes up a renewal.
  `the_load_generator_applies_a_write_once_when_its_files_get_another_name` found the older value without that.

A change of name can make `import` exit with 4. Its message then said that a repeat shuts out this run's late puts, which [holds only under the same name](32-import-again-is-undone.md#fix). The message now says so, as the guide did.
No repeat under another name can shut them out, since a name cannot touch another's ids (D83).

These attempts found nothing:

- A put with an id was sent by gRPC, overwritten, and sent again, for every pair of six routes: two machines, proxies with the roles `proxy`, `proxy:17` and `machine`, and a proxy behind a proxy. The callers had four roles,
  and used an ordinary session and one with the machines' tag. All 288 puts were stored, and none twice.
- Between the two attempts, a proxy's files were replaced and every machine was restarted. The new files had another name, and in turn the roles of a proxy, a machine, an admin and a scanner. No put was applied twice.
- A caller or a proxy without TLS gets no write into a cluster that has it, so one id cannot arrive both with and without a name.

The rest was only read. A step of a range delete and a put of `restore` are sent anew only after a refusal. Every write of the Python client goes through `_batch.perform`, and it has no range delete.
A write that comes without an id gets one from a machine or a proxy, whose ids belong to no name.

## Third reading

Another reader found no fault in those two fixes, by reading only. The Python client's roles are those of `Role::serves_clients`, and a certificate with two roles, which it might judge otherwise, is refused by every machine.
It compares whole subjects where a machine compares names, which can only stop a retry that would have been safe. `bench` compares each new set of files with the one in use, so no series of replacements changes its ids.
