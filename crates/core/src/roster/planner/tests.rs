//! The planner's promises, on random clusters that go through random histories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;

use crate::roster::surplus::risks_taking_every_group;
use crate::roster::{Applicant, Change, Description, FIRST_GROUP, Room, Roster, Settings, is_roster_group};
use crate::{ClusterId, MachineId, Start};

struct History {
    roster: Roster,
    rng: Rng,
    /// The zones that new machines are drawn from. A zone that is listed more often grows larger.
    zones: Vec<String>,
    /// The room on each machine's disk and in its memory. It is ample unless it is listed.
    rooms: BTreeMap<MachineId, Room>,
}

impl History {
    fn new(seed: u64, machines: u32) -> History {
        let mut rng = Rng::with_seed(seed);
        let zones: Vec<_> =
            (0..rng.usize(1..=5)).flat_map(|zone| vec![format!("z{zone}"); rng.usize(1..=4)]).collect();
        let applicants: Vec<_> = (0..machines).map(|_| applicant(&zones, &mut rng)).collect();
        let roster = Roster::found(ClusterId(1), Settings::default(), &applicants);
        History { roster, rng, zones, rooms: BTreeMap::new() }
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
    History { roster, rng: Rng::with_seed(0), zones: Vec::new(), rooms: BTreeMap::new() }
}

#[test]
fn a_lone_machine_does_not_inherit_a_lost_zone() {
    let mut history = history_of(cluster(&[("a", 4), ("b", 4), ("c", 4), ("misspelt", 1)]));
    history.report_rooms();
    history.lose(&[9, 10, 11, 12].map(MachineId));
    history.roster.finish_moves();
    let seats = seats_by_machine(&history.roster);
    assert_eq!((seats[&MachineId(9)], seats[&MachineId(13)]), (0, 13), "{seats:?}");
}

const LONE: MachineId = MachineId(13);
const PAIR: [MachineId; 2] = [MachineId(31), MachineId(32)];

impl History {
    fn describe(&mut self, machine: MachineId, room: Room) {
        self.rooms.insert(machine, room);
        self.roster.apply(self.report_of(machine));
    }

    /// What a real machine would say of itself.
    fn report_of(&self, machine: MachineId) -> Change {
        let room = match self.rooms.get(&machine).copied().unwrap_or(Room::Enough) {
            Room::Enough if risks_taking_every_group(&self.roster, machine) => Room::NoSurplus,
            room => room,
        };
        Change::Describe(machine, Description { zone: self.roster.machines[&machine].zone.clone(), room })
    }

    /// Has every machine that is up report its room. Returns how many entries that changed.
    fn report_rooms(&mut self) -> usize {
        let before = self.roster.machines.clone();
        let up = before.iter().filter(|(_, entry)| !entry.missing);
        let reports: Vec<_> = up.map(|(&id, _)| self.report_of(id)).collect();
        self.roster.apply_all(reports);
        self.roster.machines.iter().filter(|(id, entry)| before[id].room != entry.room).count()
    }

    /// Completes every move, with the machines' reports between one round of moves and the next.
    fn come_to_rest(&mut self) {
        assert!((0..1000).any(|_| self.report_rooms() == 0 && !self.end_current_moves()), "moves never end");
    }

    /// Returns whether any were under way.
    fn end_current_moves(&mut self) -> bool {
        let reports: Vec<_> = (self.roster.groups.iter())
            .filter_map(|(&group, entry)| Some((group, entry.reseating.as_ref()?.edition)))
            .map(|(group, edition)| Change::Settled { group, edition })
            .collect();
        let is_moving = !reports.is_empty();
        self.roster.apply_all(reports);
        is_moving
    }

    fn lose_zone(&mut self, zone: &str) {
        self.report_rooms();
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

/// Returns that cluster as an earlier build left it. Its lone machine claimed ample room, and is in every group.
fn lone_heir() -> History {
    let mut history = history_of(cluster(&[("a", 4), ("b", 4), ("c", 4), ("misspelt", 1)]));
    history.lose(&[9, 10, 11, 12].map(MachineId));
    history.roster.finish_moves();
    assert_spread(&history.roster, "as an earlier build left it");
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
    let sizes = [[4, 4, 4, 2], [10, 10, 3, 2], [30, 30, 30, 2], [7, 1, 1, 1]];
    sizes.into_iter().for_each(assert_spread_without_any_zone);
}

/// The next three tests end at the first zone, and so do not reach this case.
#[test]
fn no_zone_holds_a_majority_after_the_repair_of_a_lone_machine() {
    for size in [2, 4, 10] {
        let mut history = history_of(cluster(&[("a", size), ("b", size), ("c", size), ("d", 1)]));
        history.lose_zone("d");
        assert_spread(&history.roster, &format!("zones of {size}"));
    }
}

/// Expected to fail (bug 70), like the next two. The lone machine would need a seat in every group.
#[test]
#[should_panic(expected = "without a: group")]
fn known_70_no_zone_holds_a_majority_after_a_repair_among_zones_of_two_and_a_lone_machine() {
    assert_spread_without_any_zone([2, 2, 2, 1]);
}

#[test]
#[should_panic(expected = "without a: group")]
fn known_70_no_zone_holds_a_majority_after_a_repair_among_zones_of_four_and_a_lone_machine() {
    assert_spread_without_any_zone([4, 4, 4, 1]);
}

#[test]
#[should_panic(expected = "without a: group")]
fn known_70_no_zone_holds_a_majority_after_a_repair_among_zones_of_ten_and_a_lone_machine() {
    assert_spread_without_any_zone([10, 10, 10, 1]);
}

/// Half of the groups would not restore the spread, so it keeps to one and a half times the mean.
#[test]
fn a_lone_machine_in_a_large_cluster_is_given_no_seat_beyond_its_limit() {
    let mut history = history_of(cluster(&[("a", 30), ("b", 30), ("c", 30), ("misspelt", 1)]));
    history.lose_zone("c");
    assert_eq!(seats_by_machine(&history.roster)[&MachineId(91)], 13);
}

#[test]
fn a_machine_that_names_no_zone_or_has_outlived_its_own_does_not_inherit_a_lost_zone() {
    for (zone, machines) in [("", 1), ("d", 2)] {
        let mut history = history_of(cluster(&[("a", 10), ("b", 10), ("c", 10), (zone, machines)]));
        history.lose(&PAIR[1..machines]);
        history.come_to_rest();
        history.lose_zone("c");
        let (seats, groups) = (seats_by_machine(&history.roster), history.roster.tree_groups().count());
        assert!(seats[&PAIR[0]] <= groups / 2, "zone {zone:?}: {seats:?}");
    }
}

/// Each report is an entry in the roster's log.
#[test]
fn no_machine_declines_seats_where_each_is_a_zone_of_its_own() {
    for machines in [1, 2, 3, 4, 5, 1000] {
        let names: Vec<_> = (0..machines).map(|zone| format!("z{zone}")).collect();
        for zones in [vec![("", machines)], names.iter().map(|name| (name.as_str(), 1)).collect()] {
            let mut roster = cluster(&zones);
            // It takes long to ask all of a thousand, and they are alike.
            let declines = |roster: &Roster| {
                roster.machines.keys().take(5).any(|&id| risks_taking_every_group(roster, id))
            };
            assert!(!declines(&roster), "{machines} machines");
            roster.apply(Change::Missing(MachineId(1)));
            assert!(!declines(&roster), "{machines} machines, of which one is missing");
        }
    }
}

/// Otherwise a replacement that joined the zone of a dead machine would have all the others change their entries.
#[test]
fn no_machine_declines_seats_among_many_zones() {
    let roster = cluster(&[("", 998), ("a", 2)]);
    assert!(!roster.machines.keys().any(|&id| risks_taking_every_group(&roster, id)));
}

#[test]
fn few_machines_decline_seats_and_their_reports_cause_no_more() {
    for seed in 0..100 {
        let mut history = History::new(seed, 3 + seed as u32 % 20);
        for step in 0..8 {
            history.step();
            history.report_rooms();
            assert_eq!(history.report_rooms(), 0, "seed {seed}, step {step}");
            history.come_to_rest();
            let up = history.roster.machines.values().filter(|entry| !entry.missing);
            assert!(
                up.filter(|entry| entry.room == Room::NoSurplus).count() <= 3,
                "seed {seed}, step {step}"
            );
        }
    }
}

/// Returns three zones of ten machines and one of two, with so much room, after the repair of one of the three.
fn surviving_pair(rooms: [Room; 2]) -> History {
    let mut history = history_of(cluster(&[("a", 10), ("b", 10), ("c", 10), ("d", 2)]));
    PAIR.into_iter().zip(rooms).for_each(|(machine, room)| history.describe(machine, room));
    history.lose_zone("c");
    history
}

/// Expected to fail (bug 70). Neither machine is alone, so only their room is to blame.
#[test]
#[should_panic(expected = "after the repair: group")]
fn known_70_no_zone_holds_a_majority_although_the_smallest_has_no_room_to_spare() {
    assert_spread(&surviving_pair([Room::NoSurplus; 2]).roster, "after the repair");
}

#[test]
fn a_machine_whose_only_neighbour_is_full_is_given_no_more_than_half_of_the_groups() {
    let roster = surviving_pair([Room::Enough, Room::LittleDisk]).roster;
    assert_eq!(seats_by_machine(&roster)[&PAIR[0]], roster.tree_groups().count() / 2);
}

/// The planner stops giving a machine seats before it is full, so this is how a small disk usually ends.
#[test]
fn a_machine_whose_only_neighbour_has_no_room_to_spare_is_given_no_more_than_half_of_the_groups() {
    let mut history = surviving_pair([Room::Enough, Room::NoSurplus]);
    assert_eq!(seats_by_machine(&history.roster)[&PAIR[0]], history.roster.tree_groups().count() / 2);

    history.describe(PAIR[1], Room::Enough);
    history.come_to_rest();
    assert_spread(&history.roster, "once both have room");
    // Neither declines for the sake of the other's declining, whatever they last said.
    history.roster.apply_all(
        PAIR.map(|id| Change::Describe(id, Description { zone: "d".into(), room: Room::NoSurplus })),
    );
    assert!(!PAIR.iter().any(|&id| risks_taking_every_group(&history.roster, id)));
}

/// Expected to fail (bug 70). The zone has the room, but all on one machine.
#[test]
#[should_panic(expected = "after the repair: group")]
fn known_70_no_zone_holds_a_majority_although_only_one_machine_of_the_smallest_has_room() {
    assert_spread(&surviving_pair([Room::Enough, Room::LittleDisk]).roster, "after the repair");
}

/// In the other random histories, every machine offers to take seats beyond its limit.
#[test]
fn declined_seats_leave_no_zone_a_majority_while_every_machine_is_up() {
    for seed in 0..100 {
        let mut history = History::new(seed, 3 + seed as u32 % 20);
        for step in 0..8 {
            history.come_to_rest();
            check(&history.roster, &format!("seed {seed}, step {step}"));
            history.step();
        }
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
        let mut history = lone_heir();
        let mut seats_after = |rooms: &[Room]| {
            rooms.iter().for_each(|&room| history.describe(LONE, room));
            history.roster.finish_moves();
            seats_by_machine(&history.roster)[&LONE]
        };
        assert_eq!(seats_after(&[Room::NoSurplus]), 26);
        assert_eq!(seats_after(&[room, Room::NoSurplus]), 25);
        assert_eq!(seats_after(&[room]), 13);
        assert_eq!(seats_after(&[Room::Enough]), 13);
    }
}

/// The lone machine is in every group, so at its limit on leaves it would stop the puts of all that still serve.
#[test]
fn seats_beyond_the_limit_are_given_up_while_a_group_has_no_majority() {
    for is_draining in [false, true] {
        let mut history = lone_heir();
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
                let is_moving = history.end_current_moves();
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
    for mut history in [lone_survivor(Room::Enough), lone_heir()] {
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
