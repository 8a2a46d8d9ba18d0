//! Continuing a backup from the change feed.
//!
//! A *pass* asks about each key once. If nothing was held back, the backup then has every write that was acknowledged before the
//! pass began. A long pass is stored as several links, so an interrupted one loses little.

use std::time::{Duration, Instant, SystemTime};

use rightlink_census::Census;
use rightlink_client::{Client, Error, Feed, ScanKey, Until, Update};
use rightlink_wire::ChangePage;

use crate::archive::chain::{Chain, Link, Point};
use crate::archive::layers::{LINK_PART_BYTES, divide_records};
use crate::archive::{Archive, Origin};
use crate::crew::Crew;
use crate::failure::{Exit, Failure, Result};
use crate::output::note;
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::target::Target;

/// A link ends with the page that reaches this size.
const LINK_BYTES: usize = 128 << 20;
/// How often `--follow` begins a pass.
const INTERVAL: Duration = Duration::from_secs(5);
/// Each report makes an edition of the roster, which goes to every machine.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The keys and values that have been stored.
#[derive(Clone, Copy, Default)]
pub struct Added {
    pub records: u64,
    pub bytes: u64,
}

pub struct Linker<'a> {
    chain: Chain,
    cursor: Vec<u8>,
    complete_to: SystemTime,
    added: Added,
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
        let chain = Chain::open(archive)?;
        let Link { origin, cursor, point, .. } = chain.last_link()?;
        let obstacle = if origin.cluster != census.roster.cluster {
            "that is another cluster"
        } else if cursor.is_empty() {
            "it was made before the cluster's upgrade was finalized"
        } else if !chain.gaps().is_empty() {
            "it is partial"
        } else {
            return Ok(Linker {
                chain,
                cursor,
                complete_to: point.complete_to,
                added: Added::default(),
                target,
                crew,
            });
        };
        Err(cannot_continue(origin, obstacle))
    }

    pub fn origin(&self) -> Origin {
        self.chain.base.origin
    }

    pub fn complete_to(&self) -> SystemTime {
        self.complete_to
    }

    /// Makes passes until one is whole, or until an outage has lasted for too long.
    pub fn catch_up(&mut self) -> Result<Added> {
        let progress = Progress::begin("Copying what has changed", None);
        block_on(async {
            let (client, mut give_up_at) = (self.target.client().await?, None);
            while let Some(outage) = self.pass(&client, Some(&progress)).await? {
                if Instant::now() >= *give_up_at.get_or_insert(Instant::now() + self.crew.patience()) {
                    return Err(outage.and(
                        "The other changes are stored. Run the same command again, and it goes on from here.",
                    ));
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Ok(self.added)
        })
    }

    /// Makes passes for as long as it can, through any outage of the cluster. It calls `report` now and then.
    pub fn follow(&mut self, report: impl Fn() + Sync) -> Result {
        note(format!("Following the cluster, to continue the {}.", self.origin()));
        std::thread::scope(|scope| {
            block_on(async {
                let (client, mut was_whole, mut report_at) =
                    (self.target.client().await?, true, Instant::now());
                let mut ticks = tokio::time::interval(INTERVAL);
                ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
                loop {
                    ticks.tick().await;
                    let outage = self.pass(&client, None).await?;
                    match &outage {
                        Some(outage) if was_whole => {
                            note(format!("Waiting: {} The other keys are still backed up.", outage.message))
                        }
                        None if !was_whole => note("All keys are backed up again."),
                        _ => {}
                    }
                    was_whole = outage.is_none();
                    if was_whole && Instant::now() >= report_at {
                        report_at = Instant::now() + REPORT_INTERVAL;
                        scope.spawn(&report);
                    }
                }
            })
        })
    }

    /// Returns why some keys were held back, if any were.
    async fn pass(&mut self, client: &Client, progress: Option<&Progress>) -> Result<Option<Failure>> {
        let (began, keys) = (SystemTime::now(), self.chain.keys.clone());
        let feed = client.changes(
            &keys.low,
            keys.high.key().map(|high| &high[..]),
            Some(&self.cursor),
            Until::CaughtUp,
        );
        let (mut feed, mut pages, mut bytes, mut outage) = (feed?, Vec::new(), 0, None);
        let mut give_up_at = Instant::now() + INTERVAL;
        // A range that is down may be refused a leaf at a time, and must not keep the others' changes from being stored.
        while (outage.is_none() || Instant::now() < give_up_at)
            && let Some(update) = feed.next_update().await.map_err(|error| self.explain(error))?
        {
            if matches!(update, Update::Page(_)) {
                give_up_at = Instant::now() + INTERVAL;
            }
            match update {
                Update::Page(page) if page.is_empty() => {}
                Update::Page(page) => {
                    progress.iter().for_each(|progress| progress.advance(0, page.records.len() as u64));
                    bytes += page.bytes();
                    pages.push(*page);
                }
                Update::HeldBack { keys, error } => {
                    let problem =
                        format!("{} cannot be read: {}.", ScanKey::show_range(&keys), error.reason());
                    outage.get_or_insert(Exit::Refused.because(problem));
                }
            }
            if bytes >= LINK_BYTES {
                self.store(std::mem::take(&mut pages), &feed)?;
                bytes = 0;
            }
        }
        if outage.is_none() {
            self.complete_to = began;
        }
        if outage.is_none() || !pages.is_empty() {
            self.store(pages, &feed)?;
        }
        Ok(outage)
    }

    /// Stores pages of one pass as the next link. They are all that `feed` has given since the last.
    fn store(&mut self, mut pages: Vec<ChangePage>, feed: &Feed) -> Result {
        let (origin, number) = (self.origin(), self.chain.last + 1);
        let point = Point { complete_to: self.complete_to, ended: SystemTime::now() };
        pages.sort_by(|a, b| a.entries().next().cmp(&b.entries().next()));
        let records = pages.iter().flat_map(ChangePage::entries).map(|(key, value, _)| (key, value));
        let parts = divide_records(records, LINK_PART_BYTES, origin);
        let mut parts = self.crew.work_offline(&parts, |part| self.chain.archive.write_part(number, part))?;
        parts.sort_by(|a, b| a.entry.fences.low.cmp(&b.entry.fences.low));
        let replaced = pages.into_iter().flat_map(|page| page.replaced).collect();
        let link = Link { origin, number, point, cursor: feed.cursor(), replaced, parts };
        self.chain.append(&link)?;
        self.added.records += link.parts.iter().map(|part| part.entry.records).sum::<u64>();
        self.added.bytes += link.parts.iter().map(|part| part.entry.bytes).sum::<u64>();
        self.cursor = link.cursor;
        Ok(())
    }

    fn explain(&self, error: Error) -> Failure {
        match error.is_stale_cursor() {
            true => cannot_continue(
                self.origin(),
                "the cluster has accepted a loss since, and the backup may have writes that it lacks",
            ),
            false => Crew::failure(error),
        }
    }
}

fn cannot_continue(origin: Origin, obstacle: &str) -> Failure {
    Exit::BadInput.because(format!(
        "the {origin} cannot be continued: {obstacle}. Keep it, and begin a new one elsewhere."
    ))
}
