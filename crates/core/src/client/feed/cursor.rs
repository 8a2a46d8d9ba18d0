//! What a reader of changes has seen. It is all the state that a feed has, and the reader keeps it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;

use rightlink_tree::{Fences, GroupId, High, Key, RangeSet, Revision};
use rightlink_wire::{
    ChangePage, Changes, Epoch, Forgotten, Lineage, Receipt, Removals, Scan, Seen, TABLE_PREFIX_BYTES,
    TableId,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::base::planted::planted;
use crate::roster::Place;

/// Users store cursors, so a later format is added beside this one.
const MAGIC: &[u8] = b"rlcursor1";
/// No table's prefix begins with it.
const RECEIPTS_FOLLOW: u8 = 0;
pub(super) const NEVER: Revision = Revision(u64::MAX);

/// A reader's place in the changes of one range of keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    range: Fences,
    /// There is none before the first page.
    epoch: Option<Epoch>,
    /// These tile the range, and are listed by their first keys.
    pieces: BTreeMap<Key, Piece>,
    /// What the last page of the parcel index's range said of how often that index has been turned on or off.
    index_switches: u32,
    /// The table whose keys these are, unless that is the default one.
    pub table: Option<TableId>,
    /// The receipts for the pieces that have none, since they lie on a [floor](super::watch) and span many groups' keys.
    /// They are listed by group and hash.
    kept: BTreeMap<(GroupId, u64), Receipt>,
    /// Where a page leaves its keys if that loses nothing. It is not stored.
    floor: Option<Floor>,
}

/// A place that keys of many groups can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Floor {
    pub since: Revision,
    pub lineage: Lineage,
}

/// An extent that a group has listed as changed.
pub(super) struct Listed {
    pub keys: Fences,
    pub newest: Revision,
    /// How far that group had got.
    pub own: Floor,
}

impl From<Floor> for Piece {
    fn from(Floor { since, lineage }: Floor) -> Piece {
        Piece { since, receipt: None, lineage }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Piece {
    /// The least revision that the reader has yet to see.
    since: Revision,
    /// That of the last page which covered these keys. If its group goes back in time, it gives out revisions that this
    /// reader would skip, so it must refuse the reader.
    receipt: Option<Receipt>,
    /// That of the same page. It is encoded after the fields that earlier releases read.
    #[serde(skip)]
    lineage: Lineage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cursor is damaged, or was not made by this release or an earlier one")]
pub struct DamagedCursor;

impl Cursor {
    /// Returns the cursor of a reader that has seen nothing of the keys in `[from, to)`.
    pub fn new(from: &[u8], to: Option<&[u8]>) -> Cursor {
        Cursor {
            range: Fences::new(from, to),
            epoch: None,
            pieces: [(from.into(), Piece::default())].into(),
            index_switches: 0,
            table: None,
            kept: BTreeMap::new(),
            floor: None,
        }
    }

    /// Returns a cursor with which a feed sends nothing, and only finds where each key's changes have got to.
    pub fn past_all(from: &[u8], to: Option<&[u8]>) -> Cursor {
        Cursor {
            pieces: [(from.into(), Piece { since: NEVER, ..Piece::default() })].into(),
            ..Cursor::new(from, to)
        }
    }

    /// Returns what has become of [such a cursor](Cursor::past_all), for use. For keys that could not be asked about, it is the cursor
    /// of a reader that has seen only what format 7 wrote, and so is sent every later write and delete.
    pub fn found(&self) -> Cursor {
        let mut found = self.clone();
        found
            .pieces
            .values_mut()
            .filter(|piece| piece.since == NEVER)
            .for_each(|piece| piece.since = Revision::OF_FORMAT_7);
        found
    }

    /// Has the changes of these keys from `since` on sent again.
    pub fn go_back_to(&mut self, keys: &Fences, since: Revision) {
        self.change(keys, |own| Piece { since: own.since.min(since), ..own });
    }

    /// Notes that the reader has seen every change of these keys before `since` by other means.
    pub fn skip_to(&mut self, keys: &Fences, since: Revision) {
        self.change(keys, |own| Piece { since: own.since.max(since), ..own });
    }

    /// Notes that what the reader has of these keys is of this lineage.
    pub fn set_lineage(&mut self, keys: &Fences, lineage: Lineage) {
        self.change(keys, |own| Piece { lineage, ..own });
    }

    /// Returns the lineage of what the reader has of these keys, which is unknown if they have several.
    pub fn lineage(&self, keys: &Fences) -> Lineage {
        let lineages = self.divide(keys).into_iter().map(|(_, piece)| piece.lineage);
        lineages.reduce(|one, next| if one == next { one } else { Lineage::UNKNOWN }).unwrap_or_default()
    }

    fn change(&mut self, keys: &Fences, change: impl Fn(Piece) -> Piece) {
        if self.divide(keys).iter().all(|(_, piece)| change(*piece) == *piece) {
            return;
        }
        let Some(keys) = keys.intersect(&self.range) else { return };
        for bound in keys.bounds().filter(|bound| self.range.contains(bound)) {
            self.pieces.insert(bound.clone(), self.piece_at(bound));
        }
        let pieces = self.pieces.range_mut::<Key, _>(&keys.low..).take_while(|(low, _)| keys.contains(low));
        pieces.for_each(|(_, piece)| *piece = change(*piece));
    }

    /// Returns the least revision that the reader has yet to see, for each part of these keys.
    pub fn places(&self, keys: &Fences) -> Vec<(Fences, Revision)> {
        self.divide(keys).into_iter().map(|(keys, piece)| (keys, piece.since)).collect()
    }

    pub fn range(&self) -> &Fences {
        &self.range
    }

    /// Returns a revision above all that the reader has seen.
    pub fn furthest(&self) -> Revision {
        self.pieces.values().map(|piece| piece.since).max().unwrap_or_default()
    }

    /// Returns the least revision that the reader has yet to see, of the keys whose place is [known](Cursor::knows_place).
    pub fn hindmost(&self) -> Option<Revision> {
        self.pieces.values().map(|piece| piece.since).filter(|&since| since > Revision::OF_FORMAT_7).min()
    }

    /// Returns the place of a [hold](crate::roster::Hold) that keeps all that the reader has yet to see.
    pub fn place(&self) -> Place {
        Place { unseen: self.hindmost().unwrap_or_default(), aim: self.furthest() }
    }

    /// Whether a page has told it how far all these keys have got.
    pub fn knows_place(&self, keys: &Fences) -> bool {
        self.divide(keys).iter().all(|(_, piece)| piece.since > Revision::OF_FORMAT_7)
    }

    /// Returns the keys of which no page has told it that.
    pub(super) fn unknown_places(&self) -> RangeSet {
        let mut unknown = RangeSet::default();
        let pieces = self.divide(&self.range).into_iter();
        pieces
            .filter(|(_, piece)| piece.since <= Revision::OF_FORMAT_7)
            .for_each(|(keys, _)| unknown.insert(&keys));
        unknown
    }

    fn divide(&self, keys: &Fences) -> Vec<(Fences, Piece)> {
        let Some(keys) = keys.intersect(&self.range) else { return Vec::new() };
        let first = self.piece_at(&keys.low);
        let pieces = [(&keys.low, &first)].into_iter().chain(self.pieces_inside(&keys));
        let highs =
            self.pieces_inside(&keys).map(|(low, _)| High::Key(low.clone())).chain([keys.high.clone()]);
        pieces.zip(highs).map(|((low, piece), high)| (Fences { low: low.clone(), high }, *piece)).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let fields = (&self.range, self.epoch, &self.pieces);
        let mut bytes = postcard::to_extend(&fields, MAGIC.to_vec()).expect("it is keys and numbers");
        // Earlier releases pass over these, and write none.
        let lineages = Vec::from_iter(self.pieces.values().map(|piece| piece.lineage));
        let has_lineages = self.table.is_some()
            || !self.kept.is_empty()
            || lineages.iter().any(|&lineage| lineage != Lineage::UNKNOWN);
        if self.index_switches > 0 || has_lineages {
            bytes.extend(self.index_switches.to_be_bytes());
        }
        if has_lineages {
            bytes = postcard::to_extend(&lineages, bytes).expect("they are numbers");
        }
        bytes.extend(self.table.into_iter().flat_map(TableId::prefix));
        if !self.kept.is_empty() {
            bytes.push(RECEIPTS_FOLLOW);
            bytes =
                postcard::to_extend(&Vec::from_iter(self.kept.values()), bytes).expect("they are numbers");
        }
        bytes.extend(xxh3_64(&bytes).to_be_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Cursor, DamagedCursor> {
        let ((range, epoch, mut pieces), rest): ((Fences, _, BTreeMap<Key, Piece>), _) = bytes
            .split_last_chunk()
            .filter(|(contents, checksum)| xxh3_64(contents).to_be_bytes() == **checksum)
            .and_then(|(contents, _)| postcard::take_from_bytes(contents.strip_prefix(MAGIC)?).ok())
            .ok_or(DamagedCursor)?;
        let tiles =
            pieces.keys().next() == Some(&range.low) && pieces.keys().skip(1).all(|low| range.contains(low));
        if !tiles {
            return Err(DamagedCursor);
        }
        let index_switches = rest.first_chunk().copied().map_or(0, u32::from_be_bytes);
        let (lineages, rest): (Vec<Lineage>, _) = match rest.get(size_of::<u32>()..) {
            None | Some([]) => (Vec::new(), &[][..]),
            Some(rest) => postcard::take_from_bytes(rest).map_err(|_| DamagedCursor)?,
        };
        pieces.values_mut().zip(lineages).for_each(|(piece, lineage)| piece.lineage = lineage);
        let table = TableId::of(rest);
        let kept: Vec<Receipt> = match rest.get(table.map_or(0, |_| TABLE_PREFIX_BYTES)..) {
            Some([RECEIPTS_FOLLOW, rest @ ..]) => postcard::from_bytes(rest).map_err(|_| DamagedCursor)?,
            _ => Vec::new(),
        };
        let kept = kept.into_iter().map(|receipt| ((receipt.group, receipt.hash), receipt)).collect();
        Ok(Cursor { range, epoch, pieces, index_switches, table, kept, floor: None })
    }

    /// Returns the most pieces that decoding these bytes can make. Each takes at least three of them.
    pub fn count_pieces(bytes: &[u8]) -> usize {
        let head = postcard::from_bytes::<(Fences, Option<Epoch>, usize)>(
            bytes.get(MAGIC.len()..).unwrap_or_default(),
        );
        head.map_or(0, |(.., pieces)| pieces.min(bytes.len() / 3))
    }

    /// Adds to what `page` replaces those of its keys of which this cursor has seen nothing. A group reports no delete among
    /// them, but a reader that goes on from a stored cursor may have applied more than that says.
    ///
    /// It cannot have in the parcel index's range, if it has emptied that, and the index has been on ever since.
    pub fn replace_unseen(&self, asked: &Fences, page: &mut ChangePage) {
        let stays_empty = page.is_reserved() && index_switches_of(page) == self.index_switches;
        let is_unseen =
            |piece: &Piece| piece.since == Revision::NONE && !(stays_empty && piece.receipt.is_some());
        let pieces = self.divide(&page.covered(asked)).into_iter();
        page.replaced.extend(pieces.filter(|(_, piece)| is_unseen(piece)).map(|(keys, _)| keys));
        page.replaced.sort_by(|left, right| left.low.cmp(&right.low));
    }

    /// Returns the least revision of `key` that the reader has yet to see.
    pub fn least_unseen(&self, key: &[u8]) -> Revision {
        if self.range.contains(key) { self.piece_at(&key.into()).since } else { Revision::NONE }
    }

    pub fn receipts(&self) -> impl Iterator<Item = Receipt> {
        self.pieces.values().filter_map(|piece| piece.receipt).chain(self.receipts_kept())
    }

    /// Returns into how many pieces it divides its range.
    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    /// Returns a page that changes nothing, by which a reader can tell that the cluster still answers.
    pub fn page_of_no_keys(&self) -> ChangePage {
        let forgotten = Some(Forgotten::default());
        ChangePage {
            replaced: Vec::new(),
            records: Default::default(),
            end: Some(self.range.low.clone().into()),
            next_revision: self.hindmost().unwrap_or(Revision::OF_FORMAT_7),
            group: GroupId(0),
            epoch: self.epoch.unwrap_or(Epoch { cluster: 0, recovery: 0 }),
            removals: Some(Removals {
                forgotten,
                index_switches: self.index_switches,
                ..Removals::default()
            }),
        }
    }

    /// Whether some of its pieces may span the keys of many groups.
    pub(super) fn has_floor(&self) -> bool {
        !self.kept.is_empty()
    }

    pub(super) fn receipts_kept(&self) -> impl Iterator<Item = Receipt> {
        self.kept.values().copied()
    }

    pub(super) fn receipts_kept_of(&self, group: GroupId) -> impl Iterator<Item = Receipt> {
        self.kept.range((group, 0)..=(group, u64::MAX)).map(|(_, &receipt)| receipt)
    }

    /// Keeps the receipts of all its pieces by group too.
    pub(super) fn keep_receipts(&mut self) {
        self.pieces
            .values()
            .filter_map(|piece| piece.receipt)
            .for_each(|receipt| keep(&mut self.kept, receipt));
    }

    /// Notes that a group has accepted these receipts in giving its own.
    pub(super) fn replace_receipts<'a>(
        &mut self,
        accepted: impl Iterator<Item = &'a Receipt>,
        given: Receipt,
    ) {
        // A leader whose disks are full accepts entries that it has logged, but its receipt names only those it has applied.
        for accepted in accepted.filter(|it| it.group != given.group || it.log_index() <= given.log_index()) {
            let name = (accepted.group, accepted.hash);
            if self.kept.get(&name).is_some_and(|kept| accepted.implies(kept)) {
                self.kept.remove(&name);
            }
        }
        keep(&mut self.kept, given);
    }

    pub(super) fn aim_pages_at(&mut self, floor: Option<Floor>) {
        self.floor = floor;
    }

    /// Notes that `keys` have had no change from revision `asked` on but in the `listed` extents, which ascend, and that every
    /// later one is on the `floor` or above it. It does not move the keys that have been `delivered` since.
    pub(super) fn settle(
        &mut self,
        keys: &Fences,
        asked: Revision,
        floor: Floor,
        listed: &[&Listed],
        delivered: &RangeSet,
    ) {
        self.keep_receipts();
        let cuts = listed.iter().map(|it| &it.keys).chain([keys]).flat_map(Fences::bounds);
        for cut in cuts.filter(|cut| self.range.contains(cut)) {
            self.pieces.insert(cut.clone(), self.piece_at(cut));
        }
        let (mut listed, mut settled) = (listed.iter().peekable(), Vec::<(Key, Piece)>::new());
        for (part, own) in self.divide(&self.range) {
            while listed.next_if(|it| !it.keys.high.is_above(&part.low)).is_some() {}
            let is_told = keys.contains(&part.low)
                && own.since >= asked.max(Revision::OF_FORMAT_7.next())
                && delivered.overlapping(&part).next().is_none();
            let piece = match listed.peek().filter(|it| it.keys.contains(&part.low)) {
                _ if !is_told => own,
                None => floor.into(),
                Some(extent) if extent.newest < own.since.min(floor.since) => floor.into(),
                Some(extent) if own.since == NEVER => extent.own.into(),
                Some(_) => own,
            };
            if settled.last().is_none_or(|(_, last)| *last != piece) {
                settled.push((part.low, piece));
            }
        }
        self.pieces = settled.into_iter().collect();
    }

    /// Says whether the floor would do as the place of the keys that a page has covered: the reader has then seen all below it, and
    /// nothing that it would be sent again.
    fn is_on(&self, floor: Floor, keys: &Fences, page: &ChangePage) -> bool {
        let places =
            || self.pieces_inside(keys).map(|(_, it)| it.since).chain([self.piece_at(&keys.low).since]);
        (page.next_revision >= floor.since && page.lineage() == floor.lineage)
            && places().all(|since| since <= floor.since)
            && page.records.iter().all(|record| record.revision < floor.since)
            && (page.replaced.is_empty() || places().all(|since| since == Revision::NONE))
            && page
                .removals
                .as_ref()
                .is_some_and(|it| it.last_delete < floor.since && it.ranges().next().is_none())
    }

    /// Returns the least revision that the reader has yet to see at the start of `keys`, and the first of them for which that holds.
    pub(super) fn first_place(&self, keys: &Fences) -> (Fences, Revision) {
        let high =
            self.pieces_inside(keys).next().map_or(keys.high.clone(), |(low, _)| High::Key(low.clone()));
        (Fences { low: keys.low.clone(), high }, self.piece_at(&keys.low).since)
    }

    /// Returns the receipts of the last pages that covered these keys, which must begin in the cursor's range.
    fn receipts_of(&self, keys: &Fences) -> Vec<Receipt> {
        let pieces = self.pieces_inside(keys).map(|(_, &piece)| piece).chain([self.piece_at(&keys.low)]);
        pieces.filter_map(|piece| piece.receipt).collect()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// Returns the runs of keys that one group last served.
    pub(super) fn extents(&self) -> Vec<Fences> {
        let mut lows: Vec<_> = self.pieces.iter().collect();
        lows.dedup_by_key(|(_, piece)| piece.receipt.map(|receipt| receipt.group));
        let highs = lows[1..].iter().map(|&(low, _)| High::Key(low.clone())).chain([self.range.high.clone()]);
        let extents = lows.iter().zip(highs).map(|(&(low, _), high)| Fences { low: low.clone(), high });
        extents.filter(|keys| !keys.is_empty()).collect()
    }

    /// Returns the request for these keys, or for as many of the first as one request can name.
    pub(super) fn request(&self, keys: &Fences) -> Changes {
        let mut inner = self.pieces_inside(keys);
        let steps = inner.by_ref().take(Changes::MAX_STEPS);
        let steps = steps.map(|(low, piece)| (low.clone().into(), piece.since)).collect();
        let mut scan = Scan::of(keys);
        scan.to = inner.next().map(|(low, _)| low.clone().into()).or(scan.to);
        let cluster = self.epoch.map(|epoch| epoch.cluster);
        Changes { scan, since: self.piece_at(&keys.low).since, steps, cluster }
    }

    /// Returns what a request for these keys presents.
    pub(super) fn seen(&self, keys: &Fences) -> Seen {
        let mut receipts = self.receipts_of(keys);
        receipts.sort_unstable_by_key(|receipt| (Reverse(receipt.index), receipt.hash));
        receipts.dedup_by(|older, newer| newer.implies(older));
        receipts.truncate(Seen::MAX_OF_A_CLIENT);
        Seen::new(receipts.iter().map(|receipt| receipt.recovery).max().unwrap_or(0), receipts)
    }

    /// Notes that `page` has covered these keys. They become one piece, which keeps the cursor from growing.
    pub(super) fn advance(&mut self, keys: &Fences, page: &ChangePage, receipt: Option<Receipt>) {
        if page.is_reserved() && index_switches_of(page) != self.index_switches {
            self.index_switches = index_switches_of(page);
            // The rest of the index's range must be emptied again too.
            let emptied = self.pieces.values_mut().filter(|piece| piece.since == Revision::NONE);
            emptied.for_each(|piece| piece.receipt = None);
        }
        let mut piece = Piece { since: page.next_revision, receipt, lineage: page.lineage() };
        if let Some(floor) = self.floor.filter(|&floor| self.is_on(floor, keys, page)) {
            receipt.into_iter().for_each(|receipt| keep(&mut self.kept, receipt));
            piece = floor.into();
        }
        if let Some(high) = keys.high.key().filter(|high| self.range.contains(high)) {
            self.pieces.insert(high.clone(), self.piece_at(high));
        }
        for low in self.pieces_inside(keys).map(|(low, _)| low.clone()).collect::<Vec<_>>() {
            self.pieces.remove(&low);
        }
        self.pieces.remove(&keys.low);
        if keys.low == self.range.low || self.piece_at(&keys.low) != piece {
            self.pieces.insert(keys.low.clone(), piece);
        }
        if let Some(high) = keys.high.key().filter(|high| self.pieces.get(*high) == Some(&piece)) {
            self.pieces.remove(high);
        }
        self.epoch = Some(page.epoch);
    }

    fn piece_at(&self, key: &Key) -> Piece {
        *self.pieces.range::<Key, _>(..=key).next_back().expect("the pieces tile the range").1
    }

    /// Returns the pieces that begin after the first of `keys`, and among them.
    fn pieces_inside<'a>(&'a self, keys: &'a Fences) -> impl Iterator<Item = (&'a Key, &'a Piece)> {
        let later = self.pieces.range::<Key, _>((Bound::Excluded(&keys.low), Bound::Unbounded));
        later.take_while(|(low, _)| keys.high.is_above(low))
    }
}

fn keep(kept: &mut BTreeMap<(GroupId, u64), Receipt>, receipt: Receipt) {
    if !planted!(WatchForgetsReceipts) {
        let known = kept.entry((receipt.group, receipt.hash)).or_insert(receipt);
        *known = if known.implies(&receipt) { *known } else { receipt };
    }
}

/// Before format 9 a page does not say, and the index counts as having stayed on.
fn index_switches_of(page: &ChangePage) -> u32 {
    page.removals.as_ref().map_or(0, |removals| removals.index_switches)
}
