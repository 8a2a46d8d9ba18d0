//! Taking a standby from one point of its backup to the next.
//!
//! 1. **Aim.** The roster takes the target, with its settings. So all followers work towards the same one.
//! 2. **Apply.** Each writes its share of the keys. Clients still read at the snapshot of the point before.
//! 3. **Reach.** Once all keys are done, a snapshot is opened, and the roster makes it the point. That begins the next turn.

use std::time::{Duration, Instant};

use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::past_lost_history;
use rightlink_protocol::roster::{self, BackupPoint, SiteChange};
use rightlink_tree::{Fences, Point, RangeSet};
use rightlink_wire::{TableId, index_keys};
use tokio::runtime::Runtime;

use super::apply::Applier;
use super::settings;
use super::trail::Trail;
use crate::archive::removals::range_set;
use crate::archive::shares::Share;
use crate::archive::view::Stack;
use crate::archive::{Archive, PART_BYTES};
use crate::commands::restore::revisions::{Floor, await_clocks};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::progress::Progress;
use crate::site::{self, Site};
use crate::target::Target;

/// A share waits for the others as long again as it took itself, and at least this long. Then it does their work too.
const LEAST_WAIT: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Follower<'a> {
    pub site: Site,
    pub trail: Trail,
    pub root: &'a Archive,
    pub share: Option<Share>,
    /// The generation from which a promotion takes over. One that was suspended must not go on in a later generation.
    pub generation: Option<u16>,
    pub runtime: &'a Runtime,
    pub target: &'a Target,
    pub crew: &'a Crew<'a>,
}

impl Follower<'_> {
    pub fn refresh(&mut self) -> Result {
        self.runtime.block_on(self.site.refresh())?;
        let site = self.site.roster.site();
        site.standby().map_or(Ok(()), |_| self.require_current(site.generation()))
    }

    fn require_current(&self, generation: u16) -> Result {
        match self.generation.is_some_and(|own| own < generation) {
            true => Err(Exit::BadInput.because("the sites have changed roles since this command began.")),
            false => Ok(()),
        }
    }

    pub fn change(&mut self, change: SiteChange) -> Result {
        self.runtime.block_on(self.site.change(change))
    }

    /// Returns the point that the standby has reached, if it is one of this backup and no other is under way.
    pub fn settled_point(&self) -> Option<&BackupPoint> {
        let roster = &self.site.roster;
        let follows = self.trail.is(&roster.site().standby()?.source);
        roster.reached().filter(|_| follows && roster.target().is_none()).map(|reached| &reached.point)
    }

    /// Takes one step, towards no later links than `limit`. It returns `false` if there is no point to go to.
    pub fn step(&mut self, limit: Option<&[u64]>) -> Result<bool> {
        let roster = &self.site.roster;
        if !roster.site().standby().is_some_and(|standby| self.trail.is(&standby.source)) {
            return Err(
                Exit::BadInput.because(format!("cluster {} no longer follows this backup.", roster.cluster))
            );
        }
        let from =
            roster.reached().map(|reached| reached.point.clone()).filter(|point| self.trail.continues(point));
        match (roster.target().cloned(), from) {
            (Some(target), _) if target.is_fill && self.trail.continues(&target.point) => {
                self.pursue(&target, None)?
            }
            (Some(target), Some(from)) if !target.is_fill => self.pursue(&target, Some(&from))?,
            (None, Some(from)) => {
                let Some(links) = self.trail.next(&from, limit, self.crew)? else { return Ok(false) };
                self.aim(&links, false)?;
            }
            // The links that it needs have been pruned, or a recovery may have lost some of its records.
            _ => return self.begin_fill(),
        }
        Ok(true)
    }

    /// Aims at the backup's last point, with every record to be compared. It returns `false` if the backup has no point yet.
    pub fn begin_fill(&mut self) -> Result<bool> {
        let ends = self.trail.ends()?;
        let Some((links, _)) = self.trail.last_point(&ends, None)? else { return Ok(false) };
        self.aim(&links, true).map(|()| true)
    }

    pub fn aim(&mut self, links: &[u64], is_fill: bool) -> Result {
        let ((point, link), roster) = (self.trail.describe(links)?, &self.site.roster);
        self.require_current(point.generation)?;
        let earlier = || Some(self.trail.describe(&self.settled_point()?.links).ok()?.1);
        let (settings, tables) =
            self.runtime.block_on(settings::to_match(&link, earlier, roster, self.target))?;
        // Clients may bring revisions of the first site, so this one must give out none of those.
        let theirs = Cursor::decode(&link.cursor).map(|cursor| cursor.furthest()).unwrap_or_default();
        if is_fill || roster.reached().is_none_or(|reached| reached.revision <= theirs) {
            let floor = Floor::past(past_lost_history(theirs), roster.format());
            self.runtime.block_on(await_clocks(roster, self.target, self.crew))?;
            self.runtime.block_on(floor.raise(&Fences::all(), &self.site.client, self.crew))?;
        }
        self.change(SiteChange::Aim { source: self.trail.source.clone(), point, is_fill, settings, tables })
    }

    /// Applies the links after the point `from`, or else the whole backup, and makes the target the standby's point.
    fn pursue(&mut self, target: &roster::Target, from: Option<&BackupPoint>) -> Result {
        let (turn, began) = (self.site.roster.turn(), Instant::now());
        if target.is_fill {
            // No write of an earlier turn may land after its keys have been compared.
            self.runtime.block_on(self.site.await_turn())?;
        }
        let mut done = range_set(&target.done);
        if let Some(share) = self.share.filter(|share| share.of > 1) {
            let keys = self.keys_of(share, target, from)?;
            if !keys.is_empty() && !done.encloses(&keys) {
                self.apply(&keys, target, from)?;
                // Another share's report may be the change that it sees, and its own is then only late.
                self.change(SiteChange::Report(keys.clone()))?;
                done.insert(&keys);
            }
            let deadline = Instant::now() + began.elapsed().max(LEAST_WAIT);
            while !done.encloses(&Fences::all()) && Instant::now() < deadline {
                std::thread::sleep(LOOK_AGAIN_AFTER);
                self.refresh()?;
                let Some(now) = self.site.roster.target().filter(|_| self.site.roster.turn() == turn) else {
                    return Ok(());
                };
                now.done.iter().for_each(|keys| done.insert(keys));
            }
        }
        let mut rest = range_set([&Fences::all()]);
        done.iter().for_each(|keys| rest.remove(&keys));
        // All that follows is for the turn of the target.
        if self.site.roster.turn() != turn {
            return Ok(());
        }
        rest.iter().try_for_each(|keys| self.apply(&keys, target, from))?;
        self.runtime.block_on(async {
            let snapshot = self.site.open_in_turn().await?;
            self.site.change(SiteChange::Reach(snapshot.id, snapshot.revision)).await?;
            // Another follower's may have become the point. Its own may too, as long as the turn lasts.
            if self.site.roster.turn() != turn && self.site.roster.mandate().point() != Some(snapshot.id) {
                site::release(&self.site.client, snapshot.id, snapshot.keys);
            }
            Ok(())
        })
    }

    /// Returns a share's keys, which have about as much of the work as each other's.
    fn keys_of(&self, share: Share, target: &roster::Target, from: Option<&BackupPoint>) -> Result<Fences> {
        let mut lows = Vec::new();
        for (index, chain) in self.trail.backup.0.iter().enumerate() {
            let last = chain.link(target.point.links[index])?;
            let parts =
                last.parts.iter().chain(from.is_none().then_some(&chain.base.parts).into_iter().flatten());
            lows.extend(parts.map(|part| part.entry.fences.low.clone()));
        }
        lows.sort();
        lows.dedup();
        Ok(share.keys(&lows))
    }

    fn apply(&self, keys: &Fences, target: &roster::Target, from: Option<&BackupPoint>) -> Result {
        let (roster, crew) = (&self.site.roster, self.crew);
        let mut stacks = Vec::new();
        for (index, chain) in self.trail.backup.0.iter().enumerate() {
            let Some(keys) = chain.keys.intersect(keys) else { continue };
            let first = from.map_or(chain.base.number, |from| from.links[index]) + 1;
            let links = chain.links_between(first, target.point.links[index], crew)?;
            stacks.push(match from {
                None => (Stack::new(chain, &links, keys.clone(), crew)?, range_set([&keys])),
                Some(_) if links.is_empty() => continue,
                Some(_) => {
                    let doubted =
                        links.iter().flat_map(|link| link.replaced.iter().chain(&link.causes.erased));
                    (Stack::without_base(chain, &links, keys, crew)?, range_set(doubted))
                }
            });
        }
        // A step of one second is still divided among all workers.
        let bytes: u64 = stacks.iter().map(|(stack, _)| stack.bytes()).sum();
        let piece_bytes = (bytes / crew.workers() as u64).min(PART_BYTES as u64);
        let mut pieces: Vec<(Fences, &Stack, &RangeSet)> = Vec::new();
        for (stack, doubted) in &stacks {
            let ranges = stack.ranges_of(piece_bytes);
            let ranges = ranges.iter().flat_map(|range| range.without(&index_keys()));
            pieces.extend(ranges.map(|range| (range, stack, doubted)));
        }
        let progress = target.is_fill.then(|| Progress::begin("Filling the standby", pieces.len() as u64));
        let applier = Applier { client: &self.site.client, turn: roster.turn(), crew };
        let apply = |(range, stack, doubted): &(Fences, &Stack, &RangeSet)| {
            let (part, spared) = stack.merge(range)?;
            // A backup keeps what has expired, and the records of tables that have been dropped. A standby does not.
            let spared = range_set(&spared);
            let is_gone = |key: &[u8]| {
                spared.covers(Point::At(key))
                    || TableId::of(key).is_some_and(|id| roster.tables().has_dropped(id))
            };
            let changes = part.records().filter_map(|(key, value)| match is_gone(key) {
                false => Some((key, Some(value))),
                true => (!doubted.covers(Point::At(key))).then_some((key, None)),
            });
            let changes = Vec::from_iter(changes);
            self.runtime.block_on(applier.apply(range, &changes, doubted, target.is_fill))?;
            crate::vigil::note_progress();
            progress.iter().for_each(|progress| progress.advance(1, changes.len() as u64));
            Ok(())
        };
        crew.work_offline(&pieces, apply).map(drop)
    }
}
