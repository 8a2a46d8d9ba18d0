//! One life of the disk: a start, a workload, and a crash.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use rightlink_disk::fs::Call;
use rightlink_disk::{Disk, DiskError, Options};
use rightlink_protocol::Format;
use rightlink_protocol::storage::segment::{PartRequest, Share};
use rightlink_protocol::storage::*;
use rightlink_tree::{LeafLimits, Point};

use super::faults::{Caller, Faults, Rule};
use super::marks::{MARK, WATERMARK};
use super::{DIR, World};
use crate::excerpts::is_answer;
use crate::rig::{mark, noise, page};

/// A disk that has room and is silent for this long is stuck.
const STUCK: Duration = Duration::from_secs(120);
/// A full disk may wait for ever. After this much silence it is given room, or it crashes.
const FULL_WAIT: Duration = Duration::from_millis(20);

const UPGRADE_AT: u64 = 40;

/// What the disk's threads tell the workload.
pub enum Notice {
    Disk(Result<DiskEvent, DiskError>),
    Stalled,
    Died,
}

/// The process has died, or must stop.
struct Ended;

type Step<T = ()> = Result<T, Ended>;

pub struct Life<'a> {
    world: &'a mut World,
    disk: Disk,
    notices: Receiver<Notice>,
    faults: Arc<Faults>,
    unanswered_reads: usize,
    is_stalled: bool,
}

impl Life<'_> {
    /// Starts the disk under these rules, checks what it finds, takes at most so many steps, and kills it.
    pub fn run(world: &mut World, rules: Vec<Rule>, steps: usize) {
        let (sender, notices) = mpsc::channel();
        let faults = Faults::install(&world.fs, rules, sender.clone());
        let mut options = Options { fs: Arc::new(world.fs.clone()), ..Options::default() };
        if world.has_marks {
            (options.mark_path, options.watermark_path) = (Some(MARK.into()), Some(WATERMARK.into()));
        }
        match Disk::open(DIR, options, move |event| drop(sender.send(Notice::Disk(event)))) {
            Ok((disk, found)) => {
                if world.has_marks {
                    world.check_marks(&found);
                }
                world.oracle.check_start(found);
                world.has_unrepaired_copy &=
                    !faults.failed().is_empty() || world.is_full || faults.has_died();
                disk.allow_directories(1000);
                let mut life = Life { world, disk, notices, faults, unanswered_reads: 0, is_stalled: false };
                // From format 10 on, the watermark is written beside the log. The first few lives are without that.
                let is_upgraded = life.world.has_marks && life.world.oracle.submitted >= UPGRADE_AT;
                if !is_upgraded || life.disk.raise_format(Format::V10).is_ok() {
                    let _ = life.work(steps);
                }
                life.kill();
            }
            Err(error) => {
                let has_cause = faults.has_died() || !faults.failed().is_empty() || world.is_full;
                assert!(has_cause, "a start failed for no reason: {error}");
                world.count("failed starts", 1);
            }
        }
    }

    fn work(&mut self, steps: usize) -> Step {
        // As a machine does, it logs something at every start.
        self.append(1)?;
        self.read(usize::MAX)?;
        for _ in 0..steps {
            match self.world.rng.u8(..100) {
                0..35 => self.append(1)?,
                35..42 => self.append(5)?,
                42..70 => self.store()?,
                70..82 => self.store_slowly()?,
                82..96 => self.read(4)?,
                96..99 => self.world.damage_device(),
                _ => self.world.fill(),
            }
        }
        Ok(())
    }

    fn kill(self) {
        let Life { world, disk, notices, faults, .. } = self;
        world.fs.halt();
        faults.release();
        drop(disk);
        // Whatever was confirmed counts, even if the machine never heard of it.
        for notice in notices.try_iter() {
            match notice {
                Notice::Disk(Ok(DiskEvent::Logged(seq))) => world.oracle.confirm_batches(seq.0),
                Notice::Disk(Ok(DiskEvent::Stored)) => world.oracle.confirm_write(),
                _ => {}
            }
        }
        // A mark that cannot be written is removed.
        world.must_find_mark &= !faults.failed().contains(&(Caller::Log, Call::Write));
        world.count("failed calls", faults.failed().len());
    }

    fn append(&mut self, batches: usize) -> Step {
        self.submit_batches(batches);
        self.wait_until(|life| life.world.oracle.logged == life.world.oracle.submitted)
    }

    fn submit_batches(&mut self, batches: usize) {
        let World { rng, oracle, .. } = self.world;
        for _ in 0..batches {
            let most = [300, 300, 5000, 5000, 20_000, 150_000][rng.usize(..6)];
            let bytes = noise(rng.u64(..), rng.usize(1..most));
            let seq = oracle.submit_batch(bytes.clone());
            self.disk.submit(DiskRequest::Append(LogBatch { seq: LogSeq(seq), bytes, mark: mark(seq) }));
        }
    }

    fn store(&mut self) -> Step {
        // A checkpoint may cover a batch that the log is still writing.
        let racing = usize::from(self.world.rng.u8(..6) == 0);
        self.submit_batches(racing);
        self.submit_write();
        self.wait_until(|life| !life.world.oracle.is_storing())?;
        self.append(0)
    }

    /// Holds the store somewhere in the middle of a write, while the log and reads go on.
    fn store_slowly(&mut self) -> Step {
        self.faults.stall_store(self.world.rng.u32(..25));
        self.submit_write();
        self.wait_until(|life| life.is_stalled || !life.world.oracle.is_storing())?;
        (0..self.world.rng.u8(1..6)).try_for_each(|_| self.append(1))?;
        self.read(3)?;
        if self.world.rng.u8(..4) == 0 {
            return Err(Ended);
        }
        self.faults.release();
        self.wait_until(|life| !life.world.oracle.is_storing())?;
        self.is_stalled = false;
        Ok(())
    }

    fn submit_write(&mut self) {
        let World { rng, oracle, last_page, largest_row, .. } = self.world;
        let mut write = StoreWrite { is_copied: last_page.is_multiple_of(3), ..StoreWrite::default() };
        for _ in 0..rng.u8(..6) {
            *last_page += 1;
            write.pages.push((PageId(*last_page), Arc::new(page(*last_page))));
            write.leaves.extend((*last_page % 6 == 1).then_some(PageId(*last_page)));
            write
                .segments
                .extend(segment_limits(PageId(*last_page)).map(|limits| (PageId(*last_page), limits)));
        }
        if rng.u8(..4) > 0 {
            write.free = oracle.readable_pages().into_iter().filter(|_| rng.u8(..4) == 0).collect();
            for _ in 0..rng.u8(..8) {
                let row = (rng.u8(..4) > 0).then(|| noise(rng.u64(..), rng.usize(..*largest_row)).to_vec());
                write.rows.push((vec![rng.u8(..40)], row));
            }
            write.covers = (rng.u8(..4) > 0).then_some(LogSeq(oracle.submitted));
        }
        oracle.submit_write(&write);
        self.disk.submit(DiskRequest::Store(write));
        // It goes on beside whatever follows.
        if last_page.is_multiple_of(16) {
            self.disk.submit(DiskRequest::Wipe(*last_page));
        }
    }

    fn read(&mut self, most: usize) -> Step {
        let mut pages = self.world.oracle.readable_pages();
        self.world.rng.shuffle(&mut pages);
        for id in pages.into_iter().take(most) {
            self.disk.submit(match self.world.rng.bool() {
                true if id.0 % 2 == 0 => DiskRequest::ReadParts(id, some_parts()),
                true if id.0 % 4 == 1 => DiskRequest::ReadExcerpts(id, vec![some_excerpt(id)]),
                true => DiskRequest::Read(id),
                false if id.0 % 5 == 0 => DiskRequest::Scrub(id),
                false => DiskRequest::Verify(id),
            });
            self.unanswered_reads += 1;
        }
        self.wait_until(|life| life.unanswered_reads == 0)
    }

    fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Step {
        while !is_done(self) {
            match self.notices.recv_timeout(if self.world.is_full { FULL_WAIT } else { STUCK }) {
                Ok(notice) => self.handle(notice)?,
                Err(_) => {
                    assert!(self.world.is_full, "the disk is stuck");
                    self.world.count("waits for room", 1);
                    if self.world.crashes_when_full {
                        return Err(Ended);
                    }
                    self.world.make_room();
                }
            }
        }
        Ok(())
    }

    /// `is_right` is `None` if the read failed.
    fn judge_read(&mut self, id: PageId, is_right: Option<bool>) {
        self.unanswered_reads -= 1;
        match is_right {
            Some(is_right) => assert!(is_right, "a page was read wrongly: {id:?}"),
            None if self.faults.has_died()
                || self.faults.failed().contains(&(Caller::Reader, Call::Read)) => {}
            None => self.world.note_lost_page(id),
        }
    }

    fn handle(&mut self, notice: Notice) -> Step {
        match notice {
            Notice::Died => return Err(Ended),
            Notice::Stalled => self.is_stalled = true,
            Notice::Disk(Err(error)) => {
                let has_cause = self.faults.failed().iter().any(|&(_, call)| call != Call::Read);
                assert!(
                    has_cause || self.faults.has_died(),
                    "the disk stopped, though it could write: {error}"
                );
                self.world.count("stops after an error", 1);
                return Err(Ended);
            }
            Notice::Disk(Ok(DiskEvent::Logged(seq))) => self.world.oracle.confirm_batches(seq.0),
            Notice::Disk(Ok(DiskEvent::Stored)) => self.world.oracle.confirm_write(),
            Notice::Disk(Ok(DiskEvent::Read(id, records))) => {
                self.judge_read(id, records.map(|records| records == page(id.0)))
            }
            Notice::Disk(Ok(DiskEvent::Parts(id, parts))) => {
                let expected = segment::parts(&page(id.0), segment_limits(id), &some_parts());
                self.judge_read(id, parts.damaged.is_empty().then(|| parts == expected))
            }
            Notice::Disk(Ok(DiskEvent::Excerpts(id, parts))) => {
                self.judge_read(id, parts.map(|parts| is_answer(&parts[0], &some_excerpt(id), &page(id.0))))
            }
            Notice::Disk(Ok(DiskEvent::Scrubbed(id, is_sound))) => {
                self.judge_read(id, is_sound.then_some(true))
            }
            Notice::Disk(Ok(DiskEvent::Digested(..) | DiskEvent::Encoded(..) | DiskEvent::LaidOut(..))) => {
                unreachable!("none is asked for")
            }
            Notice::Disk(Ok(DiskEvent::Full(_) | DiskEvent::LogRoom { .. } | DiskEvent::LogUnlimited)) => {}
            Notice::Disk(Ok(DiskEvent::Wiped(_))) => self.world.count("wipes", 1),
        }
        Ok(())
    }
}

/// Every third page is written as a segment.
fn segment_limits(id: PageId) -> Option<LeafLimits> {
    id.0.is_multiple_of(3).then_some(LeafLimits { records: 20, bytes: usize::MAX })
}

fn some_excerpt(id: PageId) -> Excerpt {
    let page = page(id.0);
    let from = page.iter().nth(page.len() / 2).map(|record| record.key.into()).unwrap_or_default();
    Excerpt { from, share: Share { records: 5, of: page.len() }, until: None }
}

fn some_parts() -> Vec<PartRequest> {
    vec![PartRequest::new(Point::End, Share { records: 1, of: 4 })]
}
