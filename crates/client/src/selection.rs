//! Which records a count or an export takes, and how they are cut into pieces that can be read side by side.

use std::collections::VecDeque;

use rightlink_core::Depots;
use rightlink_core::client::read_ahead::Crossings;
use rightlink_tree::{Fences, GroupId, Key};
use rightlink_wire::{
    Op, Outcome, Scan, Seen, Summary, SummaryPage, Wanted, depot_bound, depot_from, start_of_text,
};
use tokio::task::JoinHandle;

use crate::client::mismatch;
use crate::read_ahead::Ahead;
use crate::{Client, Error, ScanError, ScanKey, ScanRange};

/// In a longer run of depots, those that have records are looked for. In a shorter one, each is simply read.
const MOST_DEPOTS_UNSOUGHT: u32 = 1024;
const AHEAD_BYTES: usize = 16 << 20;

/// The records that meet all of these conditions. The default is every record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    pub keys: Fences,
    pub depots: Option<Depots>,
    /// The first time to include at each depot, in microseconds since 1970.
    pub since: Option<u64>,
    /// The first time to leave out.
    pub until: Option<u64>,
}

impl Default for Selection {
    fn default() -> Selection {
        Selection { keys: Fences::all(), depots: None, since: None, until: None }
    }
}

impl Selection {
    /// The keys `[from, to)`.
    pub fn between(from: &[u8], to: Option<&[u8]>) -> Selection {
        Selection { keys: Fences::new(from, to), ..Selection::default() }
    }

    /// Returns ranges that hold the selection, in order. Reading it takes the right to scan these.
    pub fn ranges(&self) -> Vec<Fences> {
        if self.times_at(0).is_empty() {
            return Vec::new();
        }
        let Some(depots) = &self.depots else {
            return self.keys.intersect(&Fences::all()).into_iter().collect();
        };
        depots.ranges().filter_map(|keys| keys.intersect(&self.keys)).collect()
    }

    /// Whether it selects by time, and so leaves out text.
    fn is_timed(&self) -> bool {
        self.since.or(self.until).is_some()
    }

    /// Returns the keys of the depot whose times are selected.
    fn times_at(&self, depot: u32) -> Fences {
        // No depot's span may be empty unless all are, since going through such depots would never yield the thread.
        let end = match self.until {
            // Without its trailing zeros, or keys that are too short for any depot would come before it.
            None => depot
                .checked_add(1)
                .map(|next| ScanKey::bound(next, None).slice(..4 - next.trailing_zeros() as usize / 8)),
            until => Some(ScanKey::bound(depot, until)),
        };
        Fences::new(&ScanKey::bound(depot, Some(self.since.unwrap_or(0))), end.as_deref())
    }
}

impl Client {
    /// Refuses a selection by depot or time in a table whose keys have neither. Its ranges would miss the records that were meant.
    pub fn check_selection(&self, selection: &Selection) -> Result<(), Error> {
        match selection.depots.is_some() || selection.is_timed() {
            true => self.require_timed_keys("a selection by depot or time"),
            false => Ok(()),
        }
    }

    pub(crate) fn require_timed_keys(&self, what: &str) -> Result<(), Error> {
        self.current_table().filter(|table| !table.kind().is_timed).map_or(Ok(()), |table| {
            let name = table.name();
            Err(Error::invalid(format!(
                "{what} needs timed keys, and those of the table `{name}` are bytes. Give a range of keys"
            )))
        })
    }
}

/// Some keys of a selection, which one task reads.
pub(crate) struct Piece {
    pub client: Client,
    pub keys: Fences,
    pub seen: Seen,
    /// Text may lie among the scans here, and is not selected.
    pub has_stray_text: bool,
    /// If there are any, these pages have been read ahead, and cover the keys.
    pub pages: Vec<Outcome>,
}

/// Reads the pieces of a selection in tasks of their own, and gives their results in key order.
pub(crate) struct SideBySide<T> {
    client: Client,
    selection: Selection,
    pub seen: Seen,
    piece_bytes: u32,
    /// Returns the first request of a piece.
    read: Box<dyn Fn(&Fences) -> Op + Send + Sync>,
    pub ahead_bytes: usize,
    /// Those of the keys that have been cut, since the last gap in the selection.
    crossings: Crossings,
    ahead: Option<Ahead>,
    /// What has not been looked at yet.
    ranges: VecDeque<Fences>,
    /// The selected keys that come before those, and that are yet to be cut.
    uncut: Option<Fences>,
    /// The pieces that come before those, and whose tasks are yet to be started.
    pieces: VecDeque<(Fences, Vec<Outcome>)>,
    tasks: VecDeque<(Fences, JoinHandle<T>)>,
    /// Why no further piece could be found. It is told after the results of the tasks.
    failure: Option<Error>,
}

impl<T: Send + 'static> SideBySide<T> {
    pub fn new(
        client: &Client,
        selection: Selection,
        piece_bytes: u32,
        read: impl Fn(&Fences) -> Op + Send + Sync + 'static,
    ) -> SideBySide<T> {
        let (ranges, (seen, uncut, pieces, tasks, failure)) = (selection.ranges().into(), Default::default());
        let pieces = SideBySide {
            client: client.clone(),
            selection,
            seen,
            piece_bytes,
            read: Box::new(read),
            ahead_bytes: AHEAD_BYTES,
            crossings: Crossings::default(),
            ahead: None,
            ranges,
            uncut,
            pieces,
            tasks,
            failure,
        };
        let verdict = client.check_selection(&pieces.selection);
        pieces.unless(verdict)
    }

    /// Has it read nothing and fail at its first key, if the `verdict` is a refusal.
    pub fn unless(mut self, verdict: Result<(), Error>) -> SideBySide<T> {
        if let Err(refusal) = verdict {
            (self.failure, self.ranges) = (Some(refusal), [self.selection.keys.clone()].into());
        }
        self
    }

    /// Returns the next piece with the result of `read` for it, and keeps up to `width` under way.
    pub async fn next<F: Future<Output = T> + Send + 'static>(
        &mut self,
        width: usize,
        read: impl Fn(Piece) -> F,
    ) -> Result<Option<(Fences, T)>, ScanError> {
        while self.tasks.len() < width && self.failure.is_none() {
            if let Some((piece, pages)) = self.pieces.pop_front() {
                let task = tokio::spawn(read(Piece { pages, ..self.piece(&piece) }));
                self.tasks.push_back((piece, task));
            } else if self.uncut.is_some() || !self.ranges.is_empty() {
                self.failure = self.find_pieces().await.err();
            } else {
                break;
            }
        }
        if let Some((_, task)) = self.tasks.front_mut() {
            let result = task.await.expect("a read does not panic");
            return Ok(self.tasks.pop_front().map(|(piece, _)| (piece, result)));
        }
        let rest = self.uncut.as_ref().or(self.ranges.front());
        self.failure.take().zip(rest).map_or(Ok(None), |(error, rest)| Err(self.stopped_at(&rest.low, error)))
    }

    /// Makes these keys the next piece. They are what is left of the one that was returned last.
    pub fn put_back<F: Future<Output = T> + Send + 'static>(
        &mut self,
        keys: Fences,
        read: impl Fn(Piece) -> F,
    ) {
        let task = tokio::spawn(read(self.piece(&keys)));
        self.tasks.push_front((keys, task));
    }

    fn piece(&self, keys: &Fences) -> Piece {
        let has_stray_text = self.start_of_stray_text(keys).is_some_and(|start| start[..] <= keys.low[..]);
        let (client, seen) = (self.client.clone(), self.seen.clone());
        Piece { client, keys: keys.clone(), seen, has_stray_text, pages: Vec::new() }
    }

    /// Returns the bound from which a selection by time may meet text in the depot of these keys. No piece crosses it.
    fn start_of_stray_text(&self, keys: &Fences) -> Option<[u8; 5]> {
        start_of_text(depot_from(&keys.low)).filter(|_| self.selection.is_timed())
    }

    /// Ends the reading, and returns the error that says where to carry on.
    pub fn fail_at(&mut self, key: &Key, error: Error) -> ScanError {
        let error = self.stopped_at(key, error);
        self.tasks.drain(..).for_each(|(_, task)| task.abort());
        (self.selection.keys.low, self.ahead) = (key.clone(), None);
        (self.ranges, self.uncut, self.pieces, self.failure) =
            (self.selection.ranges().into(), None, [].into(), None);
        error
    }

    fn stopped_at(&self, key: &Key, error: Error) -> ScanError {
        let to = self.selection.keys.high.key().cloned().map(Into::into);
        ScanError {
            error,
            rest: Box::new(ScanRange { from: key.clone().into(), to, ..ScanRange::default() }),
        }
    }

    /// Takes one step.
    async fn find_pieces(&mut self) -> Result<(), Error> {
        let Some(uncut) = self.uncut.clone() else { return self.enter_next_depot().await };
        let before_text = self.start_of_stray_text(&uncut).map(|start| Fences::new(&[], Some(&start)));
        let keys = before_text.and_then(|before| uncut.intersect(&before)).unwrap_or_else(|| uncut.clone());
        if let Some(piece) = self.take_read_ahead(&keys).await? {
            self.uncut = piece.0.high.key().and_then(|end| uncut.intersect(&Fences::new(end, None)));
            self.pieces.push_back(piece);
            return Ok(());
        }
        let wanted = Wanted::Cuts { piece_bytes: self.piece_bytes };
        let (page, group) = self.client.summarise(&keys, wanted, &self.seen).await?;
        self.crossings.note(group);
        let end = page.end.as_deref().or(keys.high.key().map(|high| &high[..]));
        self.uncut = end.and_then(|end| uncut.intersect(&Fences::new(end, None)));
        let lows = [&keys.low[..]].into_iter().chain(page.cuts.iter().map(|cut| &cut[..]));
        let highs = page.cuts.iter().map(|cut| Some(&cut[..])).chain([page.end.as_deref()]);
        let pieces = lows.zip(highs).filter_map(|(low, high)| keys.intersect(&Fences::new(low, high)));
        self.pieces.extend(pieces.map(|piece| (piece, Vec::new())));
        Ok(())
    }

    /// Returns the first of these keys with their pages, if they lie in so many extents that those have been read ahead.
    async fn take_read_ahead(&mut self, keys: &Fences) -> Result<Option<(Fences, Vec<Outcome>)>, Error> {
        if self.crossings.count() < Crossings::MANY || self.piece(keys).has_stray_text {
            return Ok(None);
        }
        let begin = || Ahead::new(&self.client, (self.read)(keys), &self.seen, self.ahead_bytes);
        let (pages, end) = self.ahead.get_or_insert_with(begin).take(&keys.low).await?;
        Ok((!pages.is_empty())
            .then(|| (Fences { low: keys.low.clone(), high: end.min(keys.high.clone()) }, pages)))
    }

    async fn enter_next_depot(&mut self) -> Result<(), Error> {
        (self.crossings, self.ahead) = Default::default();
        let range = self.ranges[0].clone();
        if !self.selection.is_timed() {
            self.uncut = self.ranges.pop_front();
            return Ok(());
        }
        let mut depot = depot_from(&range.low);
        let last = range.high.key().map_or(u32::MAX, |high| depot_from(high));
        let rest_from = |key: &[u8]| range.intersect(&Fences::new(key, None));
        // A search that began outside the selection might meet a range that is down, and of no concern.
        if last - depot > MOST_DEPOTS_UNSOUGHT && self.selection.times_at(depot).intersect(&range).is_some() {
            let sought = rest_from(&self.selection.times_at(depot).low).expect("the range has later depots");
            let scan = Scan { max_rows: 1, ..Scan::of(&sought) };
            let (page, _) = self.client.scan_page_presenting(scan, self.seen.clone()).await?;
            let next_key = page.rows.iter().next().map(|(key, _)| key).or(page.cursor.as_deref());
            let Some(next_key) = next_key else {
                self.ranges.pop_front();
                return Ok(());
            };
            depot = depot_from(next_key);
        }
        self.uncut = self.selection.times_at(depot).intersect(&range);
        match depot.checked_add(1).and_then(|next| rest_from(&depot_bound(next))) {
            Some(rest) => self.ranges[0] = rest,
            None => _ = self.ranges.pop_front(),
        }
        Ok(())
    }
}

impl<T> Drop for SideBySide<T> {
    fn drop(&mut self) {
        self.tasks.iter().for_each(|(_, task)| task.abort());
    }
}

impl Client {
    /// Returns the first page of a summary, and the group that gave it.
    pub(crate) async fn summarise(
        &self,
        keys: &Fences,
        wanted: Wanted,
        seen: &Seen,
    ) -> Result<(SummaryPage, Option<GroupId>), Error> {
        let answer =
            self.call_presenting(Op::Summary(Box::new(Summary::of(keys, wanted))), seen.clone()).await?;
        match answer.outcome {
            Outcome::Summary(page) => Ok((*page, answer.receipt.map(|receipt| receipt.group))),
            _ => Err(mismatch(false)),
        }
    }
}
