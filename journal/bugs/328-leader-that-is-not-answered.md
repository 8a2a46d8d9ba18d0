# Bug 328: a leader that nobody answered kept a majority from serving

An independent test of replication stalled two of a leader's links in opposite directions. The leader heard one follower, and so stayed. The other heard the leader, and so voted for nobody else.

A member now counts toward a replica's majority only if it has echoed a heartbeat within two seconds. Heartbeats had those echoes already, to measure round trips. The leader steps down, and the followers elect one of themselves.

The test is `leader-that-is-not-answered-steps-down`, which failed before.
