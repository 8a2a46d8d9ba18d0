# Bug 97: `import` gave up on a cluster that was only slow

Status: fixed

## How it showed

On three healthy nodes whose syncs took 30 ms, an `import` of 320 MiB of 64 KiB values exited with 4 after a quarter of them, with `OVERLOADED`. At 5 ms it often did. Its message was true, and nothing was lost.
`restore` of the same records succeeded, since it already repeated a refused write for twelve timeouts.

## Cause

A leader refuses writes while its log has a backlog. The client gives up after three such refusals, or after one if the overload has lasted, and `import` stopped at the first write that failed.
With syncs of 100 ms there was a second cause. A write that got no answer in time was in doubt, its further attempts were refused, and it ended as unknown at its timeout.

## Fix

`import`, `restore` and `backup` share one rule (`cli/src/patience.rs`). A request that is refused as `OVERLOADED` or `BUSY` is sent again after half a second, until no request of the command has succeeded for twelve timeouts.
That includes the requests by which an import [reserves its ids](32-import-again-is-undone.md#third-reading). A put keeps its number and its place in the window, so of two lines with one key the later still wins.
Any other refusal ends an import as before.

Only a refused write is sent again in that way. One that is in doubt stays within its one call to the client, which keeps its id and stops if the [certificate's name changes](94-retry-under-another-name.md).
For an import, that call's timeout begins anew whenever a write is acknowledged or a request is refused as overload, up to twelve timeouts, unless its range has been called unavailable (`Router::submit_patient`).

## Test

`import_and_restore_outlast_an_overload`, in `cli/tests/processes/back_pressure.rs`, refuses each write three times. Without the fix the import exits with 3. Its neighbour shows that an unavailable range is not waited for.
A unit test in `patience.rs` covers the limits, and `a_patient_write_in_doubt_outlasts_an_overload_under_one_id_but_not_an_outage`, in `core/src/client/tests/retries.rs`, covers the write in doubt.

On real nodes the import that failed now stores every record: in 6 s with syncs of 5 ms, in 25 and 28 s with 30 ms, and in 80 s with 100 ms. When two of the three nodes were killed, it ended 5 s later and named the range.
`restore --merge` succeeded with syncs of 30 ms.

## Cost

An import that gets nothing but `OVERLOADED` or `BUSY` now ends after a minute, and not within five seconds. It says meanwhile that it is waiting. `BUSY` can also mean a damaged leaf, or a group that waits for its second copy.

An import still ends with 4 if one put stays in doubt for a minute, or if the cluster neither acknowledges nor refuses as overload anything for a whole timeout. A larger `--timeout` raises both limits.

## An independent reading

A reader ran seven imports and two restores on three real nodes with slow syncs, most while nodes were paused and killed. Meanwhile it watched keys that the input repeats, and overwrote or deleted some 1,100 records as soon as they were stored.
No value went back, no put landed a second time, and every command ended: seven with success, and two with an error, of which one met syncs of 20 s. Four of the runs repeated refused puts.
By reading, each wait ends twelve timeouts after the job's last success, and a job has only so many requests. A put can land after the command has ended only if the command reported an unknown outcome, as before.
