//! The planner's promises, on random clusters that go through random histories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use rightlink_tree::GroupId;
use rightlink_wire::host_of;

use crate::roster::{
    Applicant, Change, Description, FIRST_GROUP, MachineEntry, Room, Roster, Settings, is_roster_group,
};
use crate::{ClusterId, Format, MachineId, Start};

struct History {
    roster: Roster,
    rng: Rng,
    /// The zones that new machines are drawn from. A zone that is listed more often grows larger.
    zones: Vec<String>,
}

impl History {
    fn new(seed: u64, machines: u32) -> History {
        let mut rng = Rng::with_seed(seed);
        let zones: Vec<_> =
            (0..rng.usize(1..=5)).flat_map(|zone| vec![format!("z{zone}"); rng.usize(1..=4)]).collect();
        let applicants: Vec<_> = (0..machines).map(|_| applicant(&zones, &mut rng)).collect();
        let roster = Roster::found(ClusterId(1), Settings::default(), &applicants);
        History { roster, rng, zones }
    }

    fn any_machine(&mut self) -> MachineId {
        *self.rng.choice(self.roster.machines.keys()).unwrap()
    }

    /// Something happens, and the moves that follow from it are made.
    fn step(&mut self) {
        let machine = self.any_machine();
        let zone = self.roster.machines[&machine].zone.clone();
        match self.rng.u8(..6) {
            0 => _ = self.roster.apply(Change::Join(applicant(&self.zones, &mut self.rng))),
            1 => _ = self.roster.apply(Change::Drain(machine)),
            2 => {
                let zone = self.rng.choice(&self.zones).unwrap().clone();
                self.roster.apply(Change::Describe(machine, Description { zone, room: Room::Enough }));
            }
            3 => self.lose(&[machine]),
            4 => {
                let in_zone = self.roster.machines.iter().filter(|(_, entry)| entry.zone == zone);
                self.lose(&in_zone.map(|(&id, _)| id).collect::<Vec<_>>());
            }
            _ => {
                let missing = self.roster.machines.keys().filter(|&&id| self.roster.is_missing(id));
                let changes: Vec<_> =
                    missing.map(|&id| Change::Present(id, Start(self.rng.u64(..)))).collect();
                self.roster.apply_all(changes);
            }
        }
        self.roster.finish_moves();
    }

    fn lose(&mut self, dead: &[MachineId]) {
        self.roster.apply_all(dead.iter().copied().map(Change::Missing));
        let seats = self
            .roster
            .groups
            .iter()
            .flat_map(|(&group, entry)| entry.members.iter().map(move |&id| (group, id)));
        let asked = seats.filter(|(_, member)| dead.contains(member));
        let changes: Vec<_> = asked
            .map(|(group, member)| Change::Replace { group, member, silent_for: Duration::MAX })
            .collect();
        self.roster.apply_all(changes);
    }
}

fn applicant(zones: &[String], rng: &mut Rng) -> Applicant {
    let start = rng.u64(..);
    Applicant {
        address: format!("host{start}:1").into(),
        zone: rng.choice(zones).unwrap().clone(),
        start: Start(start),
    }
}

fn seats_by_machine(roster: &Roster) -> BTreeMap<MachineId, usize> {
    let mut seats: BTreeMap<_, _> = roster.machines.keys().map(|&id| (id, 0)).collect();
    roster
        .tree_groups()
        .flat_map(|(_, entry)| &entry.members)
        .for_each(|id| *seats.get_mut(id).unwrap() += 1);
    seats
}

/// What must hold once the moves have ended, while every machine is up.
fn check(roster: &Roster, story: &str) {
    if roster.machines.values().any(|entry| entry.missing) {
        return;
    }
    assert_eq!(roster.staying(), roster.machines.len(), "{story}: a drain has not ended");
    let mut zones = BTreeMap::<&str, Vec<usize>>::new();
    for (id, seats) in seats_by_machine(roster) {
        zones.entry(&roster.machines[&id].zone).or_default().push(seats);
    }
    for (zone, seats) in &zones {
        let (most, fair) =
            (*seats.iter().max().unwrap(), seats.iter().sum::<usize>() as f64 / seats.len() as f64);
        assert!(most as f64 <= 1.5 * fair, "{story}: zone {zone} has seats {seats:?}");
    }
    for (&group, entry) in &roster.groups {
        let size = entry.members.len();
        assert!(
            size == 3 || (size == 5 && is_roster_group(group)),
            "{story}: group {group} has {size} members"
        );
        for zone in zones.keys().filter(|_| zones.len() >= 3) {
            let inside = entry.members.iter().filter(|id| roster.machines[id].zone == *zone).count();
            assert!(2 * inside < size, "{story}: zone {zone} holds {inside} of group {group}'s {size}");
        }
    }
}

#[test]
fn no_zone_holds_a_majority_and_no_machine_far_more_than_its_share() {
    let sizes = (0..300).map(|seed| 3 + seed % 30).chain([100, 200]);
    for (seed, machines) in (0..).zip(sizes) {
        let mut history = History::new(seed, machines);
        for step in 0..15 {
            check(&history.roster, &format!("seed {seed}, step {step}"));
            history.step();
        }
    }
}

#[test]
fn a_thousand_machines_in_unequal_zones_are_placed_as_well() {
    let mut history = History::new(3, 1000);
    assert!(history.zones.last().is_some_and(|zone| zone.as_str() >= "z2"), "{:?}", history.zones);
    check(&history.roster, "founded");
    for step in 0..3 {
        history.step();
        check(&history.roster, &format!("step {step}"));
    }
}

fn cluster(zones: &[(&str, usize)]) -> Roster {
    let mut rng = Rng::with_seed(0);
    let zones = zones.iter().flat_map(|&(zone, machines)| vec![zone.to_string(); machines]);
    let applicants: Vec<_> = zones.map(|zone| applicant(&[zone], &mut rng)).collect();
    Roster::found(ClusterId(1), Settings::default(), &applicants)
}

fn history_of(roster: Roster) -> History {
    History { roster, rng: Rng::with_seed(0), zones: Vec::new() }
}

const LONE: MachineId = MachineId(13);
const PAIR: [MachineId; 2] = [MachineId(31), MachineId(32)];

impl History {
    fn describe(&mut self, machine: MachineId, room: Room) {
        let zone = self.roster.machines[&machine].zone.clone();
        self.roster.apply(Change::Describe(machine, Description { zone, room }));
    }

    /// Completes every move.
    fn come_to_rest(&mut self) {
        assert!((0..1000).any(|_| !self.end_moves(|_| true)), "moves never end");
    }

    /// Completes the current moves of some groups. Returns whether any were under way.
    fn end_moves(&mut self, is_chosen: impl Fn(GroupId) -> bool) -> bool {
        let reports: Vec<_> = (self.roster.groups.iter().filter(|&(&group, _)| is_chosen(group)))
            .filter_map(|(&group, entry)| Some((group, entry.reseating.as_ref()?.edition)))
            .map(|(group, edition)| Change::Settled { group, edition })
            .collect();
        let is_moving = !reports.is_empty();
        self.roster.apply_all(reports);
        is_moving
    }

    fn lose_zone(&mut self, zone: &str) {
        let in_zone = self.roster.machines.iter().filter(|(_, entry)| entry.zone == zone);
        self.lose(&in_zone.map(|(&id, _)| id).collect::<Vec<_>>());
        self.come_to_rest();
    }
}

/// Returns three zones of four machines and a lone machine with so much room, after the repair of one of the three.
fn lone_survivor(room: Room) -> History {
    let mut history = history_of(cluster(&[("a", 4), ("b", 4), ("c", 4), ("misspelt", 1)]));
    history.describe(LONE, room);
    history.lose_zone("c");
    history
}

fn assert_spread(roster: &Roster, story: &str) {
    for (group, entry) in &roster.groups {
        let zones: Vec<_> = entry.members.iter().map(|id| &roster.machines[id].zone).collect();
        let inside = |zone| zones.iter().filter(|&other| other == zone).count();
        let is_whole = !entry.members.iter().any(|&id| roster.is_missing(id));
        let is_spread = zones.iter().all(|zone| 2 * inside(zone) < zones.len());
        assert!(is_whole && is_spread, "{story}: group {group} is in {zones:?}");
    }
}

#[test]
fn a_lone_machine_without_ample_room_does_not_inherit_a_lost_zone() {
    let seats = seats_by_machine(&lone_survivor(Room::NoSurplus).roster);
    assert_eq!((seats[&MachineId(9)], seats[&LONE]), (0, 13), "{seats:?}");
}

fn assert_spread_without_any_zone(sizes: [usize; 4]) {
    let zones: Vec<_> = ["a", "b", "c", "d"].into_iter().zip(sizes).collect();
    for &(lost, _) in &zones {
        let mut history = history_of(cluster(&zones));
        history.lose_zone(lost);
        assert_spread(&history.roster, &format!("zones {sizes:?} without {lost}"));
    }
}

#[test]
fn no_zone_holds_a_majority_after_the_repair_of_any_zone_of_four() {
    let sizes = [
        [4, 4, 4, 2],
        [10, 10, 3, 2],
        [30, 30, 30, 2],
        [7, 1, 1, 1],
        [2, 2, 2, 1],
        [4, 4, 4, 1],
        [10, 10, 10, 1],
    ];
    sizes.into_iter().for_each(assert_spread_without_any_zone);
}

/// Returns three zones of ten machines and one of two, with so much room, after the repair of one of the three.
fn surviving_pair(rooms: [Room; 2]) -> History {
    let mut history = history_of(cluster(&[("a", 10), ("b", 10), ("c", 10), ("d", 2)]));
    PAIR.into_iter().zip(rooms).for_each(|(machine, room)| history.describe(machine, room));
    history.lose_zone("c");
    history
}

#[test]
fn no_zone_holds_a_majority_although_only_one_machine_of_the_smallest_has_room() {
    for other in [Room::LittleDisk, Room::NoSurplus] {
        assert_spread(&surviving_pair([Room::Enough, other]).roster, "after the repair");
    }
}

#[test]
fn groups_are_repaired_and_named_while_the_third_zone_has_no_room_and_are_spread_once_it_has() {
    let mut history = surviving_pair([Room::NoSurplus; 2]);
    let roster = &history.roster;
    assert!(roster.groups.values().all(|entry| entry.holders().all(|id| !roster.is_missing(id))));
    let lacks_the_pair =
        roster.tree_groups().filter(|(_, entry)| !entry.members.iter().any(|id| PAIR.contains(id)));
    let lacking = BTreeSet::from_iter(lacks_the_pair.map(|(group, _)| group));
    assert_eq!(BTreeSet::from_iter(roster.groups_at_risk().into_values().flatten()), lacking);
    assert_eq!(lacking.len(), 64 - 2 * 13);

    history.describe(PAIR[1], Room::Enough);
    history.come_to_rest();
    assert_spread(&history.roster, "once one has room");
}

/// A drain lasts for as long as one of the machine's groups has no majority.
#[test]
fn groups_are_spread_although_a_drain_is_stuck() {
    let mut history = lone_survivor(Room::NoSurplus);
    let stuck = history.roster.groups.iter().find(|(_, entry)| entry.members.contains(&MachineId(1)));
    let stuck = *stuck.unwrap().0;
    history.roster.apply(Change::Drain(MachineId(1)));
    history.describe(LONE, Room::Enough);
    assert!((0..1000).any(|_| !history.end_moves(|group| group != stuck)));
    assert!(history.roster.is_draining(MachineId(1)));
    assert!(history.roster.groups_at_risk().into_values().flatten().all(|group| group == stuck));
}

/// The lone machine takes one seat at a time, and the other groups wait for it.
#[test]
fn no_step_of_a_repair_gives_a_zone_a_majority_while_a_lone_machine_has_room() {
    let mut history = history_of(cluster(&[("a", 10), ("b", 10), ("c", 10), ("d", 1)]));
    history.lose(&Vec::from_iter((21..=30).map(MachineId)));
    while history.end_moves(|_| true) {
        let roster = &history.roster;
        let receiving = roster.tree_groups().filter(|(_, entry)| entry.arriving().contains(&PAIR[0])).count();
        assert!(receiving <= 1 || seats_by_machine(roster)[&PAIR[0]] <= 13);
        assert_eq!(roster.groups_at_risk(), BTreeMap::new());
    }
    assert_spread(&history.roster, "after the repair");
}

#[test]
fn a_repair_does_not_wait_for_a_copy_from_a_group_that_has_lost_another_member() {
    let mut history = history_of(cluster(&[("a", 4), ("b", 4), ("c", 4), ("misspelt", 1)]));
    history.lose(&[9, 10, 11, 12].map(MachineId));
    while seats_by_machine(&history.roster)[&LONE] < 16 {
        assert!(history.end_moves(|_| true));
    }
    let receiving = |roster: &Roster| {
        Vec::from_iter(
            roster.tree_groups().filter(|(_, entry)| entry.arriving() == [LONE]).map(|(group, _)| group),
        )
    };
    let [stuck] = receiving(&history.roster)[..] else { panic!("it takes one seat at a time") };
    let victim = history.roster.members_of(stuck).iter().copied().find(|&id| id != LONE).unwrap();
    history.roster.apply(Change::Missing(victim));
    assert_eq!(receiving(&history.roster).len(), 2);
}

/// Returns a cluster whose hosts have these zones and so many nodes, each with so many shards.
fn hosts(format: Format, hosts: &[(&str, u64)], shards: usize) -> Roster {
    let nodes = (0..).zip(hosts).flat_map(|(host, &(zone, nodes)): (u64, _)| {
        (1..=nodes).map(move |port| {
            let (address, start) = (format!("host{host}:{port}").into(), Start(host << 32 | port << 16));
            (Applicant { address, zone: zone.into(), start }, shards)
        })
    });
    Roster::found_in(
        format,
        ClusterId(1),
        Settings::default(),
        &Applicant::with_shards(&Vec::from_iter(nodes)),
    )
}

/// Fails if a zone or a host holds a majority of a whole group, although three of its kind are up.
fn assert_apart(roster: &Roster, story: &str) {
    let host = |id: &MachineId| host_of(roster.machines[id].node());
    let zone =
        |id: &MachineId| Some(&*roster.machines[id].zone).filter(|zone| !zone.is_empty()).unwrap_or(host(id));
    for place in [&host as &dyn Fn(&MachineId) -> _, &zone] {
        for (group, entry) in &roster.groups {
            let may_hold = |machine: &MachineEntry| {
                machine.is_usable() && (machine.is_first_shard() || !is_roster_group(*group))
            };
            let up = roster.machines.iter().filter(|(_, machine)| may_hold(machine)).map(|(id, _)| place(id));
            if BTreeSet::from_iter(up).len() < 3 {
                continue;
            }
            let places = Vec::from_iter(entry.members.iter().map(place));
            let is_apart = places
                .iter()
                .all(|one| 2 * places.iter().filter(|&other| other == one).count() < places.len());
            let is_whole = entry.members.iter().all(|&id| !roster.is_missing(id));
            assert!(is_apart || !is_whole, "{story}: group {group} is in {places:?}");
        }
    }
}

#[test]
fn no_host_holds_a_majority_whatever_the_zones_and_the_shards() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let zones =
            &[&[""][..], &["a"], &["a", "b"], &["a", "b", "c"], &["", "a", "b", "c"]][seed as usize % 5];
        let layout =
            Vec::from_iter((0..rng.usize(3..8)).map(|_| (*rng.choice(*zones).unwrap(), rng.u64(1..=4))));
        let mut history = history_of(hosts(Format::NEWEST, &layout, rng.usize(1..=2)));
        for step in 0..8 {
            assert_apart(&history.roster, &format!("seed {seed}, step {step}, hosts {layout:?}"));
            let machine = history.any_machine();
            let (host, zone) = {
                let entry = &history.roster.machines[&machine];
                (host_of(entry.node()).to_owned(), entry.zone.clone())
            };
            let machines = history.roster.machines.iter();
            let on_host = Vec::from_iter(
                machines.filter(|(_, entry)| host_of(entry.node()) == host).map(|(&id, _)| id),
            );
            let start = Start(rng.u64(..));
            match rng.u8(..5) {
                0 => {
                    _ = history.roster.apply(Change::Join(Applicant {
                        address: format!("{host}:1{step}").into(),
                        zone,
                        start,
                    }))
                }
                1 => _ = history.roster.apply(Change::Drain(machine)),
                2 => history.lose(&[machine]),
                3 => history.lose(&on_host),
                _ => history.roster.apply_all(on_host.iter().map(|&id| Change::Present(id, start))),
            }
            history.roster.finish_moves();
        }
    }
}

#[test]
fn the_groups_that_format_9_left_on_one_host_are_named_and_then_spread_by_the_upgrade() {
    let mut roster = hosts(Format::V9, &[("", 2); 3], 1);
    assert_eq!(roster.groups_at_risk().into_values().flatten().count(), 12);
    roster.apply(Change::Activate(Format::V10));
    roster.finish_moves();
    assert_apart(&roster, "after the upgrade");
    assert!(
        roster.groups_at_risk().is_empty() && seats_by_machine(&roster).values().all(|&seats| seats == 6)
    );
}

/// Two failures stop a range only if they are in one of these.
#[test]
fn a_cluster_on_equal_hosts_or_on_one_is_founded_with_few_distinct_triples() {
    for layout in [&[("", 3); 10][..], &[("a", 3); 10], &[("", 30)]] {
        let roster = hosts(Format::NEWEST, layout, 1);
        let triples = roster.tree_groups().map(|(_, entry)| BTreeSet::from_iter(&entry.members));
        assert_eq!(BTreeSet::from_iter(triples).len(), 10);
    }
}

/// Its zone is up, and it is the only machine there that could take the dead one's seats.
#[test]
fn a_machine_with_ample_room_makes_up_for_a_full_one_in_its_zone() {
    let mut history = history_of(cluster(&[("a", 6), ("b", 6), ("c", 6)]));
    (14..=17).for_each(|full| history.describe(MachineId(full), Room::LittleDisk));
    history.lose(&[MachineId(13)]);
    history.come_to_rest();
    assert_spread(&history.roster, "after the repair");
}

#[test]
fn seats_beyond_the_limit_are_given_one_at_a_time() {
    let mut history = surviving_pair([Room::NoSurplus; 2]);
    assert_eq!(seats_by_machine(&history.roster)[&PAIR[0]], 13);
    history.describe(PAIR[0], Room::Enough);
    history.describe(PAIR[0], Room::NoSurplus);
    history.roster.finish_moves();
    assert_eq!(seats_by_machine(&history.roster)[&PAIR[0]], 14);
}

#[test]
fn seats_beyond_the_limit_are_given_up_one_at_a_time_while_room_is_short() {
    for room in [Room::LittleDisk, Room::LittleMemory { percent_used: 95 }] {
        let mut history = lone_survivor(Room::Enough);
        let mut seats_after = |rooms: &[Room]| {
            rooms.iter().for_each(|&room| history.describe(LONE, room));
            history.roster.finish_moves();
            seats_by_machine(&history.roster)[&LONE]
        };
        assert_eq!(seats_after(&[Room::NoSurplus]), 26);
        assert_eq!(seats_after(&[room, Room::NoSurplus]), 25);
        assert_eq!(seats_after(&[room]), 13);
        assert_eq!(seats_after(&[Room::Enough]), 26);
    }
}

/// The lone machine is in every group, so at its limit on leaves it would stop the puts of all that still serve.
#[test]
fn seats_beyond_the_limit_are_given_up_while_a_group_has_no_majority() {
    for is_draining in [false, true] {
        let mut history = lone_survivor(Room::Enough);
        let roster = &mut history.roster;
        let mut dead: Vec<_> =
            roster.members_of(FIRST_GROUP).iter().copied().filter(|&id| id != LONE).collect();
        if !is_draining {
            dead.extend((1..=8).map(MachineId).find(|id| !dead.contains(id)));
        }
        roster.apply_all(dead.iter().copied().map(Change::Missing));
        if is_draining {
            roster.apply(Change::Drain(dead[0]));
        }
        let before = seats_by_machine(roster)[&LONE];
        history.describe(LONE, Room::LittleMemory { percent_used: 95 });
        assert_eq!(seats_by_machine(&history.roster)[&LONE], before - 1, "draining: {is_draining}");
    }
}

/// Each machine has room for some number of equal replicas, and says so by the rules of `describe_machine`.
#[test]
fn moves_end_although_they_change_what_room_the_machines_have() {
    for seed in 0..60 {
        let mut history = History::new(seed, 4 + seed as u32 % 12);
        let mut capacities = BTreeMap::new();
        for step in 0..8 {
            history.step();
            let is_at_rest = (0..200).any(|_| {
                let before = history.roster.machines.clone();
                for (id, seats) in seats_by_machine(&history.roster) {
                    let free = *capacities.entry(id).or_insert_with(|| history.rng.usize(5..20)) as f32
                        - seats as f32;
                    let Some(was) = history.roster.machines.get(&id).map(|entry| entry.room) else {
                        continue;
                    };
                    let percent_used = (100 * seats / capacities[&id]) as u32;
                    let room = match free {
                        _ if free >= if was == Room::Enough { 2.5 } else { 3.0 } => Room::Enough,
                        _ if free >= if was.takes_replicas() { 1.5 } else { 2.0 } => Room::NoSurplus,
                        _ if id.0 % 2 == 0 => Room::LittleDisk,
                        _ => Room::LittleMemory { percent_used },
                    };
                    history.describe(id, room);
                }
                let is_moving = history.end_moves(|_| true);
                !is_moving && history.roster.machines == before
            });
            assert!(is_at_rest, "seed {seed}, step {step}");
            let sizes = || history.roster.groups.values().map(|entry| entry.members.len());
            assert!(sizes().all(|size| size >= 3), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn a_lone_machine_returns_to_its_share_with_the_lost_zone() {
    for mut history in [Room::Enough, Room::NoSurplus].map(lone_survivor) {
        history.roster.apply_all((9..=12).map(|id| Change::Present(MachineId(id), Start(id.into()))));
        history.roster.finish_moves();
        check(&history.roster, "after the return");
        assert!(seats_by_machine(&history.roster)[&LONE] <= 7);
    }
}

#[test]
fn no_zone_holds_a_majority_after_the_repair_of_the_smallest_zone_of_four() {
    for sizes in [[2, 2, 1, 1], [10, 10, 1, 1], [10, 10, 3, 2], [100, 100, 5, 5], [7, 1, 1, 1]] {
        let mut history =
            history_of(cluster(&["a", "b", "c", "d"].into_iter().zip(sizes).collect::<Vec<_>>()));
        let in_zone = history.roster.machines.iter().filter(|(_, entry)| entry.zone == "d");
        history.lose(&in_zone.map(|(&id, _)| id).collect::<Vec<_>>());
        history.roster.finish_moves();
        let roster = &history.roster;
        for (group, entry) in &roster.groups {
            let zones: Vec<_> = entry.members.iter().map(|id| roster.machines[id].zone.as_str()).collect();
            let inside = |zone| zones.iter().filter(|&&other| other == zone).count();
            let is_spread = inside("d") == 0 && zones.iter().all(|zone| 2 * inside(zone) < zones.len());
            assert!(is_spread, "of zones {sizes:?}, group {group} is in {zones:?}");
        }
    }
}

#[test]
fn a_machine_without_room_is_given_no_replica() {
    let mut history = history_of(cluster(&[("a", 2), ("b", 2), ("c", 2)]));
    history
        .roster
        .apply(Change::Describe(MachineId(6), Description { zone: "c".into(), room: Room::LittleDisk }));
    history.lose(&[MachineId(5)]);
    history.roster.finish_moves();
    let seats = seats_by_machine(&history.roster);
    assert_eq!((seats[&MachineId(5)], seats[&MachineId(6)]), (0, 6), "{seats:?}");
}

/// Returns five machines, of which all but the first are short of memory.
fn short_of_memory(percents_used: [u32; 4]) -> History {
    let mut history = history_of(cluster(&[("", 5)]));
    history.roster.apply_all((2..).zip(percents_used).map(|(machine, percent_used)| {
        let room = Room::LittleMemory { percent_used };
        Change::Describe(MachineId(machine), Description { zone: String::new(), room })
    }));
    history
}

#[test]
fn a_dead_machines_seats_go_where_they_fit_and_otherwise_where_there_is_most_memory() {
    let cases =
        [([45, 45, 45, 99], 5), ([100, 100, 100, 250], 5), ([99, 45, 45, 45], 2), ([250, 100, 100, 100], 2)];
    for (percents_used, fullest) in cases {
        let mut history = short_of_memory(percents_used);
        let before = seats_by_machine(&history.roster);
        history.lose(&[MachineId(1)]);
        history.roster.finish_moves();
        let seats = seats_by_machine(&history.roster);
        assert_eq!(
            (seats[&MachineId(1)], seats[&MachineId(fullest)]),
            (0, before[&MachineId(fullest)]),
            "{seats:?}"
        );
    }
}

#[test]
fn a_living_machine_is_drained_only_if_its_replicas_seem_to_fit_elsewhere() {
    for (percent_used, fits) in [(60, true), (95, false)] {
        let roster = short_of_memory([percent_used; 4]).roster;
        assert_eq!(roster.after_draining([MachineId(1)]).has_removed_machine(MachineId(1)), fits);
    }
}

#[test]
fn a_roster_that_was_written_with_a_flag_for_room_can_be_read() {
    for (flag, room) in [(false, Room::LittleDisk), (true, Room::Enough)] {
        assert_eq!(crate::base::codec::encode(&flag), crate::base::codec::encode(&room));
    }
}

#[test]
fn a_drain_does_not_wait_for_a_seat_that_only_a_dead_machine_could_take() {
    let mut history = history_of(cluster(&[("a", 2), ("b", 2), ("c", 2)]));
    history.lose(&[MachineId(6)]);
    history.roster.finish_moves();
    assert!(history.roster.after_draining([MachineId(1)]).has_removed_machine(MachineId(1)));
}

/// The roster's group, with one of five missing, can bear another failure. A group of three cannot.
#[test]
fn an_outage_is_repaired_beginning_with_the_groups_that_can_bear_the_least() {
    let mut history = history_of(cluster(&[("a", 10), ("b", 10), ("c", 10)]));
    let (roster, home) = (&history.roster, history.roster.home());
    let holds_one_roster_seat = |zone: &&str| {
        roster.members_of(home).iter().filter(|id| roster.machines[id].zone == *zone).count() == 1
    };
    let zone = ["a", "b", "c"].into_iter().find(holds_one_roster_seat).unwrap();
    let dead: Vec<_> =
        roster.machines.keys().copied().filter(|id| roster.machines[id].zone == zone).collect();
    history.lose(&dead);
    let roster = &history.roster;
    let moving = roster.groups.values().filter(|entry| entry.reseating.is_some()).count();
    assert_eq!(moving, roster.outage().unwrap().groups_at_once);
    assert!(roster.groups[&home].reseating.is_none());
}

/// An improvement would mend it later, but until then the loss of one zone would stop the range.
#[test]
fn a_repair_does_not_put_two_replicas_in_one_zone() {
    for dead in (1..=12).map(MachineId) {
        let mut history = history_of(cluster(&[("a", 4), ("b", 4), ("c", 4)]));
        history.lose(&[dead]);
        let roster = &history.roster;
        for (group, entry) in roster.tree_groups() {
            let zones: BTreeSet<_> = entry.members.iter().map(|id| &roster.machines[id].zone).collect();
            assert!(!entry.members.contains(&dead) && zones.len() == 3, "{group} has {:?}", entry.members);
        }
    }
}

/// With one of five machines being drained, the roster's group goes back to three members.
#[test]
fn a_group_that_shrinks_drops_a_missing_member_before_a_live_one() {
    for missing in (1..=4).map(MachineId) {
        let mut roster = cluster(&[("", 5)]);
        assert_eq!(roster.members_of(roster.home()).len(), 5);
        roster.apply(Change::Missing(missing));
        roster.apply(Change::Drain(MachineId(5)));
        let members = roster.members_of(roster.home());
        assert!(members.len() == 3 && !members.contains(&missing), "{members:?}");
    }
}

#[test]
fn no_improvement_moves_a_member_of_a_group_that_has_one_missing() {
    for missing in (1..=12).map(MachineId) {
        let mut roster = cluster(&[("", 12)]);
        roster.apply(Change::Missing(missing));
        let before = roster.clone();
        roster.apply(Change::Join(applicant(&[String::new()], &mut Rng::with_seed(1))));
        roster.finish_moves();
        assert!(seats_by_machine(&roster)[&MachineId(13)] > 0, "no improvement was made");
        for (&group, entry) in before.groups.iter().filter(|(_, entry)| entry.members.contains(&missing)) {
            assert_eq!(roster.members_of(group), entry.members);
        }
    }
}

/// The spare has no seat at all, as a machine that has just come back has none.
#[test]
fn each_group_of_a_dead_machine_goes_to_another_receiver() {
    let mut history = History::new(0, 3);
    let applicants: Vec<_> = (0..12).map(|_| applicant(&[String::new()], &mut history.rng)).collect();
    history.roster = Roster::found(ClusterId(1), Settings::default(), &applicants);
    let [spare, dead] = [1, 12].map(MachineId);
    history.lose(&[spare]);
    history.roster.finish_moves();
    history.roster.machines.get_mut(&spare).unwrap().missing = false;
    history.lose(&[dead]);

    let repaired = history.roster.tree_groups().filter(|(_, entry)| entry.leaving().contains(&dead));
    let receivers: Vec<_> = repaired.map(|(_, entry)| entry.arriving()[0]).collect();
    assert!(
        receivers.len() >= 6 && BTreeSet::from_iter(&receivers).len() == receivers.len(),
        "{receivers:?}"
    );
}
