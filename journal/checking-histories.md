# Checking histories without a search

**The problem.** An hour of torture records tens of millions of operations, and some keys have hundreds under
way at once. The usual checkers search through the possible orders, which is exponential in that number.

**What we do.** Values are unique, so each read names its put, and Gibbons and Korach's test by intervals
decides a register in O(n log n). It does not cover deletes: "absent" is written many times, and a miss does not
say which delete it saw. We added a sweep that applies each delete as late as it can and spends the one that
expires first (`crates/history/src/register.rs`). We argued that this is exact, and did not prove it. So it is
compared with Porcupine, which does search. No searching checker of our own was built.

A page of a scan is a read of every key in its span. A scan at a depot's right edge spans every key that the depot
will ever get, which would be quadratic, so a tree of first-put times skips the keys that did not exist yet.

**Figures** (32-core development machine, shared with other work; the check uses one core).

| | |
|---|---|
| 20,000 generated histories of 5 to 60 operations, 4,694 of them illegal | the same verdict as Porcupine on all |
| 19.4 million operations on 8 keys, about 1,000 under way at once | 8.9 s, 2.1 GB |

`tools/porcupine/cross-check` repeats the comparison. The Go side works out for itself which keys a scan or a clear
covers, so that step is compared too.

**What went wrong.** The first counter-example for a one-line mistake had 598 lines. The shrinker may not drop a
delete that could excuse a miss, and it counted refused deletes among those. It now has 2.

**A limit.** A delete with an unknown outcome excuses one later miss of its key, and such a clear excuses all. That
is right, but it blunts the check. So torture moves to new keys every four seconds, and a third of its contended keys
see no delete while they are busy.
