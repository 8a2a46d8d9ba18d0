//! Continuing a backup from the change feed.
//!
//! A *pass* asks about each key once. If nothing was held back, the backup then has every write that was acknowledged before the
//! pass began. A long pass is stored as several links, so an interrupted one loses little.
//!
//! A pass reads at a snapshot, so the backup then has exactly the records of that. It does without while a range is down, or if the
//! snapshot's history is dropped, since the changes matter more.

use std::time::{Duration, Instant, SystemTime};

use rightlink_census::fleet::CurrentRoster;
use rightlink_census::ranges::show_all;
use rightlink_census::{Census, Fleet};
use rightlink_client::{Client, Error, FailureKind, Reason, Until, Update};
use rightlink_protocol::Format;
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Roster;
use rightlink_tree::Fences;
use rightlink_wire::ChangePage;

use super::follow::INTERVAL;
use super::headway::Headway;
use super::hold::Hold;
use super::{catalogue, reported};
use crate::archive::Archive;
use crate::archive::chain::{Link, Point};
use crate::archive::layers::{LINK_PART_BYTES, divide_records};
use crate::archive::removals::Exceptions;
use crate::archive::revocations::Revocations;
use crate::archive::tables::Tables;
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
pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A refusal comes only after a timeout. The keys that follow the first have at least this long to be answered.
const GRACE: Duration = Duration::from_secs(1);
/// After so many snapshots during whose opening a table was made or dropped, a pass does without.
const SNAPSHOT_ATTEMPTS: usize = 8;
const ACCEPTED_LOSS: &str =
    "the cluster has accepted a loss since, and the backup may have writes that it lacks";
const FORGOTTEN: &str = "the cluster has forgotten changes that it lacks. Either scans have expired while it had no hold in force, or \
    there were too many deletes for it to list those of expired scans. Its points stay as they are";
const UNREPORTED: &str = "the cluster does not say why records have gone. Upgrade its machines and proxies.";

/// The keys and values that have been stored.
#[derive(Clone, Copy, Default)]
pub struct Added {
    pub records: u64,
    pub bytes: u64,
    /// Some keys or ranges were emptied.
    pub has_deletes: bool,
}

/// How a pass ended.
pub enum Pass {
    Whole,
    /// Some keys were held back, and the changes of the others are stored.
    Partial(Failure),
    /// The cluster gave nothing that could be stored.
    Refused(Failure),
    /// It must be made again, since another command has changed the backup.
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
    /// The keys that passes have found held back. A pass may end among those, and the next must get further.
    held_back: Vec<Fences>,
    /// Only a command that may give up keeps this.
    headway: Option<Headway>,
    /// The latest that it has seen.
    roster: Roster,
    /// Whether it only ends a full copy, which need not have what expires meanwhile.
    pub ends_copy: bool,
    /// Whether that has expired since the last link.
    has_missed_expired: bool,
    hold: Hold,
    /// Whether the cluster has been counting on this backup: it had a hold, or this command has added to it.
    is_continued: bool,
    /// Whether the roster's group failed to confirm `roster`. Records are then stored, but no pass is whole.
    is_roster_in_doubt: bool,
    /// Whether it ends a full copy for which the operator has accepted that.
    pub may_be_partial: bool,
    /// Whether it has asked for its hold, so that what the cluster forgets from now on may count against the backup.
    has_asked_for_hold: bool,
    /// Whether that was so as this pass began, and every page has said what has been forgotten.
    becomes_exact: bool,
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
        } else if tip.link.reported.is_none() || tip.link.watch.is_some() {
            "it does not know which records the cluster removed before format 9"
        } else if !tip.chain.gaps().is_empty() {
            "it is partial"
        } else {
            let hold = Hold::of(tip.link.origin, &tip.chain.keys);
            return Ok(Linker {
                tip,
                is_outdated: false,
                held_back: Vec::new(),
                headway: None,
                roster: census.roster.clone(),
                is_roster_in_doubt: false,
                may_be_partial: false,
                ends_copy: false,
                has_missed_expired: false,
                is_continued: hold.is_in(&census.roster),
                hold,
                has_asked_for_hold: false,
                becomes_exact: false,
                added: Added::default(),
                fleet: target.fleet()?,
                target,
                crew,
            });
        };
        Err(cannot_continue(tip.link.origin, obstacle))
    }

    pub fn origin(&self) -> Origin {
        self.tip.link.origin
    }

    /// Says so if expiry had not been waiting for the backup when this census was taken.
    pub fn warn_of_lapse(&self, census: &Census) {
        if self.tip.link.exceptions.is_some() {
            self.hold.warn_of_lapse(census);
        }
    }

    pub fn claim(&self) -> Claim {
        Claim::of(&self.tip.chain, &self.tip.link)
    }

    /// Makes passes until one is whole, or until an outage has kept them from getting further for too long. It moves the backup's hold
    /// along if that `holds`.
    pub fn catch_up(&mut self, holds: bool) -> Result<Added> {
        let progress = Progress::begin("Copying what has changed", None);
        block_on(async {
            let (client, mut give_up_at) = (self.target.client().await?, None);
            // Of two whole passes that other commands end meanwhile, the second began after this command did, and so will do.
            let mut whole_passes = vec![self.tip.link.point.complete_to];
            self.headway = Some(Headway::default());
            if holds {
                self.hold.prepare(Some(&decode(&self.tip.link.cursor)?), &client, &self.roster).await;
                self.has_asked_for_hold = true;
            }
            while whole_passes.len() <= 2 {
                match self.pass(&client, Some(&progress)).await {
                    // It had to do without a snapshot, as after an outage, and the next may not.
                    Ok(Pass::Whole) if self.roster.format() >= Format::V10 && !self.claim().is_consistent => {
                    }
                    Ok(Pass::Whole) => break,
                    Ok(Pass::Outdated) => {}
                    Ok(Pass::Partial(outage) | Pass::Refused(outage)) => {
                        if self.headway.as_mut().is_some_and(|it| it.has_got_further(&self.held_back)) {
                            give_up_at = None;
                        }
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
            if holds {
                self.advance_hold(&client).await;
            }
            Ok(self.added)
        })
    }

    /// Moves the backup's hold to its last link.
    pub async fn advance_hold(&mut self, client: &Client) {
        if let Ok(cursor) = decode(&self.tip.link.cursor) {
            self.hold.advance(&cursor, client, &self.roster).await;
            self.has_asked_for_hold = self.roster.format() >= Format::V10;
        }
    }

    pub async fn pass(
        &mut self,
        client: &Client,
        progress: Option<&Progress>,
    ) -> std::result::Result<Pass, Stop> {
        self.take_place()?;
        self.becomes_exact = self.has_asked_for_hold;
        let began = SystemTime::now();
        if let Some(at_snapshot) = self.open_snapshot(client).await? {
            match self.read(&at_snapshot, began, true, progress).await {
                Err(Stop::ForGood(Failure { why: Reason::SnapshotTooOld | Reason::SnapshotGap, .. })) => {}
                pass => {
                    if pass.is_ok() {
                        at_snapshot.release_own_snapshot().await;
                    }
                    return pass;
                }
            }
        }
        self.read(client, began, false, progress).await
    }

    /// Returns a client that reads at a new snapshot, if there can be one. Its roster then has the tables of that snapshot, since it has
    /// those of an earlier roster and was read afterwards.
    async fn open_snapshot(&mut self, client: &Client) -> std::result::Result<Option<Client>, Stop> {
        if self.roster.format() < Format::V10 || !self.held_back.is_empty() {
            return Ok(None);
        }
        for _ in 0..SNAPSHOT_ATTEMPTS {
            let Ok(at_snapshot) = client.at_own_snapshot(&self.tip.chain.keys).await else { break };
            let Ok(current) = catalogue::current(&self.fleet, &self.roster, 0).await else { break };
            let is_unchanged = catalogue::is_unchanged(&self.roster, &current.roster);
            self.take_roster(current)?;
            if is_unchanged {
                return Ok(Some(at_snapshot));
            }
            at_snapshot.release_own_snapshot().await;
        }
        Ok(None)
    }

    /// Reads and stores the changes of a pass.
    async fn read(
        &mut self,
        client: &Client,
        began: SystemTime,
        is_at_snapshot: bool,
        progress: Option<&Progress>,
    ) -> std::result::Result<Pass, Stop> {
        let (keys, origin) = (self.tip.chain.keys.clone(), self.origin());
        let refused = |error| Stop::ForGood(explain(origin, error));
        let to = keys.high.key().map(|high| &high[..]);
        let mut feed =
            client.changes(&keys.low, to, Some(&self.tip.link.cursor), Until::CaughtUp).map_err(refused)?;
        feed.set_apart(&self.held_back, rand::random());
        let (mut pages, mut bytes, mut outage, mut has_read) = (Vec::new(), 0, None, false);
        let mut give_up_at = Instant::now() + INTERVAL;
        // A range that is down may be refused a leaf at a time, and must not keep the others' changes from being stored.
        while outage.is_none() || Instant::now() < give_up_at {
            let update = feed.next_update().await;
            // It may have taken a hold since the recovery, and expiry would wait for that in vain.
            if update.as_ref().is_err_and(Error::is_stale_cursor)
                && !self.hold.has_been_ended_in(&self.roster)
            {
                self.hold.release(client).await;
            }
            let Some(update) = update.map_err(refused)? else { break };
            let page = match update {
                Update::Page(page) => *page,
                Update::HeldBack { keys, error } => {
                    let keys = show_all([&keys], self.roster.tables()).join(", ");
                    let problem = format!("{keys} cannot be read: {}.", error.reason());
                    if outage.is_none() {
                        give_up_at = give_up_at.max(Instant::now() + GRACE);
                        outage = Some(Exit::Refused.because(problem));
                    }
                    continue;
                }
            };
            if let Err(failure) = catalogue::require_all_tables(&page) {
                return Ok(Pass::Refused(failure));
            }
            let is_exact = self.tip.link.exceptions.is_some();
            let ends_copy = self.ends_copy || self.tip.chain.is_unclosed_at(&self.tip.link);
            match page.removals.as_ref().map(|removals| removals.forgotten) {
                Some(Some(forgotten)) if is_exact && ends_copy => {
                    self.has_missed_expired |= forgotten.changes
                }
                Some(Some(forgotten)) if is_exact && forgotten.changes => return self.give_up(client).await,
                Some(_) if !is_exact && page.may_hide_delete() => return self.give_up(client).await,
                Some(Some(_)) => {}
                Some(None) if !is_exact => self.becomes_exact = false,
                _ => return Ok(Pass::Refused(Exit::Refused.because(UNREPORTED))),
            }
            self.headway.iter_mut().for_each(|headway| headway.note_read(feed.last_covered()));
            progress.iter().for_each(|progress| progress.advance(0, page.records.len() as u64));
            (bytes, has_read) = (bytes + page.bytes(), true);
            pages.extend(Some(page).filter(|page| {
                !page.is_empty() || page.removals.iter().any(|it| it.ranges().next().is_some())
            }));
            if bytes >= LINK_BYTES {
                match self.store(std::mem::take(&mut pages), feed.cursor(), None, is_at_snapshot).await? {
                    Some(end) => return Ok(end),
                    None => bytes = 0,
                }
            }
            give_up_at = Instant::now() + INTERVAL;
        }
        self.held_back = feed.held_back();
        let end = match outage {
            Some(_) if pages.is_empty() => None,
            _ => self.store(pages, feed.cursor(), outage.is_none().then_some(began), is_at_snapshot).await?,
        };
        Ok(end.or(outage.map(if has_read { Pass::Partial } else { Pass::Refused })).unwrap_or(Pass::Whole))
    }

    /// Ends a pass that has found changes forgotten.
    async fn give_up(&mut self, client: &Client) -> std::result::Result<Pass, Stop> {
        // Another command may have stored them, and moved the hold on.
        if Tip::open(&self.tip.chain.archive).map_err(Stop::Store)?.link.cursor != self.tip.link.cursor {
            self.is_outdated = true;
            return Ok(Pass::Outdated);
        }
        match self.is_continued {
            true => self.hold.mark_ended(client).await,
            false => self.hold.release(client).await,
        }
        Err(Stop::ForGood(cannot_continue(self.origin(), FORGOTTEN)))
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
            (self.tip, self.is_outdated) = (tip, false);
        }
        archive.lock().map_err(Stop::Store)
    }

    /// Also points `fleet` at the machines that the cluster has now, since those that the command was given may leave.
    fn take_roster(
        &mut self,
        CurrentRoster { roster, is_in_doubt }: CurrentRoster,
    ) -> std::result::Result<(), Stop> {
        let named = self.target.fleet().map_err(Stop::ForGood)?;
        let listed = roster.machines.keys().filter_map(|&machine| roster.address_of(machine).cloned());
        let seeds = named.seeds().iter().cloned().chain(listed).collect();
        (self.fleet, self.roster, self.is_roster_in_doubt) = (named.through(seeds), roster, is_in_doubt);
        Ok(())
    }

    /// Stores pages of one pass as the next link. The pass after it goes on at `cursor`. If they make the pass whole,
    /// `complete_to` is when that began. It returns how the pass ends, if it cannot go on.
    async fn store(
        &mut self,
        mut pages: Vec<ChangePage>,
        cursor: Vec<u8>,
        complete_to: Option<SystemTime>,
        is_at_snapshot: bool,
    ) -> std::result::Result<Option<Pass>, Stop> {
        let Link { origin, number, point, .. } = self.tip.link;
        let last_table = pages.iter().map(catalogue::last_table_in).max().unwrap_or(0);
        // A snapshot's roster can be too old only if its group did not confirm it.
        let is_of_snapshot = is_at_snapshot && last_table <= self.roster.tables().last_number();
        if !is_of_snapshot {
            match catalogue::current(&self.fleet, &self.roster, last_table).await {
                Ok(current) => self.take_roster(current)?,
                Err(failure) => return Ok(Some(Pass::Refused(failure))),
            }
        }
        let doubt = complete_to
            .filter(|_| self.is_roster_in_doubt && !self.may_be_partial)
            .map(|_| Pass::Partial(catalogue::unconfirmed()));
        let has_news = |page: &ChangePage| {
            !page.records.is_empty() || page.removals.iter().any(|it| !it.deleted.is_empty())
        };
        if doubt.is_some() && !pages.iter().any(has_news) {
            return Ok(doubt);
        }
        let credentials = self.target.credentials().map_err(Stop::ForGood)?;
        self.is_outdated = true;
        let point = Point {
            complete_to: complete_to.filter(|_| doubt.is_none()).unwrap_or(point.complete_to),
            ended: SystemTime::now(),
        };
        let (causes, reported) = (reported::causes(&pages), reported::expiry_after(&self.tip.link, &pages));
        let first = (self.becomes_exact && complete_to.is_some())
            .then_some(Exceptions { dated_before: reported.expired_before, has_given_up: false });
        let exceptions = self.tip.link.exceptions.or(first);
        let exceptions = exceptions.map(|it| Exceptions {
            dated_before: it.dated_before.max(reported.expired_before.filter(|_| self.has_missed_expired)),
            has_given_up: it.has_given_up || !causes.spared.is_empty(),
        });
        let tables = Tables::latest(self.tip.link.tables.clone().into_iter().chain(Tables::of(&self.roster)));
        let missed = tables.as_ref().filter(|_| self.has_missed_expired);
        let missed = missed.and_then(|tables| tables.latest_horizon(&self.tip.chain.keys, point.ended));
        let link = Link {
            revocations: Revocations::of(&self.roster, credentials.as_ref()),
            tables,
            tables_expired_before: self.tip.link.tables_expired_before.max(missed),
            consistent_at: if is_of_snapshot && complete_to.is_some() {
                Some(point.ended)
            } else {
                self.tip.link.consistent_at
            },
            exceptions,
            origin,
            number: number + 1,
            point,
            cursor,
            reported: Some(reported),
            replaced: pages.iter_mut().flat_map(|page| page.replaced.drain(..)).collect(),
            parts: Vec::new(),
            causes,
            watch: None,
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
        (self.is_outdated, self.has_missed_expired, self.is_continued) = (false, false, true);
        crate::vigil::note_progress();
        self.added.has_deletes |= !self.tip.link.replaced.is_empty();
        self.added.records += self.tip.link.parts.iter().map(|part| part.entry.records).sum::<u64>();
        self.added.bytes += self.tip.link.parts.iter().map(|part| part.entry.bytes).sum::<u64>();
        Ok(doubt)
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
