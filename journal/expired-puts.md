# Refusing a put that has already expired

Under `set retention 30d`, a put dated in the year 2000, as from a scanner whose clock has reset, was acknowledged and was gone 20 s later. The guide said so, but no caller was told.

## Where to decide

| Option | Verdict |
|---|---|
| In clients, or at the first machine | One clock would decide, and a retry could not be recognised |
| When the entry is applied, by a horizon in the log | Exact, but a new format, and each refusal would cost a commit |
| **At the leader, before it proposes** | Chosen (`ops/records/expired_puts.rs`). It calls the function that expiry calls, so the slowest voter's clock decides, and nothing is refused while expiry is stopped |

Without a retention it costs one test of an `Option`. With one, the leader's own clock first rules out every young key, since the horizon is never later than that.

A retry must not be refused, or the caller would be told that nothing was written. Asking the sessions is not enough: the first attempt may be in the log and not yet applied.
So the leader also lists the old puts among its proposals, once for each poll.

Expiry waits until the roster's leader has confirmed a machine's edition, and a machine asks only once it has a retention. The refusal does not wait for that, or it would not hold
as `set retention` returns. A restarted machine may therefore refuse by its saved setting for a moment, which loses nothing. Holds do not suspend it either.

## How to say it

A new kind of failure is the obvious way. But old clients and proxies take an unknown kind for an unknown outcome, and would retry until their timeout, and peers of format 7
could not decode it. So it is `INVALID`, with a message whose beginning is part of the protocol. If an earlier attempt went unanswered, a client still says "unknown", as it does for any refusal.

`restore` used to estimate by its own clock how many records would go. That is deleted, and it counts the refusals. About 170 lines were added and 35 deleted.

## Replaced tests

- `retention_removes_exactly_the_old_dated_records…` demanded that a late upload is acknowledged and then removed. It demands the refusal, and the same records afterwards.
- `a_restore_speaks_of_retention…` demanded the warning "will remove 1 restored record". It waits for the expiry first, and demands "Left out 1 record".
- `a_jump_that_is_too_small_to_stop_expiry…` put an expired key to show that expiry goes on. It demands the refusal of that key, and the removal within 16 s of the oldest key that is taken.
  The old limit of 12 s was tried and failed: a key that has only just expired has 10 s of grace, which the old one was past. So the time after the grace fell from 12 s to 6 s.
- `bench --retention` takes the refusal of a key that is old enough for a right answer. The torture test's count of refusals during a disaster leaves out these, which its late uploads can get.

## Promises rewritten

D61 was "A record is gone within about 15 s of its time while its group is well, and so is a late upload." Its last clause is now "A put whose key has already expired is refused, unless it repeats one that was taken."
