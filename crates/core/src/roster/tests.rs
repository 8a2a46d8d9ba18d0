//! The roster's decisions, with groups that do at once whatever they are told.

use std::collections::BTreeSet;

use rightlink_wire::Outcome;

use super::*;
use crate::base::codec;

const DUE: Duration = Duration::from_secs(300);

impl Roster {
    /// As a log entry that holds nothing else.
    pub(super) fn apply(&mut self, change: Change) -> Outcome {
        let mut draft = Draft::default();
        let outcome = draft.apply(change, self);
        draft.publish(self);
        outcome
    }

    /// As one log entry.
    pub(super) fn apply_all(&mut self, changes: impl IntoIterator<Item = Change>) {
        let mut draft = Draft::default();
        changes.into_iter().for_each(|change| drop(draft.apply(change, self)));
        draft.publish(self);
    }

    fn moves_in_flight(&self) -> usize {
        self.groups.values().filter(|entry| entry.reseating.is_some()).count()
    }
}

fn applicant(number: u32, zones: u32) -> Applicant {
    let zone = number.checked_rem(zones).map_or(String::new(), |zone| format!("z{zone}"));
    Applicant { address: format!("host{number}:1").into(), zone, start: Start(number.into()) }
}

fn cluster(machines: u32, zones: u32) -> Roster {
    let applicants: Vec<_> = (1..=machines).map(|number| applicant(number, zones)).collect();
    Roster::found(ClusterId(1), Settings { repair_after: DUE, ..Settings::default() }, &applicants)
}

/// Finishes every move, and those that follow from it. Returns the most that were ever in flight.
fn settle(roster: &mut Roster) -> usize {
    let mut most = 0;
    for _ in 0..100_000 {
        most = most.max(roster.moves_in_flight());
        let report = roster.groups.iter().find_map(|(&group, entry)| match entry {
            GroupEntry { reseating: Some(_), .. } => Some(Change::Settled { group, edition: roster.edition }),
            GroupEntry { stage: Stage::Retiring, .. } => Some(Change::Retired(group, Default::default())),
            _ => None,
        });
        let step = match roster.electorate().is_some_and(Electorate::is_joint) {
            true => Some(ElectorateChange::Complete(roster.epoch(), Default::default())),
            false => roster.wanted_electors().map(|_| ElectorateChange::Begin),
        };
        let newcomer =
            roster.machines.iter().find(|&(&machine, entry)| !entry.draining && !roster.is_elector(machine));
        let enrolment = newcomer.map(|(&machine, entry)| ElectorateChange::Enrol {
            machine,
            id: ElectorId(entry.joined_as),
            replaces: None,
        });
        let Some(report) = report.or(step.or(enrolment).map(Change::Electorate)) else { return most };
        roster.apply(report);
    }
    panic!("the moves never end");
}

/// The machines go missing, and each group that keeps its majority asks once to have them replaced.
fn lose(roster: &mut Roster, dead: &[u32], silent_for: Duration) {
    dead.iter().for_each(|&machine| drop(roster.apply(Change::Missing(MachineId(machine)))));
    for (group, entry) in roster.groups.clone() {
        let lost: Vec<_> = entry.members.iter().copied().filter(|member| dead.contains(&member.0)).collect();
        for &member in lost.iter().filter(|_| lost.len() * 2 < entry.members.len()) {
            roster.apply(Change::Replace { group, member, silent_for });
        }
    }
}

fn seats(roster: &Roster) -> BTreeSet<usize> {
    let seats_of =
        |machine| roster.tree_groups().filter(|(_, entry)| entry.members.contains(machine)).count();
    roster
        .machines
        .iter()
        .filter(|(_, entry)| entry.is_usable())
        .map(|(machine, _)| seats_of(machine))
        .collect()
}

fn triples(roster: &Roster) -> usize {
    let members = roster.tree_groups().map(|(_, entry)| entry.members.iter().collect::<BTreeSet<_>>());
    members.collect::<BTreeSet<_>>().len()
}

fn holds_nothing(roster: &Roster, machine: u32) -> bool {
    roster.groups.values().flat_map(GroupEntry::holders).all(|holder| holder.0 != machine)
}

fn spans_three_zones(roster: &Roster) -> bool {
    roster.tree_groups().all(|(_, entry)| {
        entry.members.iter().map(|member| &roster.machines[member].zone).collect::<BTreeSet<_>>().len() == 3
    })
}

#[test]
fn one_dead_machine_of_four_or_five_is_replaced() {
    for machines in [4, 5] {
        let mut roster = cluster(machines, 0);
        lose(&mut roster, &[2], DUE);
        settle(&mut roster);
        assert!(roster.tree_groups().all(|(_, entry)| !entry.members.contains(&MachineId(2))));
    }
}

#[test]
fn several_dead_of_three_hundred_are_replaced_in_parallel_and_in_the_right_zone() {
    let (mut roster, dead) = (cluster(300, 3), [3, 50, 100, 200, 250]);
    lose(&mut roster, &dead, DUE);
    let successors: BTreeSet<_> = roster.tree_groups().flat_map(|(_, entry)| entry.arriving()).collect();
    assert_eq!(successors.len(), 6 * dead.len());
    settle(&mut roster);
    assert!(dead.iter().all(|&machine| holds_nothing(&roster, machine)) && spans_three_zones(&roster));
    assert!(triples(&roster) <= 100 + 6 * dead.len(), "{} triples", triples(&roster));
    assert_eq!(seats(&roster), [6, 7].into());
}

#[test]
fn nothing_is_replaced_before_it_is_due_or_without_a_spare() {
    for (machines, silent_for) in [(6, DUE / 2), (3, DUE)] {
        let mut roster = cluster(machines, 0);
        lose(&mut roster, &[1], silent_for);
        assert_eq!(roster.moves_in_flight(), 0);
    }
}

#[test]
fn a_lost_zone_is_waited_for_and_then_repaired_a_few_groups_at_a_time() {
    let (mut roster, zone) = (cluster(30, 3), (1..=10).map(|n| n * 3).collect::<Vec<_>>());
    lose(&mut roster, &zone, DUE);
    let outage = roster.outage().unwrap();
    assert_eq!((outage.zone.as_deref(), roster.moves_in_flight()), (Some("z0"), 0));

    lose(&mut roster, &zone, outage.repair_after);
    let repairing = roster.tree_groups().filter(|(_, entry)| entry.reseating.is_some()).count();
    assert!((1..=outage.groups_at_once).contains(&repairing));
    for _ in 0..20 {
        settle(&mut roster);
        lose(&mut roster, &zone, outage.repair_after);
    }
    assert!(zone.iter().all(|&machine| holds_nothing(&roster, machine)));

    zone.iter().for_each(|&machine| drop(roster.apply(Change::Present(MachineId(machine), Start(0)))));
    settle(&mut roster);
    assert!(spans_three_zones(&roster));
}

#[test]
fn a_machine_that_returns_early_keeps_its_seats() {
    let mut roster = cluster(9, 0);
    let before: Vec<_> = roster.groups.values().map(|entry| entry.members.clone()).collect();
    lose(&mut roster, &[1], DUE);
    let stale = roster.edition;
    roster.apply(Change::Present(MachineId(1), Start(0)));
    assert!(roster.groups.values().map(|entry| &entry.members).eq(&before));

    roster.apply(Change::Settled { group: FIRST_GROUP, edition: stale });
    assert!(roster.groups[&FIRST_GROUP].reseating.is_some(), "that report was about other members");
}

#[test]
fn a_machine_that_returns_late_is_used_again() {
    let mut roster = cluster(30, 3);
    lose(&mut roster, &[7], DUE);
    settle(&mut roster);
    roster.apply(Change::Present(MachineId(7), Start(0)));
    settle(&mut roster);
    assert_eq!((seats(&roster), triples(&roster)), ([6].into(), 10));
}

#[test]
fn a_dead_successor_is_replaced_in_turn() {
    let mut roster = cluster(9, 0);
    lose(&mut roster, &[1], DUE);
    let successor = roster.groups[&FIRST_GROUP].arriving()[0];
    roster.apply(Change::Missing(successor));
    assert!(roster.members_of(FIRST_GROUP).iter().all(|&member| !roster.is_missing(member)));
}

#[test]
fn one_machine_grows_to_thirty_and_shrinks_to_five() {
    let mut roster = cluster(1, 3);
    for number in 2..=30 {
        roster.apply(Change::Join(applicant(number, 3)));
        assert!(settle(&mut roster) <= 16);
    }
    assert_eq!((roster.groups.len(), seats(&roster)), (61, [6].into()));
    assert!(spans_three_zones(&roster) && roster.members_of(roster.home()).len() == 5);

    (1..=25).for_each(|machine| drop(roster.apply(Change::Drain(MachineId(machine)))));
    settle(&mut roster);
    assert_eq!((roster.machines.len(), roster.groups.len()), (5, 11));
    assert!((1..=25).all(|machine| holds_nothing(&roster, machine)));

    roster.apply(Change::Drain(MachineId(30)));
    settle(&mut roster);
    roster.apply(Change::Join(applicant(30, 3)));
    assert_eq!(roster.machine_at("host30:1"), None, "that was a late copy of its first request");
    roster.apply(Change::Join(Applicant { start: Start(99), ..applicant(30, 3) }));
    assert_eq!(roster.machine_at("host30:1"), Some(MachineId(31)));
    assert_eq!(roster.groups.keys().last(), Some(&GroupId(62)));
}

#[test]
fn a_drain_that_would_leave_two_machines_is_refused() {
    let mut roster = cluster(4, 0);
    roster.apply(Change::Missing(MachineId(1)));
    roster.apply(Change::Drain(MachineId(2)));
    assert!(!roster.is_draining(MachineId(2)));
    roster.apply(Change::Drain(MachineId(1)));
    settle(&mut roster);
    assert!(roster.has_removed_machine(MachineId(1)));
}

#[test]
fn only_an_unborn_group_can_be_abandoned_and_its_founder_gets_another() {
    let mut roster = cluster(3, 0);
    roster.apply(Change::Join(applicant(4, 0)));
    roster.apply(Change::Settled { group: GroupId(7), edition: roster.edition });
    [7, 8].into_iter().for_each(|group| drop(roster.apply(Change::Abandon(GroupId(group)))));
    assert!(roster.is_open(GroupId(7)) && roster.has_removed_group(GroupId(8)));
    roster.apply(Change::Present(MachineId(4), Start(99)));
    assert_eq!(roster.groups[&GroupId(9)].founders, [(MachineId(4), Start(99))]);
}

#[test]
fn no_group_is_abandoned_while_a_recovery_is_open() {
    let mut roster = cluster(3, 0);
    roster.apply(Change::Join(applicant(4, 0)));
    let mut roster = roster.begin_era(RunId(1), &[]).unwrap().found_home((MachineId(1), Start(1)));
    roster.apply(Change::Abandon(GroupId(7)));
    assert_eq!(roster.stage_of(GroupId(7)), Some(Stage::Unborn));
}

#[test]
fn amendments_bring_any_recent_edition_up_to_date() {
    let mut editions = vec![cluster(12, 3)];
    let changes = [
        Change::Join(applicant(13, 3)),
        Change::Missing(MachineId(2)),
        Change::Present(MachineId(2), Start(0)),
        Change::Abandon(GroupId(25)),
        Change::Drain(MachineId(3)),
    ];
    for change in changes {
        editions.push(editions[editions.len() - 1].clone());
        editions.last_mut().unwrap().apply(change);
    }
    let newest = editions.pop().unwrap();
    for (asked, old) in editions.iter().enumerate() {
        for mut copy in editions[asked..].iter().cloned() {
            assert!(copy.amend(newest.amendment_since(old.edition).unwrap()));
            assert_eq!(copy, newest);
        }
    }
    assert!(!editions[0].amend(newest.amendment_since(3).unwrap()));
}

#[test]
fn an_amendment_does_not_grow_with_the_cluster() {
    let mut roster = cluster(999, 3);
    lose(&mut roster, &[500], DUE);
    assert!(codec::encode(&roster.amendment_since(FIRST_EDITION)).len() < 300);
}

#[test]
fn an_edition_older_than_the_history_gets_no_amendment() {
    let mut roster = cluster(4, 0);
    for _ in 0..600 {
        roster.apply(Change::Missing(MachineId(1)));
        roster.apply(Change::Present(MachineId(1), Start(0)));
    }
    assert!(roster.amendment_since(FIRST_EDITION).is_none() && roster.amendment_since(1000).is_some());
}

#[test]
fn the_changes_of_one_log_entry_make_one_edition() {
    let applicants: Vec<_> = (1..=30).map(|number| applicant(number, 3)).collect();
    let before = Roster::found(ClusterId(1), Settings::default(), &applicants);
    let (mut roster, mut behind, mut draft) = (before.clone(), before.clone(), Draft::default());
    (1..=10).for_each(|machine| drop(draft.apply(Change::Missing(MachineId(machine)), &mut roster)));
    draft.publish(&mut roster);
    assert_eq!(roster.edition, before.edition + 1);
    assert!(behind.amend(roster.amendment_since(before.edition).unwrap()) && behind == roster);
}

/// An edition that was lost with the roster's group may have lifted it.
fn refound(roster: &Roster, run: u64) -> Roster {
    roster.begin_era(RunId(run), &[]).unwrap().found_home((MachineId(1), Start(1)))
}

#[test]
fn an_era_retires_the_numbers_of_all_before_it_wherever_their_blocks_lie() {
    let original = cluster(3, 0);
    let high = refound(&original, 4000);
    let low = refound(&high, 7);
    assert!(low.home() < high.home() && low.edition > high.edition);
    assert!(low.has_removed_group(high.next_group) && low.has_removed_machine(high.next_machine));
    assert!(low.spent_groups().contains(high.next_group) && !high.spent_groups().contains(low.home()));
    // The id of this run points to a block that has been used.
    let third = refound(&low, 4000 + 4294);
    assert!(![original, high, low].iter().any(|earlier| earlier.knows_era_of(third.home())));
}

#[test]
fn the_claim_of_an_era_does_not_know_what_was_founded_in_it() {
    let (claim, founded) = (cluster(3, 0).begin_era(RunId(1), &[]).unwrap(), refound(&cluster(3, 0), 1));
    let head = founded.lineage().head();
    assert!(founded.knows_run(head) && !claim.knows_run(head) && claim.knows_run(None));
}

#[test]
fn a_new_era_begins_without_a_retention() {
    let mut roster = cluster(3, 0);
    let anchor = crate::ClockReading { time_of_day: crate::TimeOfDay(0), elapsed: Default::default() };
    roster.settings.retention = Some(Retention::new(DUE, "7".parse().unwrap(), anchor));
    assert_eq!(roster.begin_era(RunId(1), &[]).unwrap().settings.retention, None);
}

#[test]
fn a_recovery_cancels_the_drain_of_a_survivor_that_was_still_taken_for_missing() {
    let (mut roster, founder, drained) = (cluster(4, 0), MachineId(3), MachineId(4));
    roster.apply(Change::Drain(drained));
    roster.apply(Change::Missing(drained));
    roster.apply(Change::BeginRecovery(Loss {
        ext: Default::default(),
        number: roster.recoveries().next(),
        run: RunId(1),
        groups: vec![FIRST_GROUP],
        survivors: Default::default(),
        absent: vec![MachineId(1), MachineId(2)],
        full: BTreeSet::new(),
        founder: (founder, Start(3)),
    }));
    roster.apply(Change::Present(drained, Start(4)));
    assert_eq!(roster.members_of(roster.recovery().unwrap().successors[0]), [founder, drained]);
}

/// Returns three machines whose recovery began with only the third up, and the successor that it founded there. The
/// others are still missing, and say that they have no room.
fn successor_of_one_member() -> (Roster, GroupId) {
    let (mut roster, absent) = (cluster(3, 0), [MachineId(1), MachineId(2)]);
    let no_room =
        |machine| Change::Describe(machine, Description { zone: String::new(), room: Room::LittleDisk });
    roster.apply_all(absent.map(no_room));
    roster.apply(Change::BeginRecovery(Loss {
        ext: Default::default(),
        number: roster.recoveries().next(),
        run: RunId(1),
        groups: vec![FIRST_GROUP],
        survivors: Default::default(),
        absent: absent.into(),
        full: BTreeSet::new(),
        founder: (MachineId(3), Start(3)),
    }));
    let successor = roster.recovery().unwrap().successors[0];
    settle(&mut roster);
    roster.recoveries = Recoveries::default();
    (roster, successor)
}

#[test]
fn a_group_that_is_short_of_members_takes_no_records() {
    let (mut roster, successor) = successor_of_one_member();
    assert_eq!((roster.stage_of(successor), roster.members_of(successor).len()), (Some(Stage::Open), 1));
    for machine in [1, 2] {
        assert!(!roster.is_open(successor));
        roster.apply(Change::Present(MachineId(machine), Start(0)));
        settle(&mut roster);
    }
    assert!(roster.is_open(successor));
}

#[test]
fn a_group_that_is_short_of_members_is_completed_although_no_machine_has_room() {
    let (mut roster, successor) = successor_of_one_member();
    roster.apply_all([1, 2].map(|machine| Change::Present(MachineId(machine), Start(0))));
    settle(&mut roster);
    assert_eq!(roster.members_of(successor).len(), REPLICAS);
}
