# Bug 361: the index did its work again for each debt

**Found by** an independent trial of the operator's procedures. After a recovery or a fork, `where` stayed partial for minutes, and the figure of its progress stood still.

**Cause.** Each tick of a salvage left another debt of all keys, and each debt was read and sent by itself.

**Fix.** A page ends where another debt stands, and pays all the debts that have come equally far. The figure counts the leaves of every debt, each once. It works in format 8.

**Cost.** None that we know of.

**What else we considered.** Joining debts in the ledger needs a new format, and would begin a long debt again at each election.

**Test.** `debts_of_the_same_keys_are_paid_in_one_pass` in `crates/sim/tests/sim/whole_index.rs`. Without the fix, twelve debts took 415 writes where a whole build took 63.
