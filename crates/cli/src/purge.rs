//! Removing the last traces of deleted records from a cluster, for `delete --purge`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rightlink_census::fleet::for_each;
use rightlink_census::words::distinct;
use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, ScanKey};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Purge, PurgeProgress};
use rightlink_protocol::audit::Announcement;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Index, MachineId, index_entry_of, index_record_of};
use rightlink_tree::{Fences, GroupId, Key};
use rightlink_wire::{node_address, ordinary_keys};

use crate::bulk::first_key;
use crate::failure::{Exit, Result};
use crate::output::{self, count, note};
use crate::target::Target;

/// Every machine is sent them all, again and again.
pub const MOST_KEYS: usize = 100;
const PAUSE: Duration = Duration::from_millis(100);
/// A machine or a part of the index that fails for so long is taken to be down.
const TIME_TO_RETURN: Duration = Duration::from_secs(10);

/// Says that a purge has found nothing to delete at this `place`. That is no error, since a record may have been deleted earlier.
pub fn note_no_record(place: &str, target: &Target) {
    note(format!(
        "There was no record {place} in {}. Unless it was deleted earlier, check the key and --table.",
        target.describe_table()
    ));
}

/// A purge that is in the audit trail.
pub struct Purging {
    id: u64,
    fleet: Fleet,
    client: Client,
    /// These are the tree's.
    keys: Vec<Fences>,
    /// Those of them that may have an entry in the parcel index.
    scans: Vec<Key>,
    /// Each is a sentence about a place that may still have the records.
    unfinished: Vec<String>,
}

impl Purging {
    /// Must be called before the records of these keys, which are of the command's table, are deleted.
    pub async fn announce(target: &Target, keys: &[Fences]) -> Result<Purging> {
        let in_tree = |keys: &Fences| match target.table() {
            Some(table) => Some(table.id().in_tree(keys)),
            None => keys.intersect(&ordinary_keys()),
        };
        let keys = Vec::from_iter(keys.iter().filter_map(in_tree));
        let (fleet, client) = (target.fleet()?, target.client().await?);
        let has_index = target.table().is_none() && fleet.newest_roster().await?.parcel_index().is_on();
        let mut scans = Vec::new();
        for keys in keys.iter().filter(|_| has_index) {
            let problem = "the parcel index cannot tell its entries for a range. Name each key, or turn the index off. Nothing was changed.";
            let key = keys.only_key().ok_or_else(|| Exit::BadInput.because(problem))?;
            scans.extend(index_entry_of(key).map(|_| key.clone()));
        }
        let hull = keys
            .iter()
            .cloned()
            .reduce(|one, next| Fences { low: one.low.min(next.low), high: one.high.max(next.high) });
        let hull =
            hull.ok_or_else(|| Exit::BadInput.because("those keys are reserved. Nothing was changed."))?;
        client.announce(Announcement::Purge { count: keys.len() as u32, keys: hull }).await?;
        Ok(Purging { id: rand::random(), fleet, client, keys, scans, unfinished: Vec::new() })
    }

    /// Purges the records, which have been deleted by now, and says where copies remain.
    pub async fn finish(mut self, patience: Duration) -> Result {
        let began = Instant::now();
        let rounds = async {
            self.round(false, began + patience / 2).await?;
            self.round(true, began + patience).await
        };
        let again = "Run the same command again.";
        let (roster, machines) = rounds.await.map_err(|failure| {
            Exit::Unknown.because(format!(
                "{}\nThe records are deleted, but not yet purged. {again}",
                failure.reason()
            ))
        })?;
        let seconds = began.elapsed().as_secs_f64();
        output::line(format!(
            "Purged the records from {} in {seconds:.1} s. Copies may remain here:",
            count(machines, "machine")
        ))?;
        let removed = roster.untold.values().map(|address| {
            format!("{} was removed, and has not said that it has erased its data", node_address(address))
        });
        let held = roster.holds().map(|(name, _)| {
            format!("the continued backup `{name}`, until you add an increment and then --prune-before that")
        });
        let others =
            "any full backup, export, reader of the feed or image of a disk that was made before now".into();
        for place in distinct(self.unfinished.iter().cloned().chain(removed).chain(held).chain([others])) {
            output::line(format!("  {place}"))?;
        }
        let complaint =
            || Exit::Negative.because(format!("The cluster itself may still have copies. {again}"));
        self.unfinished.is_empty().then_some(()).ok_or_else(complaint)
    }

    /// Returns the roster, and how many nodes have finished. Whatever has not by the `deadline` is unfinished.
    async fn round(&mut self, wipes: bool, deadline: Instant) -> Result<(Roster, usize)> {
        // The first round waits for entries that were on their way, so the second must look again.
        let entries = for_each(&self.scans, |key| self.unindex(key, deadline)).await;
        self.unfinished.extend(entries.into_iter().flatten().filter(|_| wipes));

        let census = Census::take(&self.fleet).await?;
        let mut applied = BTreeMap::<GroupId, Index>::new();
        for replica in
            census.machines.keys().filter_map(|&machine| census.status(machine)).flat_map(|it| &it.replicas)
        {
            let most = applied.entry(replica.group).or_default();
            *most = replica.applied.max(*most);
        }
        let entries = self.scans.iter().filter_map(|key| index_entry_of(key));
        let keys = self
            .keys
            .iter()
            .cloned()
            .chain(entries.map(|entry| Fences::new(&entry, Some(&Key::after(&entry)))));
        let purge =
            Purge { id: self.id, keys: keys.collect(), applied: applied.into_iter().collect(), wipes };
        let machines = Vec::from_iter(census.machines.keys().copied());
        let outcomes = futures::future::join_all(
            machines.iter().map(|&machine| self.follow(machine, &purge, &census, deadline)),
        )
        .await;

        let mut is_done = BTreeMap::new();
        for (machine, problems) in machines.into_iter().zip(outcomes) {
            let address = census.address(machine);
            self.unfinished.extend(problems.iter().map(|problem| format!("{address} {problem}")));
            *is_done.entry(address).or_insert(true) &= problems.is_empty();
        }
        let keepers = census.keepers.keys().map(|&machine| census.address(machine));
        self.unfinished
            .extend(keepers.map(|address| format!("{address} has left the cluster, and keeps its data")));
        Ok((census.roster, is_done.into_values().filter(|&is_done| is_done).count()))
    }

    /// Asks one machine until it is done. Returns the rest of a sentence about it for each place that it has not purged.
    async fn follow(
        &self,
        machine: MachineId,
        purge: &Purge,
        census: &Census,
        deadline: Instant,
    ) -> Vec<String> {
        const DOWN: &str = "is down";
        if census.status(machine).is_none() {
            return vec![DOWN.into()];
        }
        let (mut connection, mut answered_at) =
            (self.fleet.connect(&census.shard_address(machine)), Instant::now());
        loop {
            let obstacle = match connection.call(AdminRequest::Purge(purge.clone())).await {
                Ok(AdminReply::Purge(PurgeProgress::Done { leftovers })) => return leftovers,
                Ok(AdminReply::Purge(PurgeProgress::Waiting(obstacle))) => {
                    answered_at = Instant::now();
                    obstacle
                }
                _ => DOWN.into(),
            };
            if Instant::now() >= deadline.min(answered_at + TIME_TO_RETURN) {
                return vec![obstacle];
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Whether some record has the same entry as this key. It may have been put again, or share the start of a long parcel id.
    async fn is_entry_needed(&self, key: &Key) -> bool {
        let entry = index_entry_of(key);
        let Some(start) = entry.as_ref().and_then(|entry| index_record_of(entry)) else { return false };
        let first = first_key(&Fences::new(&start, None), &self.client).await;
        first.is_ok_and(|first| first.is_some_and(|first| index_entry_of(&first) == entry))
    }

    /// Has the key's entry removed from the parcel index, or says why it is still there.
    async fn unindex(&self, key: &Key, deadline: Instant) -> Option<String> {
        let deadline = deadline.min(Instant::now() + TIME_TO_RETURN);
        loop {
            let obstacle = match self.fleet.ask_any(AdminRequest::Unindex(key.clone())).await {
                Ok(AdminReply::Done) => return None,
                Ok(_) if self.is_entry_needed(key).await => return None,
                Ok(_) => "it is still there".into(),
                Err(error) => error.reason().to_string(),
            };
            if Instant::now() >= deadline {
                return Some(format!("the parcel index's entry for {}: {obstacle}", ScanKey::show_key(key)));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
