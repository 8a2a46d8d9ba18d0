//! Continuing a backup from the change feed.
//!
//! A *pass* asks about each key once. If nothing was held back, the backup then has every write that was acknowledged before the
//! pass began. A long pass is stored as several links, so an interrupted one loses little.

use std::collections::HashSet;
use std::time::{Duration, Instant, SystemTime};

use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Error, FailureKind, ScanKey, Until, Update};
use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::{Fences, Revision};
use rightlink_wire::ChangePage;

use super::follow::INTERVAL;
use super::observer::{News, Observer};
use super::{reported, survivors, terms};
use crate::archive::Archive;
use crate::archive::chain::{Link, Point};
use crate::archive::layers::{LINK_PART_BYTES, divide_records};
use crate::archive::removals::{Reported, is_one_key, range_set};
use crate::archive::tip::Tip;
use crate::archive::view::Claim;
use crate::archive::{Origin, Stored};
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result};
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;

/// A link ends with the page that reaches this size.
const LINK_BYTES: usize = 128 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A refusal comes only after a timeout. The keys that follow the first have at least this long to be answered.
const GRACE: Duration = Duration::from_secs(1);
const ACCEPTED_LOSS: &str =
    "the cluster has accepted a loss since, and the backup may have writes that it lacks";
const UNREPORTED: &str = "a proxy of an earlier release does not pass on why records have gone. Upgrade it.";

/// The keys and values that have been stored.
#[derive(Clone, Copy, Default)]
pub struct Added {
    pub records: u64,
    pub bytes: u64,
}

/// How a pass ended.
pub enum Pass {
    Whole,
    /// Some keys were held back, and the changes of the others are stored.
    Partial(Failure),
    /// The cluster gave nothing that could be stored.
    Refused(Failure),
    /// It must be made again. Another command has changed the backup, the cluster has [news](News), or it has read [`survivors`].
    Outdated,
}

/// Why a pass failed.
pub enum Stop {
    /// The backup's place cannot be used now.
    Store(Failure),
    ForGood(Failure),
}

pub struct Linker<'a> {
    tip: Tip,
    /// Whether the chain must be opened again before the next pass.
    is_outdated: bool,
    /// Whether the last pass was whole.
    was_whole: bool,
    /// The places from which this pass has [set its cursor back](survivors), until it stores a link.
    rewound: Option<Vec<(Fences, Revision)>>,
    /// Whether every page of this pass has reported its removals.
    is_all_reported: bool,
    /// The keys that passes have found held back. A pass may end among those, and the next must get further.
    held_back: Vec<Fences>,
    observer: Observer,
    added: Added,
    pub fleet: Fleet,
    target: &'a Target,
    crew: &'a Crew<'a>,
}

impl<'a> Linker<'a> {
    /// Goes on from the last link of a finished backup.
    pub fn new(
        archive: &Archive,
        target: &'a Target,
        census: &Census,
        crew: &'a Crew<'a>,
    ) -> Result<Linker<'a>> {
        let tip = Tip::open(archive)?;
        let obstacle = if tip.link.origin.cluster != census.roster.cluster {
            "that is another cluster"
        } else if tip.link.cursor.is_empty() {
            "it was made before the cluster's upgrade was finalized"
        } else if !tip.chain.gaps().is_empty() {
            "it is partial"
        } else {
            let (observer, fleet) = (Observer::after(&tip.link), target.fleet()?);
            return Ok(Linker {
                tip,
                is_outdated: false,
                was_whole: false,
                rewound: None,
                is_all_reported: false,
                held_back: Vec::new(),
                observer,
                added: Added::default(),
                fleet,
                target,
                crew,
            });
        };
        Err(cannot_continue(tip.link.origin, obstacle))
    }

    pub fn origin(&self) -> Origin {
        self.tip.link.origin
    }

    pub fn claim(&self) -> Claim {
        Claim::of(&self.tip.link)
    }

    /// Makes passes until one is whole, or until an outage has kept them from getting further for too long.
    pub fn catch_up(&mut self) -> Result<Added> {
        let progress = Progress::begin("Copying what has changed", None);
        block_on(async {
            let (client, mut give_up_at) = (self.target.client().await?, None);
            // Of two whole passes that other commands end meanwhile, the second began after this command did, and so will do.
            let mut whole_passes = vec![self.tip.link.point.complete_to];
            let mut ever_held_back = HashSet::new();
            while whole_passes.len() <= 2 {
                match self.pass(&client, Some(&progress)).await {
                    Ok(Pass::Whole) => match self.observer.lapsed() {
                        Some((_, lapsed_by)) => tokio::time::sleep_until(lapsed_by.into()).await,
                        None => break,
                    },
                    Ok(Pass::Outdated) => {}
                    Ok(Pass::Partial(outage) | Pass::Refused(outage)) => {
                        // Readable keys may follow a range that is refused for the first time.
                        let known = ever_held_back.len();
                        ever_held_back.extend(self.held_back.iter().cloned());
                        give_up_at = give_up_at.filter(|_| ever_held_back.len() == known);
                        if Instant::now() >= *give_up_at.get_or_insert(Instant::now() + self.crew.patience())
                        {
                            return Err(outage.and(
                                "What it could read is stored. Run the same command again, and it goes on from here.",
                            ));
                        }
                        tokio::time::sleep(RETRY_PAUSE).await;
                    }
                    Err(Stop::Store(failure) | Stop::ForGood(failure)) => return Err(failure),
                }
                whole_passes.push(self.tip.link.point.complete_to);
                whole_passes.dedup();
            }
            Ok(self.added)
        })
    }

    pub async fn pass(
        &mut self,
        client: &Client,
        progress: Option<&Progress>,
    ) -> std::result::Result<Pass, Stop> {
        self.take_place()?;
        self.look(false).await?;
        let (mut cursor, was_whole) = (self.tip.link.cursor.clone(), std::mem::take(&mut self.was_whole));
        // It takes every range to be up, and must not keep the others from being saved while one is down.
        let lapsed = self.observer.lapsed().filter(|&(_, by)| was_whole && Instant::now() >= by);
        (self.rewound, self.is_all_reported) = (None, true);
        if let Some((lapsed, _)) = lapsed {
            match survivors::rewind(&cursor, lapsed, client, &self.fleet, self.target.timeout).await {
                Ok((rewound, places)) => (cursor, self.rewound) = (rewound, Some(places)),
                Err(failure) => return Ok(Pass::Refused(Failure { exit: Exit::Refused, ..failure })),
            }
        }
        let (began, keys, origin) = (SystemTime::now(), self.tip.chain.keys.clone(), self.origin());
        let refused = |error| Stop::ForGood(explain(origin, error));
        let to = keys.high.key().map(|high| &high[..]);
        let mut feed = client.changes(&keys.low, to, Some(&cursor), Until::CaughtUp).map_err(refused)?;
        feed.set_apart(&self.held_back, rand::random());
        let (mut pages, mut bytes, mut outage, mut has_read) = (Vec::new(), 0, None, false);
        let mut give_up_at = Instant::now() + INTERVAL;
        // A range that is down may be refused a leaf at a time, and must not keep the others' changes from being stored.
        while (outage.is_none() || Instant::now() < give_up_at)
            && let Some(update) = feed.next_update().await.map_err(refused)?
        {
            let page = match update {
                Update::Page(page) => *page,
                Update::HeldBack { keys, error } => {
                    let problem =
                        format!("{} cannot be read: {}.", ScanKey::show_range(&keys), error.reason());
                    if outage.is_none() {
                        give_up_at = give_up_at.max(Instant::now() + GRACE);
                        outage = Some(Exit::Refused.because(problem));
                    }
                    continue;
                }
            };
            self.is_all_reported &= page.removals.is_some();
            if !self.is_all_reported && self.tip.link.reported.is_some() {
                return Ok(Pass::Refused(Exit::Refused.because(UNREPORTED)));
            }
            progress.iter().for_each(|progress| progress.advance(0, page.records.len() as u64));
            (bytes, has_read) = (bytes + page.bytes(), true);
            pages.extend(Some(page).filter(|page| {
                !page.is_empty() || page.removals.iter().any(|it| it.ranges().next().is_some())
            }));
            if bytes >= LINK_BYTES {
                match self.store(std::mem::take(&mut pages), feed.cursor(), None).await? {
                    Some(end) => return Ok(end),
                    None => bytes = 0,
                }
            }
            give_up_at = Instant::now() + INTERVAL;
        }
        self.held_back = feed.held_back();
        let end = match outage {
            Some(_) if pages.is_empty() || self.rewound.is_some() => None,
            _ => self.store(pages, feed.cursor(), outage.is_none().then_some(began)).await?,
        };
        Ok(end.or(outage.map(if has_read { Pass::Partial } else { Pass::Refused })).unwrap_or(Pass::Whole))
    }

    /// Opens the chain again if need be, makes sure that it is still the same backup, and locks it.
    fn take_place(&mut self) -> std::result::Result<(), Stop> {
        let archive = self.tip.chain.archive.clone();
        archive.look_again();
        if self.is_outdated || !self.tip.is_in_place().map_err(Stop::Store)? {
            let tip = Tip::open(&archive).map_err(Stop::Store)?;
            if tip.link.origin != self.origin() {
                return Err(Stop::ForGood(Exit::BadInput.because(format!(
                    "{} now holds the {}, so the {} is no longer continued.",
                    archive.show(),
                    tip.link.origin,
                    self.origin()
                ))));
            }
            self.observer = Observer::after(&tip.link);
            (self.tip, self.is_outdated) = (tip, false);
        }
        archive.lock().map_err(Stop::Store)
    }

    /// See [`Observer::look`]. It returns how the pass ends, if the pages that have been read cannot be stored.
    async fn look(&mut self, is_needed: bool) -> std::result::Result<Option<Pass>, Stop> {
        match self.observer.look(self.target, &mut self.fleet, is_needed).await {
            Ok(News::None) => Ok(None),
            Ok(News::OfLosses) => Ok(Some(Pass::Outdated)),
            Ok(News::OfRecovery) => Err(Stop::ForGood(cannot_continue(self.origin(), ACCEPTED_LOSS))),
            Err(failure) => Ok(Some(Pass::Refused(Exit::Refused.because(format!(
                "the audit trail, which tells deleted records from lost ones, cannot be read: {}",
                failure.message
            ))))),
        }
    }

    /// Stores pages of one pass as the next link. The pass after it goes on at `cursor`. If they make the pass whole,
    /// `complete_to` is when that began. It returns how the pass ends, if it cannot go on.
    async fn store(
        &mut self,
        mut pages: Vec<ChangePage>,
        mut cursor: Vec<u8>,
        mut complete_to: Option<SystemTime>,
    ) -> std::result::Result<Option<Pass>, Stop> {
        let Link { origin, number, point, .. } = self.tip.link;
        let of_users = pages.iter().filter(|page| !page.is_reserved()).flat_map(|page| &page.replaced);
        let unexplained = range_set(of_users.filter(|range| !is_one_key(range)));
        if let Some(end) = self.look(unexplained.iter().next().is_some()).await? {
            return Ok(Some(end));
        }
        self.is_outdated = true;
        if let Some(places) = self.rewound.take() {
            self.observer.handle_rewind(places);
        }
        // Keys that are read anew report no deletes. So once all have been, the next pass takes them up where they were.
        let rewound = complete_to.map(|_| self.observer.take_rewound()).unwrap_or_default();
        if !rewound.is_empty() {
            let mut earlier = decode(&cursor).map_err(Stop::ForGood)?;
            rewound.iter().for_each(|(keys, since)| earlier.go_back_to(keys, *since));
            (cursor, complete_to) = (earlier.encode(), None);
        }
        let point = Point { complete_to: complete_to.unwrap_or(point.complete_to), ended: SystemTime::now() };
        let mut causes = self.observer.explain(&unexplained, point.ended);
        reported::add_causes(&mut causes, &pages);
        let is_reported = self.tip.link.reported.is_some()
            || complete_to.is_some() && self.is_all_reported && self.observer.relieve();
        let reported = if is_reported { Some(self.report(&pages, &cursor).await) } else { None };
        let link = Link {
            origin,
            number: number + 1,
            point,
            cursor,
            reported,
            replaced: pages.iter_mut().flat_map(|page| page.replaced.drain(..)).collect(),
            parts: Vec::new(),
            causes,
            watch: self.observer.watch.clone(),
        };
        pages.sort_by(|a, b| a.entries().next().cmp(&b.entries().next()));
        let records = pages.iter().flat_map(ChangePage::entries).map(|(key, value, revision)| Stored {
            key,
            value,
            revision,
        });
        if !self
            .tip
            .append(link, &divide_records(records, LINK_PART_BYTES, origin), self.crew)
            .map_err(Stop::Store)?
        {
            return Ok(Some(Pass::Outdated));
        }
        (self.is_outdated, self.was_whole) = (false, complete_to.is_some());
        self.added.records += self.tip.link.parts.iter().map(|part| part.entry.records).sum::<u64>();
        self.added.bytes += self.tip.link.parts.iter().map(|part| part.entry.bytes).sum::<u64>();
        Ok((!rewound.is_empty()).then_some(Pass::Outdated))
    }

    /// Returns what the cluster reports for the next link, which has these pages and this cursor.
    async fn report(&self, pages: &[ChangePage], cursor: &[u8]) -> Reported {
        let last = &self.tip.link;
        let has_terms = last.reported.as_ref().is_some_and(|reported| reported.terms.is_some());
        let terms = terms::ask(cursor, has_terms.then_some(&last.cursor), &self.fleet).await;
        Reported { terms: Some(terms), ..reported::expiry_after(last, pages) }
    }
}

pub fn decode(cursor: &[u8]) -> Result<Cursor> {
    Cursor::decode(cursor).map_err(|damaged| Exit::BadInput.because(format!("{damaged}.")))
}

/// Puts an error of the feed into words. The feed's own advice, to discard one's copy, is wrong for a backup.
pub fn explain(origin: Origin, error: Error) -> Failure {
    match error {
        Error::Refused { kind: Some(FailureKind::RolledBack), .. } => Failure {
            exit: Exit::Refused,
            ..cannot_continue(
                origin,
                "the cluster has gone back in time, and the backup may have the only copy of some writes",
            )
        },
        error if error.is_stale_cursor() => cannot_continue(origin, ACCEPTED_LOSS),
        error => Crew::failure(error),
    }
}

fn cannot_continue(origin: Origin, obstacle: &str) -> Failure {
    Exit::BadInput.because(format!(
        "the {origin} cannot be continued: {obstacle}. Keep it, and begin a new one elsewhere."
    ))
}
