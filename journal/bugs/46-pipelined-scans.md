# Bug 46: a burst of scans took gigabytes, and deposed the leader

Status: fixed. [Fair shares](../fair-shares.md) closed what the end of this entry leaves open.

## How it showed

An outside review sent 8,000 scans, 300 KB in all, on one scanner's connection. All three machines passed 1 GB with caches of 64 MiB, and another depot's puts failed.

## Cause

Reads were bounded in number and not in bytes. A connection's window went by the size of its past replies, and a replica built the pages of a whole round of
reads before the driver could send, count or discard any. Pages for a forwarding machine filled the link to it, which then dropped heartbeats.

## Fix

- A replica builds 2 MiB of answers in one poll. A leader's other confirmed reads wait unbuilt, parties take turns by bytes, and a read that has waited for a second is
  refused as `OVERLOADED`. A follower forwards its excess to the leader.
- Nothing is built for a machine whose link has more than 1 MiB unsent.
- An I/O thread is handed at most 32 MiB of rows that it has not yet written and charged to their party. This holds in proxies too.
- A request of more than 1 KiB is charged to its party until the last slice of its frame is dropped, and is refused if the party holds 192 MiB.
- Operators' reports had the same fault, so a party gets 8 MiB of them between two polls.

We did not charge a scan at its `max_bytes` on admission. Scans of a dead range would then use up a proxy's allowance for its healthy ranges, although they hold no memory.

## Test

In `machine/races/callers.rs`: `the_pages_of_a_burst_of_scans_are_built_a_few_at_a_time` (one poll built 60 MB without the fix),
`a_burst_of_scans_does_not_keep_another_party_waiting`, `no_pages_are_built_for_a_machine_whose_link_is_congested` and
`a_burst_of_reports_is_refused_to_its_party_alone`. Each fails without its part of the fix.

## Cost

A burst of more than 2 MiB takes several polls. One that would take over a second is partly refused, and clients try again. Callers behind one proxy, or one machine's gRPC gateway,
take turns as one party, though lookups never wait behind scans. We did not measure the cost in throughput. No format changes.

## Second reading

An independent reader followed a queued read through a handoff, a split and the loss of the lead, by reading only. Its round is confirmed before it is queued, its fences are checked when it is served, and a leader that resigns
sends it elsewhere. It found no fault. With the bound on a poll lifted, the three tests of scans fail.

The fix did break a test of floods, once, on a busy computer. An I/O thread's 32 MiB were shared by all parties, so while one party's pages kept the thread behind, another's scan was refused. Beside that test's flood, 10 of
31,425 scans were. Each party is now given 1 MiB more until the thread has caught up. `a_thread_that_is_behind_refuses_only_the_party_that_has_been_given_much` fails without that.

A further reader read that change, and found no fault. What a thread holds beyond its 32 MiB grows with the number of parties, by 1 MiB and one reply for each.

## What is left

The turns are among parties, and a proxy is one. `tests/known-issues/46-scans-flood-a-proxy.py` keeps 6,400 scans of 256 KiB under way through a proxy, with one scanner's certificate. Another depot's client of that proxy
has one lookup at a time under way, and is refused as `BUSY` or `OVERLOADED`. In one run, 22 of its 27 lookups, scans and puts were. Straight at the machine, all 192 were served. A caller with many connections is needed, since each connection's window closes as its replies grow.

By reading, there are three causes. The machine stops reading the proxy's one connection while that is owed 8 MiB, so a lookup waits behind every scan that was sent before it. The proxy's router refuses all new requests for a machine
whose queue has grown too long for their deadlines. And the machine keeps one queue of scans for the whole proxy.

The [number by which a proxy names its caller](48-invented-sessions.md#callers-behind-one-proxy) could divide only the last of those. A fix needs a queue for each party in the proxy, and a window that keeps the shared connection short.
That window would also limit honest traffic, and would change how overload is detected ([bug 89](89-queues-that-outlast-the-timeout.md)). We have not built it. [Bug 49](49-long-request-cuts-a-proxy-off.md#what-is-left) needs the same.
