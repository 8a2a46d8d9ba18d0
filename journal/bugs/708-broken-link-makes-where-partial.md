# Bug 708: one broken link made `where` wait out its timeout and end partial

Status: fixed

Found by an independent record of requests under faults.

## How it showed

A leader and one follower of three lost each other. Every group served, but a client whose connection was to that follower got 0 to 16 of 24 scans and a gap. With the link broken between a group's leader and the index's, every machine said that the index was behind.

## Cause

A client takes a request that has failed to another machine, but a gap is a success. And a machine's own searches asked only a group's leader.

## Fix

The searches of a lookup, of a round and of the indexer go by way of another member when the leader is out of reach, as those of snapshots do (`Message::AskLeader`). The member passes the client's receipts on, and the leader's back. Taking each gap to another machine would not have helped the indexer, nor a caller of gRPC. It needs format 11.

## Cost

The first search for such a group waits 200 ms, and each takes one more hop.

## Test

The script `index-through-a-broken-link`.
