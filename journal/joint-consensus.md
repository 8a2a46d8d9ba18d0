# Exchanging two voters in one joint membership

## The problem

A move changed one member at a time, so a group of three had four voters for about 55 ms, or until a second newcomer's copy had ended. Two of the four can share a host or a zone, whose loss then stopped the group ([bug 787](bugs/787-one-host-stops-a-group-during-a-move.md)).

## The design

The entry that promotes the newcomer also names the leaver (`Exchange` in `base/raft.rs`). The membership is then Raft's joint consensus: a decision takes a majority of the old three and of the new three. The next entry ends that, before any other step.
It removes the leaver, or the newcomer if the move was called off. The library can leave a joint configuration only forwards, so `convert::reconfigure` makes all its steps before any vote is counted again.

Of several leavers, a silent one is exchanged first, and then the one that shares the newcomer's host or zone.

All four are still listed as voters, so only the code that counts them had to be read again:

| Who counts | Why it still holds |
|---|---|
| `Membership::has_majority`, for reads, leases and clocks | It knows the exchange |
| Thrifty replication and the proof of a disk | They want three of four, which is a majority of both halves. That errs toward waiting |
| A recovery's plan and `status` | They wanted three of four too, which [advised a needless recovery](bugs/848-recovery-is-advised-during-an-exchange.md). They now know the exchange |
| The proven half | It already demands that the old three's majorities are met, and every joint majority has one of those |
| The lineage, which ends if a majority may have gone back | It now counts the old three |

## Options that lost

All were rejected by reasoning.

- **Remove the leaver first.** The group then needs both of two voters, so the loss of either other host stops it.
- **Swap them in one plain entry.** The leaver with one member, and the newcomer with the other, would be two majorities that do not meet.
- **Use it only where the roster shows a shared host or zone.** Several addresses on one computer do not show, and a path that only some clusters take gets little testing.

## What is left

If the host fails during the exchange and both other members then reboot, they wait for a third voter's word or for `vouch`.
