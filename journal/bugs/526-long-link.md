# Bug 526: over a long link, clients never reached a healthy cluster

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** With TLS and a round trip of 700 ms, every command and every Python call was refused after its whole timeout. Without TLS, at 850 ms, Python's calls failed with "ping timeout". At 450 ms a large `put_many` or `get_many` failed.

**Cause.** A dial takes three round trips, and was always abandoned after two seconds. Python's ping had a fixed 750 ms, and its batches could not grow while a call took over half a second.

**Fix.** In Rust, which covers commands and proxies, each step of a dial has the two seconds. A dial that gets no answer is abandoned as soon as before.
gRPC reports no steps, and fixes a channel's timers when it is made. So when a probe is slow, Python measures the link in the background, on a channel with timers of ten seconds. It keeps to that channel, and allows for the round trip in its patience and its batches, until some call takes under 250 ms.

**Options that were dropped unbuilt.** Longer timers for all would slow every failover. Doubling them after each failure cannot tell a long link from an outage, and would slow the recovery from one.

**Cost.** Python keeps a second connection to a machine that was once slow to answer a probe. Its first call over a long link takes several seconds, while it tries each machine with the short timers. Over such a link it takes up to ten seconds to notice that a stream's machine has hung.

**What is left.** [The limits](../../docs/limits.md#bounds) give the longest round trips. `bench` reports no steps of its dials.

**Test.** `clients/python/tests/test_long_link.py`.

## What the fix broke

An independent test of it showed that, after Python had probed a hung machine, each `os.fork()` waited about 2.5 s, and so did the other threads' calls. A fork waits for every call of gRPC, including the check by which `_measure_link` times the link.
That check is now cancelled when a fork waits. Shorter checks would not have done, since each must outlast a long link's round trip. A program that forks more often than once in two round trips therefore cannot measure such a link.
The test is `test_a_fork_does_not_wait_for_the_measuring_of_a_hung_machines_link`.
