# Bug 60: the Rust client refused writes that slow disks could take

Status: partly fixed

## How it showed

An outside review offered 2,000 inserts a second from one pipelined client, and slowed every sync to 100 ms. The client refused 42% of them unsent. With no window, none failed.
Our own test of 150,000 writes to slow machines had shown the same, and had been [changed to run without the window](replaced-tests.md).

## Cause

The window took any delay that all answers share for a queue, and cut. But a sync takes any number of writes at once, so the cut only lowered what was served.

A client cannot find that out by trying. A cut that does not shorten the delay looks the same when other clients keep a real queue full, and [lifting the limit then fed the overload](back-pressure.md#what-we-got-wrong).

## Fix

The leader says in its answer how long the write waited for its commit, and the window leaves that out. A proxy passes the figure on. A machine whose requests queue, or whose thread waits for a core, reports nothing,
so an overload of processors is handled as before.

The window can still hold back what the cluster could take, if the delay is one that no leader reports: slow reads of cold pages with no quick answer among them, a client's own link that becomes slower
by hundreds of milliseconds, or slow disks on machines that are short of cores as well.

## Test

`a_deep_pipeline_on_a_slow_cluster_makes_no_retry_storm` runs with the window again, and all 150,000 writes succeed. `a_pipelined_client_refuses_no_write_that_slow_disks_can_take`, in
`crates/sim/tests/slow_machines.rs`, repeats the review's case on the real protocol. Both fail without the fix.

## Tests that changed

The first of those has its old load and assertions. The scripted machines of the client's tests now report their delay of a write as a wait for the commit, as a real one with no queue does.
Its twin, `nor_does_one_that_is_held_back_by_its_window`, switches that off, and so tests what it did before.

## Cost

Responses have a new field, `commit_wait_us`, of up to five bytes and a tag. Where the disks' bandwidth is the limit, the window no longer holds writes back: they wait at the leader, which refuses them as `OVERLOADED` once its queue is full.

## Second reading

An independent reader confirmed one of the cases that are left, against D27. A client's link became half a second slower, and 2,928 of its 15,000 inserts failed. `tests/known-issues/60-window-refuses-after-a-link-slows.py`
shows it. Nothing was tried for it. The review's own case also failed once on a busy computer, with 4,096 of 40,000 inserts. That fits the case of slow disks on machines
that are short of cores, but we did not confirm the cause. The changed tests are as strict as before: one has its window back, and its twin hears no commit wait, as it did not before.
