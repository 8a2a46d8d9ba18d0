//! Seeded stories of tables, backups, recoveries and a fork, whose merges are judged by a model.
//!
//! Each change has a time, which is also the value that a put writes. A history has the last change of each key, and a backup or a
//! survivor is a copy of one. `SEED=6` adds that to every seed.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fork::{new_address, restart_to_leave};
use crate::merges::{leave_behind, recover};
use crate::recovery::advised_command;
use crate::support::*;

const TABLES: [&str; 4] = ["default", "loads", "temps", "people"];
const KEYS: u32 = 12;

type Time = u64;
/// A table's name and a key.
type Place = (&'static str, String);
type Contents = BTreeMap<Place, Time>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Change {
    at: Time,
    value: Option<Time>,
    /// When its table was made.
    table: Time,
}

#[derive(Clone, Default)]
struct History {
    changes: BTreeMap<Place, Change>,
    /// When each table was made.
    tables: BTreeMap<&'static str, Time>,
    /// When each was dropped, by the time at which it was made.
    drops: BTreeMap<Time, Time>,
}

impl History {
    /// Returns the value that this change leaves, if no other follows it.
    fn value(&self, change: &Change) -> Option<Time> {
        change.value.filter(|_| self.drops.get(&change.table).is_none_or(|&dropped| dropped < change.at))
    }

    fn contents(&self) -> Contents {
        self.changes.iter().filter_map(|(place, change)| Some((place.clone(), self.value(change)?))).collect()
    }
}

struct Story {
    cluster: Cluster,
    /// The flags that lead to the cluster, once it has been forked.
    address: String,
    place: TempDir,
    rng: StdRng,
    now: Time,
    history: History,
    backups: Vec<History>,
    /// The last delete of each key and the last drop of each name, in any history.
    deletes: BTreeMap<Place, Time>,
    drops: BTreeMap<&'static str, Time>,
    /// The operator has chosen no side yet, so that the later change must win.
    is_exact: bool,
}

impl Story {
    fn run(&self, words: &str) -> Ran {
        self.cluster.run(&format!("{words}{}", self.address))
    }

    fn path(&self, backup: usize) -> String {
        format!("{}/{backup}", self.place.path().display())
    }

    fn names(&self) -> Vec<&'static str> {
        let listed = self.run("table list").succeeds();
        TABLES.into_iter().filter(|&name| name == "default" || listed.contains(name)).collect()
    }

    fn observe(&self) -> Contents {
        let mut contents = Contents::new();
        for table in self.names() {
            for line in self.run(&format!("scan --table {table}")).succeeds().lines() {
                let (key, value) = line.split_once(char::is_whitespace).unwrap();
                contents.insert((table, key.into()), value.trim().parse().unwrap());
            }
        }
        contents
    }

    fn make_changes(&mut self, count: usize) {
        for _ in 0..count {
            self.now += 1;
            let name = TABLES[self.rng.random_range(0..TABLES.len())];
            match self.history.tables.get(name) {
                None => self.make_table(name),
                Some(_) if name != "default" && self.rng.random_ratio(1, 12) => self.drop_table(name),
                Some(&table) => self.write(name, table),
            }
        }
    }

    fn write(&mut self, name: &'static str, table: Time) {
        let (place, at) = ((name, format!("k{}", self.rng.random_range(0..KEYS))), self.now);
        let deletes = self.history.contents().contains_key(&place) && self.rng.random_bool(0.5);
        if deletes {
            self.run(&format!("delete --table {name} {}", place.1)).succeeds();
            self.deletes.insert(place.clone(), at);
        } else {
            self.run(&format!("put --table {name} {} {at}", place.1)).succeeds();
        }
        self.history.changes.insert(place, Change { at, value: (!deletes).then_some(at), table });
    }

    fn drop_table(&mut self, name: &'static str) {
        self.run(&format!("table drop {name} --yes")).succeeds();
        self.history.drops.insert(self.history.tables.remove(name).unwrap(), self.now);
        self.drops.insert(name, self.now);
    }

    /// Makes it anew, or restores it from the last backup.
    fn make_table(&mut self, name: &'static str) {
        let at = self.now;
        let is_dropped =
            |saved: &&History| saved.tables.get(name).is_some_and(|it| self.history.drops.contains_key(it));
        match self.backups.last().filter(is_dropped).filter(|_| self.rng.random_bool(0.5)) {
            Some(saved) => {
                self.run(&format!("restore {} --table {name}", self.path(self.backups.len() - 1))).succeeds();
                let records = saved.contents().into_iter().filter(|((table, _), _)| *table == name);
                self.history
                    .changes
                    .extend(records.map(|(place, it)| (place, Change { at, value: Some(it), table: at })));
            }
            None => _ = self.run(&format!("table create {name} --key bytes")).succeeds(),
        }
        self.history.tables.insert(name, at);
    }

    /// Makes a backup and an increment with changes before each, and perhaps prunes it.
    fn back_up(&mut self) {
        let path = self.path(self.backups.len());
        for flags in ["", "--incremental"] {
            self.make_changes(15);
            self.run(&format!("backup {path} {flags}")).succeeds();
        }
        if self.rng.random_bool(0.5) {
            self.run(&format!("backup {path} --prune-before {}", jiff::Timestamp::now())).succeeds();
        }
        self.backups.push(self.history.clone());
    }

    fn go_back_to(&mut self, survivor: History) {
        self.history = survivor;
        assert_eq!(self.observe(), self.history.contents(), "the survivor had every write until it stopped");
        self.make_changes(8);
    }

    /// Merges a backup, and fails if that removes a record which nobody deleted, or leaves a key wrong without listing it.
    fn merge(&mut self, backup: usize, flags: &str) {
        let (before, theirs) = (self.observe(), self.backups[backup].clone());
        let ran = self.run(&format!("restore {} --merge {flags}", self.path(backup)));
        let said = format!("backup {backup} {flags}:\n{}{}", ran.stdout, ran.stderr);
        let place_of = |line: &str| {
            let (key, table) = line.split_once(" of the table `").unwrap_or((line, "default"));
            (TABLES.into_iter().find(|name| table.starts_with(name)).unwrap(), key.to_owned())
        };
        let lines = ran.stdout.lines().filter_map(|line| line.strip_prefix("In doubt: ")?.split("  ").next());
        let listed = BTreeSet::from_iter(lines.map(place_of));
        assert_eq!(ran.code, Some(i32::from(!listed.is_empty())), "{said}");
        let after = self.observe();
        for (place, value) in before.iter().filter(|(place, _)| !after.contains_key(place)) {
            let last_delete = self.deletes.get(place).max(self.drops.get(place.0));
            assert!(last_delete > Some(value), "nobody deleted {place:?}, but it is gone after {said}");
        }
        self.is_exact &= flags.is_empty();
        let ours = self.history.clone();
        self.history.drops.extend(&theirs.drops);
        let names = self.names();
        for (&name, &made) in theirs.tables.iter().filter(|(name, _)| names.contains(name)) {
            self.history.tables.entry(name).or_insert(made);
        }
        for place in BTreeSet::from_iter(ours.changes.keys().chain(theirs.changes.keys())) {
            let changes = [&ours, &theirs].map(|history| history.changes.get(place).copied());
            let later = changes.into_iter().flatten().max().unwrap();
            let found = after.get(place).copied();
            // A drop in the cluster may have been meant for whatever table has that name.
            let may_stay_dropped = found.is_none() && self.drops.get(place.0) > Some(&later.at);
            if listed.contains(place) {
                assert_eq!(found, before.get(place).copied(), "{place:?} is in doubt after {said}");
            } else if self.is_exact && !may_stay_dropped {
                assert_eq!(found, self.history.value(&later), "{place:?} had {changes:?} before {said}");
            }
            // A record that is left counts as one of the table which now has it.
            let table = self.history.tables.get(place.0).copied().unwrap_or(later.table);
            let is_found = |change: &Change| change.value == found;
            let change = match changes.into_iter().flatten().filter(is_found).max() {
                Some(change) if found.is_some() => Change { table, ..change },
                _ if found.is_some() => unreachable!("{place:?} has a value of neither side after {said}"),
                _ if listed.contains(place) => {
                    Change { value: None, ..changes[0].unwrap_or(Change { at: 0, ..later }) }
                }
                _ => Change { value: None, ..later },
            };
            self.history.changes.insert(place.clone(), change);
        }
        // The cluster has not dropped the tables that it still has.
        self.history.drops.retain(|made, _| {
            ours.drops.contains_key(made) || !self.history.tables.values().any(|it| it == made)
        });
    }

    fn merge_all(&mut self, backups: &[usize], flags: &str) {
        backups.iter().for_each(|&backup| self.merge(backup, flags));
    }

    /// Loses the writes of so many backups.
    async fn lose(&mut self, backups: usize) {
        self.make_changes(20);
        leave_behind(&self.cluster).await;
        let survivor = self.history.clone();
        (0..backups).for_each(|_| self.back_up());
        recover(&self.cluster).await;
        self.go_back_to(survivor);
    }

    /// Has a recovery lose writes that only the second machine has, and then forks from that machine, which knows of no such recovery.
    async fn fork_from_before_a_recovery(&mut self) {
        leave_behind(&self.cluster).await;
        let survivor = self.history.clone();
        self.make_changes(15);
        let forked = self.history.clone();
        self.cluster.local.stop(&[1]).unwrap();
        self.cluster.local.kill(&[0]).unwrap();
        std::fs::remove_dir_all(self.cluster.local.data_dir(0)).unwrap();
        self.cluster.local.start(&[0, 2]).unwrap();
        until("the loss is accepted", || {
            advised_command(&self.cluster).is_some_and(|words| self.cluster.run(&words).code == Some(0))
        })
        .await;
        self.go_back_to(survivor);
        self.back_up();
        self.cluster.local.kill(&[0, 2]).unwrap();
        restart_to_leave(&self.cluster, &[1]);
        let address = new_address(self.run(&format!("fork {} --yes", self.cluster.local.address(1))));
        self.address = format!(" --cluster {address} --cluster-id {}", address.split_once('@').unwrap().0);
        self.go_back_to(forked);
    }
}

/// Bugs 736 to 738. Two backups precede the first recovery, one the second, and one a fork.
async fn tell(seed: u64, order: [usize; 3]) {
    let mut story = Story {
        cluster: Cluster::up(3, ""),
        address: String::new(),
        place: TempDir::new().unwrap(),
        rng: StdRng::seed_from_u64(seed),
        now: 0,
        history: History { tables: [("default", 0)].into(), ..History::default() },
        backups: Vec::new(),
        deletes: BTreeMap::new(),
        drops: BTreeMap::new(),
        is_exact: true,
    };
    story.make_changes(30);
    story.lose(2).await;
    if seed.is_multiple_of(2) {
        story.merge_all(&Vec::from_iter(order.into_iter().filter(|&backup| backup < 2)), "");
    }
    story.lose(1).await;
    story.merge_all(&order, "");
    story.merge_all(&order, "--doubtful replace");
    story.fork_from_before_a_recovery().await;
    for flags in ["", "--doubtful replace"] {
        story.merge_all(&[&[3], &order[..]].concat(), flags);
    }
}

macro_rules! stories {
    ($($name:ident: $seed:literal, $order:expr;)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            let shift = std::env::var("SEED").map_or(0, |seed| seed.parse::<u64>().unwrap());
            tell($seed + shift, $order).await;
        }
    )*};
}

stories! {
    merges_in_the_order_0_1_2: 0, [0, 1, 2];
    merges_in_the_order_0_2_1: 1, [0, 2, 1];
    merges_in_the_order_1_0_2: 3, [1, 0, 2];
    merges_in_the_order_1_2_0: 2, [1, 2, 0];
    merges_in_the_order_2_0_1: 5, [2, 0, 1];
    merges_in_the_order_2_1_0: 4, [2, 1, 0];
}
