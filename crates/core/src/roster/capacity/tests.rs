//! Repairs and drains on disks that several machines share.

use std::time::Duration;

use super::*;
use crate::roster::{Applicant, Change, FIRST_GROUP, Settings};
use crate::{ClusterId, Start};

const MIB: u64 = 1 << 20;

/// Returns a cluster of four hosts with one disk each, whose groups have these sizes, and whose disks take so much more.
fn cluster(nodes: u64, shards: usize, size: impl Fn(GroupId) -> u64, headroom: u64) -> Roster {
    cluster_on(4, nodes, shards, size, headroom)
}

fn cluster_on(hosts: u64, nodes: u64, shards: usize, size: impl Fn(GroupId) -> u64, headroom: u64) -> Roster {
    let node = |n: u64| {
        let address = format!("host{}:{}", n % hosts, n + 1).into();
        (Applicant { address, zone: String::new(), start: Start(n) }, shards)
    };
    let founders = Applicant::with_shards(&Vec::from_iter((0..hosts * nodes).map(node)));
    let mut roster = Roster::found(ClusterId(1), Settings::default(), &founders);
    let report = |&id: &MachineId| {
        let own = roster.tree_groups().filter(|(_, entry)| entry.members.contains(&id));
        let groups = Vec::from_iter(own.map(|(group, _)| (group, Size { disk: size(group), memory: 0 })));
        let used = groups.iter().map(|(_, size)| size.disk).sum();
        let space = Space { disk: Some(disk_of(&roster, id)), used, headroom, memory: MIB };
        Change::Measure(id, Measurements { space, groups })
    };
    let reports = Vec::from_iter(roster.machines.keys().map(report));
    roster.apply_all(reports);
    roster
}

fn disk_of(roster: &Roster, machine: MachineId) -> DiskId {
    DiskId(roster.machines[&machine].address.as_bytes()["host".len()].into())
}

fn held_on(roster: &Roster, disk: DiskId) -> u64 {
    let seats =
        roster.tree_groups().flat_map(|(_, entry)| entry.holders().map(move |id| (id, entry.ext.size)));
    seats.filter(|&(id, _)| disk_of(roster, id) == disk).map(|(_, size)| size.disk).sum()
}

fn lose_host_of(roster: &mut Roster, machine: MachineId) {
    let dead = Vec::from_iter(roster.sharing_disk_with(machine));
    roster.apply_all(dead.iter().copied().map(Change::Missing));
    let seats =
        roster.groups.iter().flat_map(|(&group, entry)| entry.members.iter().map(move |&id| (group, id)));
    let lost = seats.filter(|(_, member)| dead.contains(member));
    let requests = lost.map(|(group, member)| Change::Replace { group, member, silent_for: Duration::MAX });
    roster.apply_all(Vec::from_iter(requests));
    roster.finish_moves();
}

/// Bug 808.
#[test]
fn a_repair_uses_the_free_space_of_a_shared_disk_only_once_and_leaves_some_for_puts() {
    let before = cluster(3, 1, |_| 10 * MIB, 40 * MIB);
    let mut after = before.clone();
    lose_host_of(&mut after, MachineId(1));
    let survivors = [2, 3, 4].map(|id| disk_of(&before, MachineId(id)));
    let gained = survivors.map(|disk| held_on(&after, disk) - held_on(&before, disk));
    assert!(gained.iter().all(|bytes| (20 * MIB..40 * MIB).contains(bytes)), "{gained:?}");
}

/// Bug 841.
#[test]
fn the_drain_of_a_node_that_is_not_missing_yet_does_not_count_on_the_room_of_its_files() {
    // With three hosts, the neighbour is the first choice for all its seats.
    let (mut before, dead) = (cluster_on(3, 2, 1, |_| 10 * MIB, 1000 * MIB), MachineId(1));
    for id in Vec::from_iter(before.sharing_disk_with(dead)) {
        let space = Space { headroom: 25 * MIB, ..before.machines[&id].ext.space.unwrap() };
        before.apply_all([Change::Measure(id, Measurements { space, groups: Vec::new() })]);
    }
    let neighbour = before.sharing_disk_with(dead).find(|&id| id != dead).unwrap();
    let seats =
        |roster: &Roster| roster.tree_groups().filter(|(_, it)| it.members.contains(&neighbour)).count();
    let after = before.after_draining([dead]);
    assert!(after.has_removed_machine(dead));
    assert!(seats(&after) <= seats(&before) + 2, "{} seats became {}", seats(&before), seats(&after));
}

/// Bug 804.
#[test]
fn one_shard_takes_a_group_that_needs_most_of_the_disk_but_none_that_needs_more() {
    for (size, fits) in [(150, true), (400, true), (500, false)] {
        let mut roster = cluster(1, 8, |group| if group == FIRST_GROUP { size * MIB } else { 0 }, 480 * MIB);
        let member = roster.members_of(FIRST_GROUP)[0];
        assert_eq!(roster.has_successor(FIRST_GROUP, member), fits, "{size} MiB");
        lose_host_of(&mut roster, member);
        assert_eq!(roster.members_of(FIRST_GROUP).contains(&member), !fits, "{size} MiB");
    }
}

#[test]
fn the_machines_of_a_disk_have_equal_parts_and_report_again_only_when_that_changes() {
    let roster = cluster(3, 2, |group| u64::from(group == FIRST_GROUP) * 60 * MIB, 600 * MIB);
    let member = roster.members_of(FIRST_GROUP)[0];
    let parts = roster.sharing_disk_with(member).map(|id| roster.machines[&id].ext.capacity.unwrap().disk);
    assert_eq!(Vec::from_iter(parts), [110 * MIB; 6]);
    let listed = roster.machines[&member].ext.space.unwrap();
    let is_news = |space| roster.news_of_sizes(member, space, std::iter::empty()).is_some();
    assert!(!is_news(Space { used: 70 * MIB, headroom: 540 * MIB, ..listed }));
    assert!(is_news(Space { headroom: 500 * MIB, ..listed }));
    assert!(is_news(Space { disk: Some(DiskId(0)), ..listed }));
}

/// An edition that follows `init` may be missing from an image of a disk.
#[test]
fn founders_that_share_a_disk_have_nothing_to_correct_after_their_first_reports() {
    let mut roster = cluster(3, 1, |_| 0, 0);
    roster.ext.capacities = None;
    roster.machines.values_mut().for_each(|entry| entry.ext.space = None);
    let space = Space { disk: Some(DiskId(1)), used: 0, headroom: 1000 * MIB, memory: MIB };
    for id in Vec::from_iter(roster.machines.keys().copied()) {
        roster.apply(Change::Measure(id, Measurements { space, groups: Vec::new() }));
    }
    let empty = roster.groups.keys().map(|&group| (group, Size::default()));
    assert_eq!(roster.news_of_sizes(MachineId(1), space, empty), None);
}
