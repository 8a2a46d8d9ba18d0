# Bug 854: `table list` printed an old list, and exited with 0

Status: fixed.

**Found by** an independent test of tables.

**How it showed.** On the small side of a partition, the list lacked the changes that the other side had made.

**Cause.** It printed the newest roster that it could reach.

**Fix.** It has the roster's group confirm the list, within its timeout. Otherwise it still prints what it has, says that this may be out of date, and exits with 3.

**Cost.** The command takes its whole timeout while the roster's group is down, and then exits with 3.

**What is left.** Before format 11 no roster can be confirmed, so the command fails only if the machines that it reaches hear no majority of any group. Rust's `Client::tables` goes by that weaker sign in every format.

**Test.** `a_list_of_tables_that_cannot_be_confirmed_says_so`, in `crates/cli/tests/processes/tables.rs`.
