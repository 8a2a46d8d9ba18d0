//! Finding the latest records that survive in a range which no group owns.
//!
//! Several replicas may hold leaves of the range, each from another moment and cut at other keys. They are read side by
//! side, a page at a time, as in a merge join. For each key the latest leaf wins, even if it lacks the key, so that a
//! record which is known to have been deleted stays deleted.
//!
//! Among the replicas of one group, the latest leaf is that of the newest log, by Raft's comparison. A leaf's own version
//! or index would not do, since a deposed leader's log may run on with entries that the group replaced. Between groups,
//! the higher version is the later.

use std::collections::{BTreeMap, VecDeque};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key, Records};
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, unexpected};
use super::{GroupRequest, Listing, Progress, RecoveryReply, RecoveryRequest, Remnant};
use crate::admin::{AdminReply, Position};

/// A read error may pass, and machines read a damaged page again every second. Only after this is a leaf given up.
const TIME_TO_REREAD: Duration = Duration::from_secs(3);

/// A place where leaves without an owner may be found.
pub enum Source {
    /// This machine's replica of a lost group.
    Survivor(Address, GroupId),
    /// A live group that let go of leaves, and never heard that the lost group had taken them.
    Giver(GroupId),
    /// This machine's replica of a live group, which has fallen behind.
    Laggard(Address, GroupId),
}

/// Reads one range from left to right.
pub struct Salvage<'a> {
    link: &'a Link,
    machines: &'a [Address],
    /// The keys that have not been returned yet.
    rest: Option<Fences>,
    readers: Vec<Reader<'a>>,
}

/// How far one source has been read.
struct Reader<'a> {
    source: &'a Source,
    remnants: VecDeque<Remnant>,
    /// Where its next page begins.
    next: Option<Key>,
}

impl<'a> Salvage<'a> {
    /// Of two `sources` for one group, the one with the newer log must come first.
    pub fn new(link: &'a Link, machines: &'a [Address], sources: &'a [Source], keys: &Fences) -> Salvage<'a> {
        let reader = |source| Reader { source, remnants: VecDeque::new(), next: Some(keys.low.clone()) };
        Salvage { link, machines, rest: Some(keys.clone()), readers: sources.iter().map(reader).collect() }
    }

    /// The fences and records of the next leaf. The leaves tile the range, and are empty where nothing survives.
    pub async fn next_leaf(&mut self) -> Attempt<Option<(Fences, Arc<Records>)>> {
        let Some(rest) = self.rest.take() else { return Ok(None) };
        self.read_on(&rest).await?;
        let fronts = || self.readers.iter().filter_map(|reader| reader.remnants.front());
        // Which remnant is the latest can change only where one of them begins or ends.
        let next_change = |remnant: &Remnant| match &remnant.fences {
            Fences { low, .. } if *low > rest.low => High::Key(low.clone()),
            Fences { high, .. } => high.clone(),
        };
        let high = fronts().map(next_change).fold(rest.high.clone(), High::min);
        let fences = Fences { low: rest.low.clone(), high };
        let mut latest_of_group = BTreeMap::new();
        for Reader { source, remnants, .. } in &self.readers {
            if let Some(remnant) = remnants.front().filter(|remnant| remnant.fences.encloses(&fences)) {
                latest_of_group.entry(source.group()).or_insert(remnant);
            }
        }
        let latest = latest_of_group.into_values().max_by_key(|remnant| remnant.version);
        let records = latest.map_or_else(Arc::default, |remnant| Arc::new(remnant.records.clip(&fences)));

        self.rest = rest.without(&fences).next();
        for reader in &mut self.readers {
            if reader.remnants.front().is_some_and(|remnant| remnant.fences.high <= fences.high) {
                reader.remnants.pop_front();
            }
        }
        Ok(Some((fences, records)))
    }

    /// Reads until every source has a remnant at hand, or has no more.
    async fn read_on(&mut self, rest: &Fences) -> Attempt<()> {
        let mut deadline = self.link.now() + TIME_TO_REREAD;
        loop {
            let (mut readers, mut calls) = (Vec::new(), Vec::new());
            for reader in self.readers.iter_mut().filter(|reader| reader.remnants.is_empty()) {
                if let Some(low) = reader.next.clone() {
                    calls.push(reader.source.call(self.machines, Fences { low, high: rest.high.clone() }));
                    readers.push(reader);
                }
            }
            if calls.is_empty() {
                return Ok(());
            }
            let (is_patient, mut must_reread) = (self.link.now() < deadline, false);
            for (reader, reply) in readers.into_iter().zip(self.link.insist(&calls).await?) {
                let AdminReply::Recovery(RecoveryReply::Remnants { remnants, unreadable, next }) = reply
                else {
                    return unexpected();
                };
                if is_patient && !unreadable.is_empty() {
                    must_reread = true;
                    continue;
                }
                if let (Source::Survivor(_, group), [_, ..]) = (reader.source, &unreadable[..]) {
                    // No replica of the group may be dropped now, since any of them may yet be able to read these leaves.
                    let read = RecoveryRequest::NoteSalvage([(*group, Position::default())].into());
                    self.link.call(Call::new(self.machines, read)).await?;
                }
                (reader.remnants, reader.next) = (remnants.into(), next);
                for keys in unreadable {
                    self.link.tell(Progress::Unreadable(keys)).await;
                }
            }
            if must_reread {
                self.link.wait().await;
            } else {
                deadline = self.link.now() + TIME_TO_REREAD;
            }
        }
    }
}

impl Source {
    /// The group whose leaves it holds.
    pub fn group(&self) -> GroupId {
        let (Source::Survivor(_, group) | Source::Giver(group) | Source::Laggard(_, group)) = self;
        *group
    }

    /// The call that reads a page of this source's leaves.
    fn call<'a>(&'a self, machines: &'a [Address], keys: Fences) -> Call<'a> {
        match *self {
            Source::Survivor(ref machine, group) => {
                Call::new(slice::from_ref(machine), RecoveryRequest::Remains(group, keys))
            }
            Source::Laggard(ref machine, group) => {
                Call::new(slice::from_ref(machine), RecoveryRequest::OlderCopy(group, keys))
            }
            Source::Giver(group) => {
                Call::to_group(machines, group, GroupRequest::List(Listing::Leaves(keys)))
            }
        }
    }
}
