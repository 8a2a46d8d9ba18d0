# Bug 433: The first put of a client that was idle through a recovery ended as unknown

[A reading of the code for identity](../reading-of-identity.md) noticed it in the scripts. The put went into the connection to a machine that had died unnoticed. Its next attempt was told that its id was from before the recovery, and a write that may have been applied cannot be given a new one.

## The fix

The fix of [bug 312](312-writes-into-idle-connections.md) covers the Rust client, gateways and proxies. The Python clients now probe a machine that has answered nothing for two seconds before they send it a write.

## The test

See `the_first_put_of_a_client_that_was_idle_through_a_recovery_is_made`, and Python's `test_the_first_put_of_a_client_whose_machine_died_while_it_was_idle_is_not_left_in_doubt`.
