# Bug 89: slow machines serve little when their queues outlast the timeout

Status: open

## How it showed

An independent reader of [the fix of bug 60](bug-60-window-and-slow-disks.md) put three real nodes on a core with 40 busy processes, and offered them 60,000 operations a second from eight pipelined clients.
In one run they served 7,000 a second at first, and about 1,000 after 25 s. A build with the window served 5,000 to 8,000 throughout, and refused the rest cleanly, so the fix of bug 60 caused this.
Simulated leaders with the real queue of 65,536 requests fell from 2,400 a second to 124, and with a queue of 1,024 they did not.

## Cause

We suspect that a queue grows until its delay is near the timeout, since nothing refuses a request sooner, and that most of the work then goes to requests that are refused or answered too late. The client's window used to keep queues short.
The simulator overstates the loss, since it charges as much for refusing a request that has queued as for serving it. No fix has been tried. The first to try is that a machine counts its queue as full once its delay is about a second.

## Why the window stays out

It refused two requests in five of a cluster that was not overloaded, for as long as a disk or a link was slow. This bug needs a lasting overload of slow machines, and ended with it in the run that we saw.

## Test

`known_89_slow_leaders_with_long_queues_keep_their_throughput`, in `crates/sim/tests/goodput.rs`, is expected to fail.
