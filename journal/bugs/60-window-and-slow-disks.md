# Bug 60: the Rust client refused requests that the cluster could take

Status: fixed

## How it showed

An outside review offered 2,000 inserts a second from one pipelined client, and slowed every sync to 100 ms. The client refused 42% of them unsent. With no window, none failed.
Our own test of 150,000 writes to slow machines had shown the same, and had been [changed to run without the window](../replaced-tests.md).

We first had leaders report their wait for the disks, which the window then left out. An independent reader showed that this was not enough: a client's link became half a second slower, and 2,928 of its
15,000 inserts failed. The review's own case also failed once on a busy computer.

## Cause

The window took any delay that all answers share for a queue, and cut what was in flight. But a sync or a long link takes any number of requests at once, so the cut only lowered what was served.
A client cannot find that out by trying, since a cut that does not shorten the delay looks the same when other clients keep a real queue full.

## Fix

The window is gone, and so is the report of the wait. A client has its fixed `max_in_flight`, and sheds a lasting excess over that as before. Machines refuse what their queues would outlast.

That alone collapsed if the bottleneck was a queue that no machine sees, and could not serve `max_in_flight` requests within the timeout: all were then answered too late, for as long as the load lasted.
So a connection is limited once an answer on it has in fact missed its deadline, and is closed if it is full of requests that will (`client/connections/pipeline.rs`). No delay within the timeout does that.
Also, a request is no longer repeated while those ahead of it are still being answered. Such copies took up to half of what the bottleneck served.

The window had also hidden three faults:

- **Refusing costs a machine time.** At ten times its peak, a simulated cluster served as little as 83% of it. A refusal now says whether the machine's own queue is full. Once an overload has lasted a second, the client sends such a machine
  two requests for each that it takes, and refuses the rest unsent (`Ration` in `client/backoff.rs`). Any answer but `OVERLOADED` counts as taken, so a range that is down does not use the ration up.
- **Operations that were refused in the first second of an overload kept their places** while they waited for the retry budget, which slowed all others for seconds. They now end as soon as the overload has lasted.
- **A starved leader is left with a longer queue when it is deposed,** falls behind as a follower, and then held its successor up. A follower that is behind is now spared like any other that a majority does not need (`replica/raft/thrifty.rs`).
  And of the acknowledgments that one sync releases, it sends only the last (`Consensus::flush`). To the leader that is a loss of messages, which Raft allows.

## Test

In `client/tests` of the protocol crate. `a_deep_pipeline_on_a_slow_cluster_makes_no_retry_storm` sends its 150,000 writes through the router as it ships, and the machines report nothing.
`nor_does_one_of_reads_that_become_slow_all_at_once` is the case of cold pages, and `a_network_that_becomes_slower_is_not_taken_for_an_overload` now goes up to 3 s. With the window, the last two fail.
`so_it_is_with_the_default_limit_however_slow_the_bottleneck` holds an overload to 70% of the capacity in every 3 s, and to 95% and clean refusals after 15 s. It fails without `pipeline.rs`.
`a_machine_whose_queue_is_full_is_kept_busy_and_spared_most_of_the_refusing` fails without the ration, and the test after it if only successes count towards that.
`until_it_has_lasted_and_they_are_refused` covers the operations that waited for retries.
In the simulator, `service_under_load_is_normal_soon_after_the_busiest_leader_slows_down` is unchanged, and fails without either of the changes to replication.

## Tests that changed

- The rig of `pressure.rs` now has a backlog and a fixed limit in front of the router, as the Rust client has. Two tests demand quick answers in an overload and after one. They keep their assertions, but set the limit to 500.
  **With the default limit they would fail,** which is the cost below.
- `a_window_full_of_requests_that_get_no_answer_is_soon_widened` allowed 200 ms for sending 2,000 requests. Its successor demands that they go at once.
- `nor_does_one_that_is_held_back_by_its_window` allowed the refusals of this bug. Its load is that of the test of 150,000 writes, which allows none. Two tests no longer need to switch the window off.
- `a_write_whose_time_runs_out_in_the_backlog_is_refused_unsent` filled the window. `a_write_that_would_be_answered_too_late_is_refused_unsent` demands the same of the one such refusal that the router has left.

## Cost

- **In an overload, what is served is slow.** It waits behind all that the clients have in flight, where it used to wait about 25 ms. With a machine that serves 10,000 a second, that is 1.6 s for one client with the default limit.
  The queue also takes that long to drain afterwards. A caller that wants less sets a lower `max_in_flight`.
- If a link cannot carry `max_in_flight` requests within the timeout, the first of an overload's excess are sent, and end as unknown if they are writes. At 1,000 a second those were 11,000 to 18,000, before clean refusals took over.
- More of an overload reaches the machines, and is refused there, which costs them time. So does each handoff of a busy range, which brought [bug 84](84-overload-during-handoffs.md) to light.
- `Response` loses `commit_wait` and gains `queue_is_full`. A client that ignores the new field is only refused more often by the machine.
- A client still refuses what needs more than `max_in_flight` at once. After an answer has missed its deadline, it also refuses part of a load whose answers take over half the timeout, whatever the reason, while that lasts.
- The figures of [back-pressure.md](../back-pressure.md) are of the window, and we have not measured them again on a quiet computer.

## An independent reading

The reader found the cause of bug 84, and found [bug 86](86-copies-of-queued-requests.md). By reading, neither `Consensus::flush` nor `wait_or_hedge` can lose a write or repeat one. An acknowledgment is left out only for one that the same sync
has released, in the same term and with no lower index. An early copy has the id of its original, and a write with an unanswered attempt is never called refused.

Three real nodes on one core, with caches of 64 MiB, were offered 600,000 operations a second by eight pipelined clients. They served 180,000 to 250,000 throughout, every failure was a clean refusal, and none grew beyond 163 MiB.
With scans of 8 KB values at about 30 times their capacity, the largest had 228 MiB, and served requests took up to the whole timeout. The benchmark's own process had 1.2 GB then. A client's limit counts operations, and not their bytes.
On a crowded core the throughput collapsed, which is [bug 89](89-queues-that-outlast-the-timeout.md). `until_it_has_lasted_and_they_are_refused` was seen to fail if the operations that wait for retries are not woken.
