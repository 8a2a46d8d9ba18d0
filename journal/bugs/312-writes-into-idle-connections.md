# Bug 312: A write went into an idle connection to a frozen machine

An independent test of consensus found it. Fifteen seconds after two of three machines had frozen, a put took its whole timeout and ended as unknown. The live machine refused it, and the router then sent the write itself to a frozen one for a second opinion. A first attempt did the same if the frozen machine had been the leader, and so did a retry after `BUSY`.

## The fix

A write that can still be refused goes only to a machine that has spoken in the last two seconds. After a failure, the machine must have spoken since the write began. Any other is sent a `Locate` first, and a burst of writes shares one. Asking only for second opinions by `Locate` would have left the other two ways open.

It costs one more round trip for the first write after two idle seconds. Clients that follow a moving edge would have paid that at each move, so they ping its next leader when they hear of the move. Waiting for frozen machines to speak takes the router 1.85 s, and Python asks twice, so its refusal comes after about four seconds.

## The test

See `crates/core/src/client/tests/doubt.rs` and `a_client_that_was_idle_while_its_leader_and_another_froze_is_refused`. The `Locate` wakes an idle leader, so `a_put_that_overtakes_a_merge_is_kept` no longer reached its race, and now sends its put by a simple client.
