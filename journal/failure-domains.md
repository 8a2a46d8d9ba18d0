# Zones and hosts are hard constraints

## The problem

A write is confirmed once two members have it. So if two members share a zone or a computer, the loss of that one's disks loses confirmed writes. That happened in two ways.

- **[Bug 70](bugs/70-repair-doubles-up-in-a-zone.md).** The planner ranked a machine's limit on seats above its zone. With zones of 4, 4 and 1 left after a repair, 13 groups of 26 had two members in one zone for good.
- **Hosts counted for nothing.** Three computers ran two nodes each, with no `--zone`. All 12 groups had two members on one computer, and `status` said only that all was well.

## The options

| Option | Outcome |
|---|---|
| Limits first, as before | It keeps a misspelt zone from making one machine hold everything ([bug 100](bugs/100-one-machine-takes-all.md)). But that is a loss of speed, and the price was a loss of data |
| Zones first, all at once | Tried earlier. A small disk filled, dropped its copies and began again |
| Repair within the limits, and spread afterwards | The third copy comes soonest. But groups are copied twice, and have a majority in one zone in between |
| **Zones and hosts first, one seat at a time beyond the limit** | Chosen. The machine reports its room after each seat. Once that is not ample, the remaining groups are repaired as before |

While a group waits for its turn it has two copies in two zones, so each write is in both. It cannot bear another failure then, and the wait can last until a lone machine's disk is nearly full. A copy whose group has lost another member does not count as the machine's turn, since it may never end.

## The mechanism

A machine has a host, which is that of its address, and a zone, which is its host if it names none. The planner has one measure of how many of a group's members would be lost with a machine, in which a shared host outweighs any number in the same zone. Every choice of a seat uses it.
Spreading no longer waits for the cluster to be steady, since one stuck drain would put it off for ever. The rule by which a lone machine declined seats is deleted.

- **All nodes on one host,** as after `local up`: each node stands for a host, so nothing changes. Addresses such as 127.0.0.2 count as other hosts.
- **Two hosts** are treated as two zones are. Groups are divided between them within the limits.
- **Shards** have their node's host.
- **Several addresses on one computer,** as containers have, cannot be told from several computers, and need a zone. The kernel's boot id could tell, but it changes at each reboot, and all the nodes of a test share it.

Replicas apply the planner themselves, so all of this begins with format 10. We first pinned twelve histories of format 9, with shards and shared hosts, in `effects.txt`.

## A wrong guess

We first let the roster's group have five members whenever no zone and no host would need three. Random layouts showed that the two demands can conflict: with one host in each of two small zones, the planner preferred a third member in the large zone to a second on one host. It now has five only if there are five hosts for them. Three members on three hosts survive as many losses of hosts as five would.

## What it does not change

If every machine is short of memory, a repair still goes by the size of each one's average replica, and prefers the free zone. That can take a machine past its limit on leaves, which stops the puts of its groups. In the simulator one layout left the lone machine at 93% and another at 106%, while the others stayed near 55%. We had asserted that it stays within its limit, which held only by the luck of the layout. Giving such seats back needs the groups' sizes in the roster, or they would go to and fro. [The roster has them now](room.md), which mends this (bug 572).

## Tests

`no_host_holds_a_majority_whatever_the_zones_and_the_shards` runs 300 random layouts through joins, drains and losses. `no_step_of_a_repair_gives_a_zone_a_majority_while_a_lone_machine_has_room` looks at each step. The cases `tests/known-issues/fixed/70-*` use real nodes, with a small disk and with an upgrade.
The tests of bug 100 demanded that a lone machine is not given every group, which contradicts this decision, and are deleted.

An independent test on real nodes found no group with two replicas on one of three hosts. It lost a host of nodes with two shards and brought one node back, grew from one host to three, accepted a loss, and renamed zones that lay across hosts. With two hosts, `status` named every group.
