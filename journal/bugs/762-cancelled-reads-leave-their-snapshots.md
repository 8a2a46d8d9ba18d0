# Bug 762: consistent reads that are cancelled or closed leave their snapshots

Status: fixed.

**Found by** two independent tests of the Python client. After 192 of them every consistent read was refused as invalid.

**Cause.** The task that releases a snapshot began only after the opening had returned, and closing a client or a signal ended it unasked.

**Fix.** The task begins before the opening is sent, and withdraws its nonce if no snapshot came. Closing a Python client, and a signal to a command, wait up to a second for those tasks. A lack of places is now an overload, which may be tried again.

**Cost.** That second, if the cluster does not answer. A process that is killed still leaves its snapshot for five minutes.

**Test.** `a_consistent_read_that_is_dropped_or_interrupted_leaves_no_snapshot` in `crates/cli/tests/processes/snapshots.rs`, `an_opening_that_is_withdrawn_leaves_nothing_even_if_it_comes_later` in `crates/sim/tests/sim/snapshot_requests.rs`, and `test_a_client_that_is_closed_releases_the_snapshot_of_an_unfinished_export` in Python.
