//! Full copies, increments, prunes and restores of one backup, all at once, over a [store] that misbehaves.
//!
//! The cluster is made up. Its records follow from a number, its *version*, which is also a link's cursor and its time.

mod store;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use clap::{Args, FromArgMatches};
use rightlink_protocol::ClusterId;
use rightlink_tree::Fences;

use self::store::{FAULT, Shared};
use super::chain::{Chain, Link, Point};
use super::inventory::Inventory;
use super::layers::{divide_records, part_of};
use super::prune::prune;
use super::tip::Tip;
use super::view::Backup;
use super::{Archive, Manifest, Origin, Start};
use crate::bulk::Record;
use crate::crew::Crew;
use crate::failure::Result;
use crate::target::Target;

const SEEDS: u64 = 300;
const COMMANDS: usize = 5;
const ROUNDS: usize = 14;

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// Each version puts or deletes one of sixteen keys.
fn records_at(version: u64) -> Records {
    let (mut rng, mut records) = (fastrand::Rng::with_seed(1), Records::new());
    for version in 0..version {
        match (vec![rng.u8(..16)], rng.u8(..4)) {
            (key, 0) => records.remove(&key),
            (key, _) => records.insert(key, version.to_be_bytes().into()),
        };
    }
    records
}

fn pairs(records: &Records) -> impl Iterator<Item = Record<'_>> {
    records.iter().map(|(key, value)| (&key[..], &value[..]))
}

fn time_of(version: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(version)
}

fn version_at(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs()
}

struct Site<'a> {
    crew: Crew<'a>,
    version: AtomicU64,
    /// The latest version that a command has said it saved.
    saved: AtomicU64,
    pruned_links: AtomicU64,
    lost_races: AtomicU64,
}

impl Site<'_> {
    fn copy(&self, archive: &Archive) -> Result {
        let version = self.version.fetch_add(1, SeqCst);
        let origin = Origin { cluster: ClusterId(1), began: time_of(version), retention: None };
        let start = Some(Start::new(Fences::all(), Vec::new(), origin.began, None));
        let begun = match archive.manifest()? {
            Some(begun) => begun,
            None => archive.write_manifest(&Manifest {
                origin,
                parts: None,
                start: start.clone(),
                tables: None,
            })?,
        };
        let (origin, records, mut parts) = (begun.origin, records_at(version), Vec::new());
        for keys in [Fences::new(&[], Some(&[5])), Fences::new(&[5], Some(&[10])), Fences::new(&[10], None)] {
            let here = Vec::from_iter(pairs(&records).filter(|(key, _)| keys.contains(key)).map(Into::into));
            parts.push(archive.write_part(0, &part_of(&here, keys, origin))?.entry);
        }
        archive.write_manifest(&Manifest { origin, parts: Some(parts), start, tables: None }).map(drop)
    }

    fn follow(&self, archive: &Archive) -> Result {
        let mut tip = Tip::open(archive)?;
        for _ in 0..3 {
            let version = self.version.fetch_add(1, SeqCst);
            let (old, new) = (records_at(version_at(tip.link.point.ended)), records_at(version));
            let gone = old.keys().filter(|key| !new.contains_key(*key));
            let replaced = gone.map(|key| Fences::new(key, Some(&[key[0] + 1]))).collect();
            let written = pairs(&new).filter(|&(key, value)| old.get(key).is_none_or(|old| old != value));
            let parts = divide_records(written, 20, tip.link.origin);
            let point = Point { complete_to: time_of(version), ended: time_of(version) };
            if !tip.append(
                Link { number: tip.link.number + 1, point, replaced, ..tip.link.clone() },
                &parts,
                &self.crew,
            )? {
                self.lost_races.fetch_add(1, SeqCst);
                break;
            }
            self.saved.fetch_max(version, SeqCst);
        }
        Ok(())
    }

    fn restore(&self, archive: &Archive) -> Result {
        let saved = self.saved.load(SeqCst);
        Backup::with(archive, |backup| {
            let (view, mut records) = (backup.view(&Fences::all(), None, &self.crew)?, Records::new());
            for range in view.ranges() {
                records.extend(view.read(&range)?.records().map(|(key, value)| (key.into(), value.into())));
            }
            let version = version_at(view.claim().unwrap().point.ended);
            assert!(version >= saved, "version {saved} was saved, and {version} is restored");
            assert_eq!(records, records_at(version));
            Ok(())
        })
    }

    /// Runs commands one after another. Each fails only at a fault of the store, and leaves a backup that restores.
    fn run(&self, store: &std::sync::Arc<Shared>, archive: Archive, command: usize, mut rng: fastrand::Rng) {
        let judge = store.archive(None);
        for _ in 0..ROUNDS {
            store.revive(command);
            let done = match rng.u8(..8) {
                _ if judge.finished().is_err() => self.copy(&archive),
                0..3 => self.follow(&archive),
                3..6 => prune(&archive, time_of(self.version.load(SeqCst) - rng.u64(..6)), &self.crew)
                    .map(|links| _ = self.pruned_links.fetch_add(links as u64, SeqCst)),
                6 => Chain::with(&archive, |chain| Inventory::default().check(chain, &self.crew)).map(drop),
                _ => self.restore(&archive),
            };
            if let Err(failure) = done {
                assert!(failure.message.contains(FAULT), "{}", failure.message);
            }
            if judge.finished().is_ok() {
                self.restore(&judge).unwrap();
            }
        }
    }
}

#[test]
fn commands_that_overlap_pause_fail_and_die_leave_a_backup_that_restores() {
    let target =
        Target::from_arg_matches(&Target::augment_args(clap::Command::new("")).get_matches_from([""]))
            .unwrap();
    let (mut pruned_links, mut lost_races) = (0, 0);
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let crew = Crew::new(&target, 1);
        let site =
            &Site { crew, version: 20.into(), saved: 0.into(), pruned_links: 0.into(), lost_races: 0.into() };
        let store = &Shared::new(seed, COMMANDS);
        std::thread::scope(|scope| {
            for command in 0..COMMANDS {
                let rng = fastrand::Rng::with_seed(seed << 8 | command as u64);
                scope.spawn(move || site.run(store, store.archive(Some(command)), command, rng));
            }
        });
        site.restore(&store.archive(None)).unwrap();
        pruned_links += site.pruned_links.load(SeqCst);
        lost_races += site.lost_races.load(SeqCst);
    }
    println!("{pruned_links} links were pruned, and {lost_races} lost a race");
    assert!(pruned_links > 3 * SEEDS && lost_races > 3 * SEEDS);
}
