# Copies as maps of facts, and searches that come back

These were decided on paper before any code, so there are no losers to measure. The figures that we have are from the
running cluster afterwards.

**The problem.** The starting design keeps a copy of an interior node as a node: fences, a link and children. A relay is
clipped to the copy's fences. Working through it, we kept finding cases about a copy that has heard of its own split and
not of its sibling, or the other way round.

**What we chose.** One `FactMap` for each level. A copy is the stretch of the map below it that lies between its fences.
There is then only one operation on copies, `merge`, and the property tests of that one function cover them all. The lost
insert can still happen at the primary, where `post::take` passes the remainder to the right.

It also made a cheap kind of learning possible: any fact in any answer can be merged, without first holding the node that
it belongs to.

**Who holds what.** The starting design copies a level-1 node to every machine with a leaf beneath it. We copy it only to
machines that search through it, because a machine finds its own leaves in its replicas. By arithmetic, the other rule would
hold a fact for each of a machine's 180,000 leaves a second time. We later [replaced this](one-step-routing.md): every machine now has every level, as runs.

**Forwarded or asked in turn.** The starting design passes a request on from machine to machine. We have the first machine ask
each group in turn. That costs a round trip for each wrong turn rather than half of one. In return the first machine knows
*which* group did not answer, which Rule 5 needs, and knows whether a write may have been applied, which Rule 8 needs.

The price is seldom paid, because clients cache extents and a split never changes an extent. On the first run of the standard
workload (3 machines, 200 clients, 50,000 operations a second, empty cluster), the mean was 1.001 hops.

**A write to a dead range.** Our first sketch sent a write to whoever the roster listed first. If that machine is frozen, the
outcome is unknown for ever, although the brief asks for a refusal. So a search first sends a `Locate`, unless the leader has
answered in the last 100 ms.
