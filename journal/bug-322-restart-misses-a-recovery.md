# Bug 322: a restart missed a recovery after one rollback

An independent test of replication drained a dead machine of seven, while two more died. It accepted the loss of their group. The three then started behind a partition beside one image, passed their restart check, and served an old value.

Four had stored the change of the electorate, so the three were its laggards, and no write quorum should have existed until one of them had caught up. The drained one counted as caught up.
It is now only struck from the laggards, and the others are still waited for. The leader does that when it completes the change, which works in format 8. For a machine that was a laggard before its drain, it needs format 9.

The four that return cannot tell this from a run in which the other three have died, so the only remedy is to refuse the recovery. That is the cost: such a cluster must bring a laggard back, or fork.

The wait still ends if every laggard has been drained, or if another computer has taken the address of one. Otherwise a cluster of three could never again revoke a name after replacing a dead machine, and every recovery with a new disk in a cluster of five would be a fork.
A rollback together with the return of all those machines can therefore still hide a recovery.

The test is `a_laggard_that_is_drained_does_not_excuse_the_others`.
The two tests `known_322_*` show that the wait ends in the cases that are left. No test goes on to read the old value.
