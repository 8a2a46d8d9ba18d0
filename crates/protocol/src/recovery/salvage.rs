//! Finding the latest records that survive in a range which no group owns.
//!
//! Several replicas may hold leaves of the range, each from another moment and cut at other keys. They are read side by
//! side, a page at a time, as in a merge join. For each key the latest leaf wins, even if it lacks the key, so that a
//! record which is known to have been deleted stays deleted.
//!
//! Among the replicas of one group, the latest leaf is that of the newest log, by Raft's comparison. A leaf's own version
//! or index would not do, since a deposed leader's log may run on with entries that the group replaced. Between groups,
//! the higher version is the later.
//!
//! A leaf that cannot be read may be the latest, unless a replica with the same log supplies it. The caller is told so,
//! and decides whether the rest will do.

use std::collections::{BTreeMap, VecDeque};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, High, Key, Records, Version};
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, unexpected};
use super::{GroupRequest, Listing, RecoveryReply, RecoveryRequest, Remnant};
use crate::admin::merge::Cutoff;
use crate::admin::{AdminReply, Position};
use crate::storage::overlay;

/// A read error may pass, and machines read a damaged page again every second. Only after this is a leaf unreadable.
pub const TIME_TO_REREAD: Duration = Duration::from_secs(3);

/// A place where leaves without an owner may be found.
pub enum Source {
    /// This machine's replica of a lost group, whose log ends at this position.
    Survivor(Address, GroupId, Position),
    /// A live group that let go of leaves, and never heard that the lost group had taken them.
    Giver(GroupId),
}

/// Reads one range from left to right.
pub struct Salvage<'a> {
    link: &'a Link,
    machines: &'a [Address],
    /// The keys that have not been returned yet.
    rest: Option<Fences>,
    readers: Vec<Reader<'a>>,
    /// The survivor with the newest log that could not read the leaf which was returned last.
    damaged_on: Option<&'a Source>,
    /// The parts of that leaf, which are returned next.
    sound_parts: VecDeque<SalvagedLeaf>,
    /// A survivor has failed to deliver such parts, and would keep every leaf waiting.
    has_stalled: bool,
}

/// The latest records that could be read of some keys.
pub struct SalvagedLeaf {
    pub fences: Fences,
    pub records: Arc<Records>,
    /// The groups that have a leaf for these keys which cannot be read, and which may be later.
    pub unreadable_in: Vec<GroupId>,
    /// Some source had a leaf for these keys that could be read.
    pub is_found: bool,
    /// That leaf's version, if it was read whole.
    pub version: Option<Version>,
    /// Which writes the records show, if that is known.
    pub cutoff: Option<Cutoff>,
}

/// A leaf that a source has, or a part of one.
enum Piece {
    Read(Remnant),
    Unreadable(Fences),
}

impl Piece {
    fn fences(&self) -> &Fences {
        let (Piece::Read(Remnant { fences, .. }) | Piece::Unreadable(fences)) = self;
        fences
    }
}

/// How far one source has been read.
struct Reader<'a> {
    source: &'a Source,
    pieces: VecDeque<Piece>,
    /// Where its next page begins.
    next: Option<Key>,
}

impl<'a> Salvage<'a> {
    /// Of two `sources` for one group, the one with the newer log must come first.
    pub fn new(link: &'a Link, machines: &'a [Address], sources: &'a [Source], keys: &Fences) -> Salvage<'a> {
        let reader = |source| Reader { source, pieces: VecDeque::new(), next: Some(keys.low.clone()) };
        Salvage {
            link,
            machines,
            rest: Some(keys.clone()),
            readers: sources.iter().map(reader).collect(),
            damaged_on: None,
            sound_parts: VecDeque::new(),
            has_stalled: false,
        }
    }

    /// Returns the next leaf. The leaves tile the range, and are empty where nothing survives.
    pub async fn next_leaf(&mut self) -> Attempt<Option<SalvagedLeaf>> {
        if let Some(part) = self.sound_parts.pop_front() {
            return Ok(Some(part));
        }
        let Some(rest) = self.rest.take() else { return Ok(None) };
        self.read_on(&rest).await?;
        let fronts =
            || self.readers.iter().filter_map(|reader| Some((reader.source, reader.pieces.front()?)));
        // Which piece is the latest can change only where one of them begins or ends.
        let next_change = |(_, piece): (_, &Piece)| match piece.fences() {
            Fences { low, .. } if *low > rest.low => High::Key(low.clone()),
            Fences { high, .. } => high.clone(),
        };
        let high = fronts().map(next_change).fold(rest.high.clone(), High::min);
        let fences = Fences { low: rest.low.clone(), high };
        let (mut latest_of_group, mut unreadable) = (BTreeMap::new(), Vec::new());
        for (source, piece) in fronts().filter(|(_, piece)| piece.fences().encloses(&fences)) {
            match piece {
                Piece::Read(remnant) => {
                    _ = latest_of_group.entry(source.group()).or_insert((source, remnant))
                }
                Piece::Unreadable(_) if latest_of_group.contains_key(&source.group()) => {}
                Piece::Unreadable(_) => unreadable.push(source),
            }
        }
        unreadable.retain(|source| {
            latest_of_group.get(&source.group()).is_none_or(|(other, _)| !other.has_same_log_as(source))
        });
        self.damaged_on = unreadable.iter().copied().find(|source| matches!(source, Source::Survivor(..)));
        let unreadable_in = unreadable.into_iter().map(Source::group).collect();
        let latest =
            latest_of_group.into_values().map(|(_, remnant)| remnant).max_by_key(|remnant| remnant.version);
        let cutoff = latest.and_then(|remnant| remnant.ext.cutoff);
        let version = latest.map(|remnant| remnant.version);
        let is_found = latest.is_some();
        let records = latest.map_or_else(Arc::default, |remnant| Arc::new(remnant.records.clip(&fences)));

        self.rest = rest.without(&fences).next();
        for reader in &mut self.readers {
            if reader.pieces.front().is_some_and(|piece| piece.fences().high <= fences.high) {
                reader.pieces.pop_front();
            }
        }
        Ok(Some(SalvagedLeaf { fences, records, unreadable_in, is_found, version, cutoff }))
    }

    /// Reads the writes that lie beside the damaged pages of the leaf which was returned last, and has these `keys`. Returns
    /// whether there are any. The next leaves then cover those keys again.
    pub async fn read_sound_parts(&mut self, keys: &Fences) -> bool {
        let Some(Source::Survivor(machine, group, ..)) = self.damaged_on.filter(|_| !self.has_stalled) else {
            return false;
        };
        let (mut parts, mut rest) = (VecDeque::new(), Some(keys.clone()));
        while let Some(wanted) = rest {
            let call = Call::new(
                slice::from_ref(machine),
                RecoveryRequest::SoundPartOfRemains(*group, wanted.clone()),
            );
            let Ok(AdminReply::Recovery(RecoveryReply::SoundPart { keys, part, .. })) =
                self.link.call(call).await
            else {
                // The replica is kept, so `remains` can try again.
                self.has_stalled = true;
                return false;
            };
            rest = wanted.without(&keys).next();
            let records = Arc::new(overlay([(&part.changes(), None)].into_iter(), false));
            parts.push_back(SalvagedLeaf {
                fences: keys,
                records,
                unreadable_in: Vec::new(),
                is_found: true,
                version: None,
                cutoff: None,
            });
        }
        if parts.iter().any(|part| !part.records.is_empty()) {
            self.sound_parts = parts;
        }
        !self.sound_parts.is_empty()
    }

    /// Reads until every source has a piece at hand, or has no more.
    async fn read_on(&mut self, rest: &Fences) -> Attempt<()> {
        loop {
            let (mut readers, mut calls) = (Vec::new(), Vec::new());
            for reader in self.readers.iter_mut().filter(|reader| reader.pieces.is_empty()) {
                if let Some(low) = reader.next.clone() {
                    calls.push(reader.source.call(self.machines, Fences { low, high: rest.high.clone() }));
                    readers.push(reader);
                }
            }
            if calls.is_empty() {
                return Ok(());
            }
            for (reader, reply) in readers.into_iter().zip(self.link.insist(&calls).await?) {
                let AdminReply::Recovery(RecoveryReply::Remnants { remnants, unreadable, next }) = reply
                else {
                    return unexpected();
                };
                let mut pieces: Vec<_> = remnants.into_iter().map(Piece::Read).collect();
                pieces.extend(unreadable.into_iter().map(Piece::Unreadable));
                pieces.sort_by(|one, other| one.fences().low.cmp(&other.fences().low));
                (reader.pieces, reader.next) = (pieces.into(), next);
            }
        }
    }
}

impl Source {
    /// The group whose leaves it holds.
    fn group(&self) -> GroupId {
        let (Source::Survivor(_, group, ..) | Source::Giver(group)) = self;
        *group
    }

    /// Whether both are survivors that hold the same. They must be of one group.
    fn has_same_log_as(&self, other: &Source) -> bool {
        matches!((self, other), (Source::Survivor(.., one), Source::Survivor(.., other)) if one == other)
    }

    /// The call that reads a page of this source's leaves.
    fn call<'a>(&'a self, machines: &'a [Address], keys: Fences) -> Call<'a> {
        match *self {
            Source::Survivor(ref machine, group, last_logged) => {
                Call::new(slice::from_ref(machine), RecoveryRequest::Remains(group, keys, last_logged))
            }
            Source::Giver(group) => {
                Call::to_group(machines, group, GroupRequest::List(Listing::Leaves(keys)))
            }
        }
    }
}
