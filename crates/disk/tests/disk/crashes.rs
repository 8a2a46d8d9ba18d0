//! A power cut at every sync of a busy disk, and again at every sync of the start that follows.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use rightlink_protocol::storage::*;

use crate::rig::*;

const ROUNDS: u64 = 6;

/// What a power cut would have left, and what had been confirmed by then.
pub struct Cut {
    pub files: Backup,
    logged: u64,
    pub stored: u64,
}

/// Watches the syncs, to know which bytes are durable. Each of the other sectors may survive or not.
struct Power {
    durable: Backup,
    cuts: Vec<Cut>,
    luck: fastrand::Rng,
}

impl Power {
    fn before_sync(&mut self, path: &Path, logged: u64, stored: u64) {
        let now = Backup::of(path.parent().unwrap());
        for survival in [0.0, 0.5, 0.9, 1.0] {
            let mut files = now.clone();
            for (name, bytes) in &mut files.0 {
                let mut old = self.durable.0.get(name).cloned().unwrap_or_default();
                if self.luck.f64() >= survival {
                    bytes.resize(old.len(), 0);
                }
                old.resize(bytes.len(), 0);
                let sectors = bytes.chunks_mut(512).zip(old.chunks(512));
                sectors
                    .filter(|_| self.luck.f64() >= survival)
                    .for_each(|(new, old)| new.copy_from_slice(old));
            }
            self.cuts.push(Cut { files, logged, stored });
        }
        let name = path.file_name().unwrap().to_str().unwrap();
        self.durable.0.insert(name.to_owned(), now.0[name].clone());
    }
}

/// Runs `work` on a disk that starts with `files`. It must keep the two counts of confirmations up to date.
pub fn cuts_during(files: &Backup, work: impl FnOnce(&Rig, &[AtomicU64; 2])) -> Vec<Cut> {
    let mut rig = Rig::in_memory();
    rig.restore(files);
    let power = Power { durable: files.clone(), cuts: Vec::new(), luck: fastrand::Rng::with_seed(1) };
    let shared = Arc::new((Mutex::new(power), [AtomicU64::new(0), AtomicU64::new(0)]));
    let watcher = shared.clone();
    rig.before_sync = Some(Arc::new(move |path| {
        let (power, [logged, stored]) = &*watcher;
        power.lock().unwrap().before_sync(path, logged.load(SeqCst), stored.load(SeqCst));
        Ok(())
    }));
    work(&rig, &shared.1);
    std::mem::take(&mut shared.0.lock().unwrap().cuts)
}

/// The pages that the store holds after so many rounds.
fn held(rounds: u64) -> std::ops::Range<u64> {
    if rounds == 0 { 0..0 } else { rounds * 10..rounds * 10 + 10 }
}

fn assert_keeps_its_word(files: &Backup, logged: u64, stored: u64) {
    assert_recovers(files, logged, stored, false);
}

fn assert_recovers(files: &Backup, logged: u64, stored: u64, is_damaged: bool) {
    let rig = Rig::in_memory();
    rig.restore(files);
    let (open, recovered) = rig.open();
    assert_eq!(recovered.damaged, is_damaged, "after {logged} batches and {stored} checkpoints");
    let rounds = recovered.covered.0.div_ceil(3);
    let last = recovered.covered.0 + recovered.log.len() as u64;
    assert!(rounds >= stored && last >= logged);
    assert_eq!(recovered.log, batches(recovered.covered.0 + 1..=last));
    assert_holds(&open, &recovered, held(rounds));
}

#[test]
fn a_power_cut_at_any_moment_loses_nothing_that_was_confirmed() {
    let cuts = cuts_during(&Backup(Default::default()), |rig, [logged, stored]| {
        let (open, _) = rig.open();
        for round in 1..=ROUNDS {
            for seq in round * 3 - 2..=round * 3 {
                open.append(seq, batch(seq));
                logged.store(seq, SeqCst);
            }
            let (mut write, old) = (adding(held(round)), removing(held(round - 1)));
            write.rows.extend(old.rows);
            open.store(covering(round * 3 - 1, StoreWrite { free: old.free, ..write }));
            stored.store(round, SeqCst);
        }
    });
    assert!(cuts.len() > 200);
    for (i, Cut { files, logged, stored }) in cuts.iter().enumerate() {
        assert_keeps_its_word(files, *logged, *stored);
        // The cut may have come between the writes of a note and its mirror, and either may be lost next.
        for name in STAMP.iter().chain(&HEAD).filter(|_| *logged > 0 && i % 5 == 0) {
            let mut rest = files.clone();
            rest.0.remove(*name).unwrap();
            assert_keeps_its_word(&rest, *logged, *stored);
        }
        if *logged > 0 {
            let mut rest = files.clone();
            rest.0.retain(|name, _| !STAMP.contains(&name.as_str()));
            assert_recovers(&rest, *logged, *stored, true);
        }
        if i % 13 == 0 {
            let again = cuts_during(files, |rig, _| drop(rig.open()));
            again.iter().for_each(|cut| assert_keeps_its_word(&cut.files, *logged, *stored));
        }
    }
}

#[test]
fn a_power_cut_during_a_repair_does_not_hide_the_damage() {
    let rig = Rig::in_memory();
    rig.open().0.append_all(1..=5);
    rig.open().0.store(covering(1, adding(1..=5)));
    let good = rig.backup();
    for names in [&["log"][..], &HEAD, &["pages"], &INDEX, &STAMP] {
        let mut damaged = good.clone();
        names.iter().for_each(|name| damaged.0.get_mut(*name).unwrap().truncate(10));
        for cut in cuts_during(&damaged, |rig, _| drop(rig.open())) {
            rig.restore(&cut.files);
            assert!(rig.open().1.damaged, "{names:?}");
        }
    }
}
