//! The records that a backup holds as of one time, whatever shares and links it is made of.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use rightlink_protocol::TimeOfDay;
use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::{Fences, High, Key, RangeSet, Revision};
use rightlink_wire::{Lineage, TABLES_START, is_reserved, split_timed};

use super::chain::{Chain, Link, Point};
use super::layers::{self, Layer, Section};
use super::removals::{Exceptions, Fate, Removals, range_set};
use super::shares::Slot;
use super::tables::Tables;
use super::{Archive, Entry, Origin, Part, Stored, gaps_within, show_time};
use crate::crew::Crew;
use crate::divide::divide;
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::progress::Progress;

/// A time by which a backup's points are chosen. It is written exactly, so that it can be given back as it stands.
#[derive(Clone, Copy)]
pub struct Instant(pub SystemTime);

impl FromStr for Instant {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Instant, &'static str> {
        let time = text
            .parse::<jiff::Timestamp>()
            .map_err(|_| "write a time with its zone, such as 2027-01-01T08:00:00Z")?;
        Ok(Instant(time.into()))
    }
}

impl fmt::Display for Instant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            &jiff::Timestamp::try_from(self.0).map_or_else(|_| show_time(self.0), |time| time.to_string()),
        )
    }
}

/// A finished backup, with the chain of each share in key order.
pub struct Backup(pub Vec<Chain>);

impl Backup {
    pub fn open(archive: &Archive) -> Result<Backup> {
        archive.shares()?.iter().map(Slot::open).collect::<Result<_>>().map(Backup)
    }

    /// Does `work` on the archive's backup. If that fails and the backup has been pruned meanwhile, it begins again.
    pub fn with<T>(archive: &Archive, mut work: impl FnMut(&Backup) -> Result<T>) -> Result<T> {
        loop {
            let backup = Backup::open(archive)?;
            match work(&backup) {
                Err(_)
                    if backup
                        .0
                        .iter()
                        .map(Chain::was_pruned)
                        .collect::<Result<Vec<_>>>()?
                        .contains(&true) =>
                {
                    note("The backup has been pruned meanwhile, and is read again.");
                }
                done => return done,
            }
        }
    }

    /// Returns that of the share which began first.
    pub fn origin(&self) -> Origin {
        self.0
            .iter()
            .map(|chain| chain.base.origin)
            .min_by_key(|origin| origin.began)
            .expect("there is a share")
    }

    /// Returns the earliest time as of which it can be read.
    pub fn earliest(&self) -> SystemTime {
        self.0.iter().map(|chain| chain.base.point.ended).max().expect("there is a share")
    }

    /// Returns the earliest time as of which it has all its links.
    pub fn latest(&self) -> Result<SystemTime> {
        self.0
            .iter()
            .try_fold(self.earliest(), |latest, chain| Ok(latest.max(chain.link(chain.last)?.point.ended)))
    }

    pub fn knows_its_end(&self) -> bool {
        self.0.iter().all(|chain| chain.knows_its_end)
    }

    pub fn has_links(&self) -> bool {
        self.0.iter().any(|chain| chain.last > 0)
    }

    /// Returns the keys that it leaves out, because it is partial or only one share.
    pub fn gaps(&self) -> Vec<Fences> {
        let parts = self.0.iter().flat_map(|chain| &chain.base.parts).map(|part| part.entry.clone());
        gaps_within(&Vec::from_iter(parts), &Fences::all())
    }

    /// Returns the first key of each part of the full copy. They are the same for as long as the backup exists.
    pub fn lows(&self) -> Vec<Key> {
        self.0.iter().flat_map(|chain| &chain.lows).cloned().collect()
    }

    /// Returns its records among `keys`, with the links that had ended by `time`, or with all.
    pub fn view(&self, keys: &Fences, time: Option<SystemTime>, crew: &Crew) -> Result<View> {
        if time.is_some() && !self.knows_its_end() {
            return Err(Exit::BadInput.because(format!(
                "the {} does not say when it ended, so it may have writes from after that time. It has only one point. \
                 To restore that, leave out --at.",
                self.origin()
            )));
        }
        if time.is_some_and(|time| time < self.earliest()) {
            let earliest = Instant(self.earliest());
            return Err(Exit::BadInput
                .because(format!("the backup does not go back so far. Its earliest point is {earliest}.")));
        }
        let mut stacks = Vec::new();
        for (chain, keys) in self.0.iter().filter_map(|chain| Some((chain, chain.keys.intersect(keys)?))) {
            stacks.push(Stack::new(chain, &chain.links_until(time, crew)?, keys, crew)?);
        }
        Ok(View(stacks))
    }
}

impl Chain {
    pub fn gaps(&self) -> Vec<Fences> {
        gaps_within(&Vec::from_iter(self.base.parts.iter().map(|part| part.entry.clone())), &self.keys)
    }
}

/// Some keys of one chain: its base, and a few layers that stand for some of its links.
pub struct Stack {
    origin: Origin,
    keys: Fences,
    claim: Claim,
    /// The last link's place in the change feed, unless the backup was made without that.
    cursor: Option<Cursor>,
    /// The tables of its base and of its last link.
    tables: Vec<Tables>,
    pub layers: Vec<Layer>,
    removals: Removals,
    deletes: Vec<(Fences, Revision)>,
}

impl Stack {
    pub fn new(chain: &Chain, links: &[Link], keys: Fences, crew: &Crew) -> Result<Stack> {
        let origin = chain.base.origin;
        let mut scratch =
            || chain.archive.scratch().inspect(|it| note(format!("Merging links in {}...", it.show())));
        let layer = |link| Layer::new(&chain.archive, link, &keys);
        let mut layers =
            layers::flatten(links.iter().map(layer).collect(), &keys, origin, &mut scratch, crew)?;
        layers.insert(0, layer(&chain.base));
        let last = links.last().unwrap_or(&chain.base);
        Ok(Stack {
            origin,
            keys,
            claim: Claim::of(chain, last),
            cursor: Cursor::decode(&last.cursor).ok(),
            tables: [&chain.base, last].into_iter().filter_map(|link| link.tables.clone()).collect(),
            layers,
            removals: Removals::new(&chain.base, links),
            deletes: chain.deletes.clone(),
        })
    }

    /// Divides the keys that the base covers into ranges that each fit in memory.
    pub fn ranges(&self) -> Vec<Fences> {
        let parts = self.layers[0].parts().iter().filter_map(|part| part.entry.fences.intersect(&self.keys));
        divide(parts.collect(), &layers::cuts(&self.layers[1..]))
    }

    /// Whether it was read from one machine's disk, which gives no receipts.
    fn is_of_remains(&self) -> bool {
        self.cursor.as_ref().is_some_and(|cursor| cursor.receipts().next().is_none())
    }

    pub fn read(&self, range: &Fences) -> Result<Part> {
        let mut section = Section::read(&self.layers, range)?;
        let sole = if self.removals.may_delete(range) { None } else { section.take_sole_part(range) };
        Ok(sole.unwrap_or_else(|| self.sift(&section, range).0))
    }

    /// Returns the records that are left in this range, and the ranges in which they are [spared](super::removals).
    pub fn merge(&self, range: &Fences) -> Result<(Part, Vec<Fences>)> {
        Ok(self.sift(&Section::read(&self.layers, range)?, range))
    }

    /// Returns where the records of this range are spared, if the links are sure to have changed nothing in it.
    pub fn as_in_base(&self, range: &Fences) -> Result<Option<Vec<Fences>>> {
        let Some(spared) = self.removals.as_in_base(range) else { return Ok(None) };
        Ok(Section::read(&self.layers[1..], range)?.versions().is_empty().then_some(spared))
    }

    /// Returns the records of this range that it once had, and that its links have removed.
    fn removed(&self, range: &Fences) -> Result<Part> {
        let section = Section::read(&self.layers, range)?;
        let removed = self.judge(&section, range).filter(|&(_, fate)| fate == Fate::Deleted);
        Ok(layers::part_of(&Vec::from_iter(removed.map(|(record, _)| record)), range.clone(), self.origin))
    }

    /// Returns the newest record of each key, and what has become of it.
    fn judge<'a>(&self, section: &'a Section, range: &Fences) -> impl Iterator<Item = (Stored<'a>, Fate)> {
        let versions = section.versions();
        let keys = Vec::from_iter(versions.iter().map(|&(record, link)| (record.key, link)));
        let fates = self.removals.fates(&keys, range);
        versions.into_iter().map(|(record, _)| record).zip(fates)
    }

    fn sift(&self, section: &Section, range: &Fences) -> (Part, Vec<Fences>) {
        let (mut records, mut spared, mut run) = (Vec::new(), Vec::new(), None);
        for (record, fate) in self.judge(section, range) {
            match fate {
                Fate::Deleted => continue,
                Fate::Spared if records.is_empty() => run = Some(range.low.clone()),
                Fate::Spared => _ = run.get_or_insert_with(|| record.key.into()),
                Fate::InCluster => {
                    spared.extend(run.take().map(|low| Fences { low, high: High::Key(record.key.into()) }))
                }
            }
            records.push(record);
        }
        spared.extend(run.map(|low| Fences { low, high: range.high.clone() }));
        (layers::part_of(&records, range.clone(), self.origin), spared)
    }
}

/// Which writes a backup has at one point. It is shown as a sentence.
#[derive(Clone, Copy)]
pub struct Claim {
    pub point: Point,
    exceptions: Exceptions,
    /// See [`Chain::tables_expired_before`].
    tables_expired_before: Option<TimeOfDay>,
    /// All its records are those of one moment.
    pub is_consistent: bool,
    pub may_have_part_of_atomic_write: bool,
    /// The latest point up to this one that is consistent, if one time names it.
    pub consistent_at: Option<SystemTime>,
}

impl Claim {
    pub fn of(chain: &Chain, link: &Link) -> Claim {
        let inexact = Exceptions { dated_before: link.expired_before(), has_given_up: false };
        let is_consistent = link.consistent_at == Some(link.point.ended);
        let has_atomic_table = link.tables.as_ref().is_some_and(|tables| tables.catalogue.has_atomic());
        Claim {
            point: link.point,
            exceptions: link.exceptions.unwrap_or(inexact),
            tables_expired_before: chain.tables_expired_before.max(link.tables_expired_before),
            is_consistent,
            consistent_at: link.consistent_at,
            may_have_part_of_atomic_write: has_atomic_table && !is_consistent,
        }
    }

    /// Returns what holds of two shares together.
    fn join(self, other: Claim) -> Claim {
        let (ours, theirs) = (self.point, other.point);
        let point = Point {
            complete_to: ours.complete_to.min(theirs.complete_to),
            ended: ours.ended.max(theirs.ended),
        };
        let (ours, theirs) = (self.exceptions, other.exceptions);
        let exceptions = Exceptions {
            dated_before: ours.dated_before.max(theirs.dated_before),
            has_given_up: ours.has_given_up || theirs.has_given_up,
        };
        // No partition lies in two shares.
        let may_have_part_of_atomic_write =
            self.may_have_part_of_atomic_write || other.may_have_part_of_atomic_write;
        let tables_expired_before = self.tables_expired_before.max(other.tables_expired_before);
        Claim {
            point,
            exceptions,
            tables_expired_before,
            is_consistent: false,
            consistent_at: None,
            may_have_part_of_atomic_write,
        }
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Point { complete_to, ended } = self.point;
        let [first, second] = [complete_to, ended + Duration::from_secs(1)].map(show_time);
        write!(f, "It has every write from before {first}, and none from after {second}.")?;
        if self.is_consistent {
            write!(f, " Its records are those of one moment.")?;
        } else if self.may_have_part_of_atomic_write {
            write!(f, " It was not read at a snapshot, so it may have a part of an atomic write.")?;
        }
        if self.exceptions.has_given_up {
            write!(f, " Leaves that were given up are as the last increment before that found them.")?;
        }
        let show =
            |date: TimeOfDay| show_time(SystemTime::UNIX_EPOCH + date.since_1970() + Duration::from_secs(1));
        if let Some(horizon) = self.exceptions.dated_before.map(show) {
            write!(
                f,
                " The exception is scans dated before {horizon}, which are as the last increment before their expiry found them."
            )?;
        }
        self.tables_expired_before.map(show).map_or(Ok(()), |horizon| {
            write!(f, " In tables with a retention, the exception is records dated before {horizon}, which may have expired before the full copy.")
        })
    }
}

/// See [`Backup::view`].
pub struct View(Vec<Stack>);

impl View {
    /// Reads and checks every file that is needed. Returns the ranges in which to read the records, in key order.
    pub fn verify(&self, crew: &Crew) -> Result<Vec<Entry>> {
        self.verify_in(self.ranges(), crew)
    }

    /// Does the same in these ranges, which each lie in one of its own.
    pub fn verify_in(&self, ranges: Vec<Fences>, crew: &Crew) -> Result<Vec<Entry>> {
        let progress = Progress::begin("Verifying the backup", ranges.len() as u64);
        let mut entries = crew.work_offline(&ranges, |range| {
            let entry = self.read(range)?.entry(0);
            progress.advance(1, entry.records);
            Ok(entry)
        })?;
        entries.sort_by(|a, b| a.fences.low.cmp(&b.fences.low));
        Ok(entries)
    }

    /// Returns the ranges in which its records are read, in key order.
    pub fn ranges(&self) -> Vec<Fences> {
        self.0.iter().flat_map(Stack::ranges).collect()
    }

    /// Reads one of those ranges.
    pub fn read(&self, range: &Fences) -> Result<Part> {
        self.stack_of(range).read(range)
    }

    /// Reads one of those ranges, and also returns where its records are [spared](super::removals). The cluster has lost those
    /// by itself, and no user has deleted them.
    pub fn read_with_spared(&self, range: &Fences) -> Result<(Part, RangeSet)> {
        self.stack_of(range).merge(range).map(|(part, spared)| (part, range_set(&spared)))
    }

    /// Returns the records of one of those ranges that an increment has found deleted.
    pub fn read_removed(&self, range: &Fences) -> Result<Part> {
        self.stack_of(range).removed(range)
    }

    /// Returns a bound for a key of its ranges. It has every put and delete of the key with a lower revision, unless it
    /// [may lack](View::may_lack) some. So a key that it does not have had no record just before that revision.
    pub fn complete_below(&self, key: &[u8]) -> Revision {
        self.stack_at(key).cursor.as_ref().map_or(Revision::NONE, |cursor| cursor.least_unseen(key))
    }

    /// Divides `keys` into ranges that each have one such bound, as far as its shares have them.
    pub fn complete_below_in(&self, keys: &Fences) -> Vec<(Fences, Revision)> {
        let divide = |stack: &Stack| match (stack.keys.intersect(keys), &stack.cursor) {
            (Some(keys), Some(cursor)) => cursor.places(&keys),
            (keys, _) => Vec::from_iter(keys.map(|keys| (keys, Revision::NONE))),
        };
        self.0.iter().flat_map(divide).collect()
    }

    /// Whether a key that it lacks must have been deleted, if it once had a record. It need not if a leaf was given up, or if it was
    /// read from one machine's disk, which may have had another history.
    pub fn lacks_only_deleted(&self, key: &[u8]) -> bool {
        let stack = self.stack_at(key);
        stack.cursor.is_some() && !stack.is_of_remains() && !stack.claim.exceptions.has_given_up
    }

    /// Returns the lineage of a key of its ranges. It is the same throughout each range that has one [bound](View::complete_below_in).
    pub fn lineage(&self, key: &[u8]) -> Lineage {
        let cursor = self.stack_at(key).cursor.as_ref();
        cursor.map_or(Lineage::UNKNOWN, |cursor| cursor.lineage(&Fences::new(key, Some(&Key::after(key)))))
    }

    /// Returns how many runs of recoveries its cluster had had when it read this key, if it says.
    pub fn recoveries(&self, key: &[u8]) -> Option<u32> {
        Some(self.stack_at(key).cursor.as_ref()?.epoch()?.recovery)
    }

    pub fn is_of_remains(&self, key: &[u8]) -> bool {
        self.stack_at(key).is_of_remains()
    }

    /// Whether it may have a write of this key from after `time`. Nothing shows when a machine's remains took their last.
    pub fn may_have_write_after(&self, time: TimeOfDay, key: &[u8]) -> bool {
        let stack = self.stack_at(key);
        stack.is_of_remains() || stack.claim.point.ended >= SystemTime::UNIX_EPOCH + time.since_1970()
    }

    /// Returns the deletes that a machine's remains know of in one of its ranges, each with its revision.
    pub fn deletes(&self, range: &Fences) -> impl Iterator<Item = &(Fences, Revision)> {
        self.stack_of(range).deletes.iter().filter(|(keys, _)| keys.overlaps(range))
    }

    /// Whether a key that it lacks may have been deleted at any revision. That is so where a machine's remains had writes that were
    /// not known to be committed.
    pub fn may_have_deleted(&self, key: &[u8]) -> bool {
        self.stack_at(key).cursor.as_ref().is_some_and(|cursor| cursor.least_unseen(key) == Revision::NONE)
    }

    /// Whether a write of this key may have expired before the backup read it.
    pub fn may_lack(&self, key: &[u8]) -> bool {
        let Stack { claim, tables, .. } = self.stack_at(key);
        let of_table = tables.iter().filter_map(|tables| tables.horizon(key, claim.point.ended));
        let date = split_timed(key).and_then(|(_, key)| TimeOfDay::of_key(key));
        date.is_some_and(|date| Some(date) < of_table.max().max(claim.exceptions.dated_before))
    }

    fn stack_at(&self, key: &[u8]) -> &Stack {
        self.0.iter().find(|stack| stack.keys.contains(key)).expect("a key lies in one share")
    }

    fn stack_of(&self, range: &Fences) -> &Stack {
        self.0.iter().find(|stack| stack.keys.encloses(range)).expect("a range lies in one share")
    }

    /// Returns those of the tables' keys that its maker never asked about. The cluster has answered for them as it does to a reader of the
    /// default table.
    pub(super) fn unread_keys(&self) -> Vec<Fences> {
        let cursors = self.0.iter().filter(|stack| !stack.is_of_remains()).flat_map(|stack| &stack.cursor);
        let places = cursors.flat_map(|cursor| cursor.places(cursor.range()));
        let unread = places.filter(|(keys, since)| *since == Revision::OF_FORMAT_7 && is_reserved(&keys.low));
        let covered = range_set(&self.ranges());
        let of_tables = unread.filter_map(|(keys, _)| keys.intersect(&Fences::new(TABLES_START, None)));
        of_tables
            .flat_map(|keys| Vec::from_iter(covered.overlapping(&keys).filter_map(|it| it.intersect(&keys))))
            .collect()
    }

    /// It has none if no share has any of its keys.
    pub fn claim(&self) -> Option<Claim> {
        self.0.iter().map(|stack| stack.claim).reduce(Claim::join)
    }
}
