# Bug 409: three messages gave advice that did not help

Status: fixed.

**Found by** independent tests of the manual and of recoveries.

**How it showed.** `status` advised a `vouch` when two of five machines were up, after which nothing served. `drain` blamed a lack of room in an empty cluster. `delete --unreadable` printed a `--without` that it then refused.

**Cause.** The first judged each group alone, and not the majority that a restart needs. The second called every plan that did not finish a lack of room. The third printed a shard's address.

**Fix.** No word is advised for a machine that could not restart anyway. `drain` tries its plan again with the silent machines, and prints that command if it finishes. The flag names the node.

**Test.** `tests/known-issues/fixed/409-advice-helps.py`, and `the_advised_flag_names_a_node_and_not_its_shard`.
