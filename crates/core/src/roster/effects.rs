//! Pins what the entries of the roster's log do when they are applied.
//!
//! Each member applies an entry for itself, planner and all, perhaps after an upgrade. If two builds that can share a log
//! differ in that, they make different rosters under one edition, and nothing notices. Tests of one build cannot see that.
//!
//! The histories must stay as they are, since the digests stand for earlier builds. Add a new one for a new kind of entry.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{env, fs};

use rightlink_wire::FORMAT;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::*;
use crate::admin::Setting;
use crate::base::codec;

const PINNED: &str = "tests/effects.txt";
const HEADING: &str = "The roster's entries have had these effects since format ";
/// The number of machines in each zone. A single zone stands for machines that name none.
const LAYOUTS: [&[u32]; 12] = [
    &[1],
    &[4],
    &[9],
    &[3, 3],
    &[3, 3, 3],
    &[4, 4, 1],
    &[6, 2, 2],
    &[4, 4, 4, 1],
    &[4, 4, 4, 2],
    &[8, 5, 3, 1],
    &[2, 2, 2, 2, 2],
    &[12, 12, 12],
];
const SHORT_ROOMS: [Room; 4] =
    [Room::NoSurplus, Room::NoSurplus, Room::LittleDisk, Room::LittleMemory { percent_used: 80 }];
const EVENTS: usize = 60;
const LONG: Duration = Duration::from_secs(30 * 24 * 3600);

#[test]
fn no_entry_changes_its_effect_while_an_older_log_is_read() {
    let line =
        |(seed, zones)| format!("zones {zones:?}: {:016x}\n", History::digest(Format::V7, zones, seed));
    let lines_of = |format| {
        (0..).zip(LAYOUTS).map(move |(seed, zones)| {
            format!("format {format}, zones {zones:?}: {:016x}\n", History::digest(format, zones, seed))
        })
    };
    let later = [Format::V9, Format::V10].into_iter().flat_map(lines_of);
    let found: String = (0..).zip(LAYOUTS).map(line).chain(later).collect();
    let pinned = fs::read_to_string(PINNED).unwrap();
    let (since, digests) = pinned.strip_prefix(HEADING).unwrap().split_once(".\n\n").unwrap();
    let (since, oldest) = (since.parse::<u32>().unwrap(), FORMAT.reads.oldest);
    assert!(
        since <= oldest,
        "This release reads format {oldest}, whose entries had other effects. See docs/design/formats.md."
    );
    if env::var_os("REWRITE").is_some() && (since < oldest || found.starts_with(digests)) {
        let since = if found.starts_with(digests) { since } else { oldest };
        return fs::write(PINNED, format!("{HEADING}{since}.\n\n{found}")).unwrap();
    }
    assert!(
        found == digests,
        "The roster's entries no longer do what they did in format {since}, as after a change to the planner. Machines that \
         apply one entry with different builds would silently have different rosters.\nKeep the old effect, and let a new kind \
         of entry turn the new one on (rule 3 of docs/design/formats.md). If no release has written format {since}, you may instead \
         raise all of FORMAT's numbers, so that its directories and machines are refused. Only then, or to add a history, does \
         this rewrite {PINNED}:\n\n    REWRITE=1 cargo test --workspace --lib effects\n\nPinned:\n{digests}\nFound:\n{found}"
    );
}

/// A roster to which things happen, and a digest of each of its editions.
struct History {
    roster: Roster,
    digest: Xxh3,
    seed: u64,
    draws: u64,
}

impl History {
    /// From format 9 on, two nodes share each host, and those of every other history have two shards.
    fn digest(format: Format, zones: &[u32], seed: u64) -> u64 {
        let name = |zone| if zones.len() == 1 { String::new() } else { format!("z{zone}") };
        let names = zones.iter().enumerate().flat_map(|(zone, &size)| (0..size).map(move |_| name(zone)));
        let mut applicants: Vec<_> = (1..).zip(names).map(|(number, zone)| applicant(number, zone)).collect();
        if format >= Format::V9 {
            let on_shared_host = |(number, node)| {
                let address = format!("shared{}:{}", number / 2, 1 + number % 2).into();
                (Applicant { address, ..node }, 1 + seed as usize % 2)
            };
            applicants = Applicant::with_shards(&Vec::from_iter((0..).zip(applicants).map(on_shared_host)));
        }
        let settings = Settings {
            leaf_records: 8,
            leaf_bytes: 1024,
            fanout: 8,
            repair_after: Duration::from_secs(300),
            retention: None,
            revoked: BTreeSet::new(),
        };
        let roster = Roster::found_in(format, ClusterId(1), settings, &applicants);
        let mut history = History { roster, digest: Xxh3::new(), seed, draws: 0 };
        // The repair of a zone puts machines beyond their limits. Each such state is followed in several ways.
        let founded = history.roster.clone();
        for zone in (0..zones.len()).map(name) {
            history.roster = founded.clone();
            history.lose(&history.machines(|entry| entry.zone == zone), LONG);
            history.report(20);
            let repaired = history.roster.clone();
            for room in SHORT_ROOMS {
                history.roster = repaired.clone();
                history.event();
                history.describe_all(room);
                history.report(20);
                history.bring_back();
                history.report(20);
            }
            for drained in repaired.machines.keys().copied().step_by(3) {
                history.roster = repaired.clone();
                history.apply([Change::Drain(drained)]);
                history.describe_all(Room::NoSurplus);
                history.report(2);
            }
            history.roster = repaired;
            history.events(EVENTS / 4);
        }
        history.roster = founded;
        history.events(EVENTS);
        history.digest.digest()
    }

    fn events(&mut self, count: usize) {
        for _ in 0..count {
            self.event();
            let rounds = self.pick(&[0, 1, 2, 10]);
            self.report(rounds);
        }
    }

    fn event(&mut self) {
        let machine = self.pick(&self.machines(|_| true));
        let zone = self.roster.machines[&machine].zone.clone();
        let silent_for = self.pick(&[Duration::from_secs(100), Duration::from_secs(400), LONG, LONG]);
        match self.draw() % 14 {
            0 | 1 => self.apply([Change::Join(applicant(self.roster.next_machine.0, zone))]),
            2 => self.apply([Change::Drain(machine)]),
            3 => {
                let draining = self.machines(|entry| entry.draining);
                self.apply(draining.into_iter().map(Change::CancelDrain));
            }
            4 => self.lose(&[machine], silent_for),
            5 => self.lose(&self.machines(|entry| entry.zone == zone), silent_for),
            6 | 7 => self.bring_back(),
            8 => self.describe(machine, Room::LittleDisk),
            9 => {
                let percent_used = self.pick(&[60, 80, 99]);
                self.describe(machine, Room::LittleMemory { percent_used });
            }
            10 => {
                let room = self.pick(&[Room::NoSurplus, Room::Enough]);
                for machine in self.machines(|entry| entry.zone == zone) {
                    self.describe(machine, room);
                }
            }
            11 => {
                let span = Duration::from_secs(self.pick(&[1, 300, 7200]));
                self.apply([Change::Set(Setting::RepairAfter(span)), Change::Told(machine)]);
            }
            12 => {
                let groups: Vec<_> = self.roster.groups.keys().copied().collect();
                self.apply(groups.into_iter().map(Change::Abandon));
            }
            _ => self.recover(machine),
        }
    }

    /// Applies one log entry.
    fn apply(&mut self, changes: impl IntoIterator<Item = Change>) {
        self.roster.apply_all(changes);
        self.digest.update(&codec::encode(&self.roster));
    }

    /// The machines go missing, and the groups that keep their majority ask to have them replaced.
    fn lose(&mut self, lost: &[MachineId], silent_for: Duration) {
        self.apply(lost.iter().copied().map(Change::Missing));
        let mut requests = Vec::new();
        for (&group, entry) in &self.roster.groups {
            let missing: Vec<_> = entry.members.iter().filter(|&&m| self.roster.is_missing(m)).collect();
            if missing.len() * 2 < entry.members.len() {
                requests.extend(missing.into_iter().map(|&member| Change::Replace {
                    group,
                    member,
                    silent_for,
                }));
            }
        }
        self.apply(requests);
    }

    fn bring_back(&mut self) {
        let machines = self.machines(|_| true);
        self.apply(machines.into_iter().map(|machine| Change::Present(machine, Start(machine.0.into()))));
    }

    fn describe(&mut self, machine: MachineId, room: Room) {
        let zone = self.roster.machines[&machine].zone.clone();
        self.apply([Change::Describe(machine, Description { zone, room })]);
    }

    fn describe_all(&mut self, room: Room) {
        for machine in self.machines(MachineEntry::is_usable) {
            self.describe(machine, room);
        }
    }

    /// Gives up one group, and founds its successor on `founder`.
    fn recover(&mut self, founder: MachineId) {
        let groups: Vec<_> = self.roster.tree_groups().map(|(group, _)| group).collect();
        let run = RunId(self.draw());
        let lost = self.pick(&groups);
        let loss = Loss {
            ext: Default::default(),
            number: self.roster.recoveries().next(),
            run,
            groups: vec![lost],
            survivors: Survivors::default(),
            absent: self.machines(|entry| entry.missing),
            full: self.machines(|entry| entry.room == Room::LittleDisk).into_iter().collect(),
            founder: (founder, Start(founder.0.into())),
        };
        self.apply([Change::BeginRecovery(loss)]);
        let (read, ending) = ([(lost, Default::default())], [(lost, Default::default())]);
        self.apply([Change::NoteSalvage(read.into(), ending.into())]);
        self.report(3);
        self.apply([Change::ConcludeRecovery(run)]);
    }

    /// In each round, every group that is moving or retiring reports that it has finished.
    fn report(&mut self, rounds: usize) {
        for _ in 0..rounds {
            let edition = self.roster.edition;
            let reports = self.roster.groups.iter().filter_map(|(&group, entry)| match entry {
                GroupEntry { reseating: Some(_), .. } => Some(Change::Settled { group, edition }),
                GroupEntry { stage: Stage::Retiring, .. } => Some(Change::Retired(group, Default::default())),
                _ => None,
            });
            let reports: Vec<_> = reports.collect();
            if reports.is_empty() {
                return;
            }
            self.apply(reports);
        }
    }

    fn machines(&self, is_wanted: impl Fn(&MachineEntry) -> bool) -> Vec<MachineId> {
        self.roster
            .machines
            .iter()
            .filter(|(_, entry)| is_wanted(entry))
            .map(|(&machine, _)| machine)
            .collect()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[(self.draw() % choices.len() as u64) as usize]
    }

    /// This uses a hash, since a library's random numbers may change with its version.
    fn draw(&mut self) -> u64 {
        self.draws += 1;
        xxh3_64_with_seed(&self.draws.to_le_bytes(), self.seed)
    }
}

fn applicant(number: u32, zone: String) -> Applicant {
    Applicant { address: format!("host{number}:1").into(), zone, start: Start(number.into()) }
}
