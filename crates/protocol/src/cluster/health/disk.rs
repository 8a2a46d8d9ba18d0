//! How long work waits for this machine's disk, and whether the disk has failed.

use std::time::Duration;

use super::judge::{INEXCUSABLE_STALL, latency_limit};
use crate::Time;
use crate::base::condition::Symptom;
use crate::env::Env;

/// A burst is absorbed sooner than this. Checkpoints or reads that are behind for longer hold up requests.
const LASTING_BACKLOG: Duration = Duration::from_millis(200);
/// A log that is this far behind has stalled, whatever the other disks do.
const STALLED_LOG: Duration = Duration::from_millis(500);
/// A machine whose disk has stood still for this long is not ready.
const STOPPED: Duration = Duration::from_secs(1);
/// A disk has hung once it has finished no sync, or no read, for this long, or one read has been stuck for as long.
const HUNG: Duration = Duration::from_secs(5);
/// The same for a write to the page store, which may hold a whole checkpoint.
const HUNG_STORE: Duration = Duration::from_secs(30);
/// A peer's disk counts as slow from this delay on. A disk that is no slower than three times this is never accused.
const SLOW_COMPANY: Duration = Duration::from_millis(7);
/// No company excuses a delay of this much and so many times its own. Requests would time out before the averages had spoken.
const INEXCUSABLE: (Duration, u32) = (Duration::from_secs(1), 20);
/// The span of [`Company`]'s averages, and for how long one must stand out.
const AVERAGED: Duration = Duration::from_secs(5);

/// How far the disk has got with each kind of work.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskProgress {
    /// How long the log's batches have waited to be synced, however long ago the last one was.
    sync_time: Duration,
    /// They have waited so long, and so lately, that an election would be slow.
    is_swamped: bool,
    /// How long the oldest batch that is not yet synced has waited.
    sync_stall: Duration,
    /// For how long reads have been outstanding with none finished.
    read_stall: Duration,
    /// The same for writes to the page store.
    store_stall: Duration,
    /// For how long one read has been outstanding although later ones have finished.
    stuck_read: Duration,
    /// Checkpoints do not keep up with the log.
    is_behind: bool,
    /// Most of the latest reads have failed.
    fails_reads: bool,
}

impl DiskProgress {
    /// Reads the figures from the log and the page store.
    pub fn measure(is_behind: bool, env: &Env) -> DiskProgress {
        DiskProgress {
            sync_time: env.storage.log.sync_time(env.now),
            is_swamped: env.storage.log.is_swamped(env.now),
            sync_stall: env.storage.log.lag(env.now),
            read_stall: env.storage.pages.read_stall(env.now),
            store_stall: env.storage.pages.store_stall(env.now),
            stuck_read: env.storage.pages.stuck_for(env.now),
            is_behind,
            fails_reads: env.storage.pages.fails_reads(),
        }
    }
}

/// Tells a disk that is slow from disks that all are, as when they share a device.
///
/// Then each is by turns much slower than the others, for longer than a judge needs. So while two of its peers' disks are slow too,
/// a machine admits a delay of its own only once its average has stood out from theirs for seconds. Nothing excuses a disk
/// that has stopped while theirs go on.
#[derive(Default)]
pub struct Company {
    ticked_at: Time,
    /// Moving averages, of this machine's delay and of the second longest of its peers'.
    own: Duration,
    others: Duration,
    stands_out_since: Option<Time>,
    is_excused: bool,
}

impl Company {
    /// Takes this machine's disk, and the second longest and the longest of its peers' delays.
    pub fn tick(&mut self, now: Time, disk: &DiskMonitor, [others, longest]: [Duration; 2]) {
        let own = disk.expected_delay();
        let weight = (now - std::mem::replace(&mut self.ticked_at, now)).div_duration_f32(AVERAGED).min(1.0);
        let averaged =
            |average: Duration, latest: Duration| average.mul_f32(1.0 - weight) + latest.mul_f32(weight);
        (self.own, self.others) = (averaged(self.own, own), averaged(self.others, others));
        let stands_out = self.own > latency_limit(self.others, 1.0);
        self.stands_out_since = stands_out.then(|| self.stands_out_since.unwrap_or(now));
        let others = others.max(self.others);
        self.is_excused = others >= SLOW_COMPANY
            && own < INEXCUSABLE.0.max(INEXCUSABLE.1 * others)
            && disk.standstill() < latency_limit(longest.max(others), 1.0) + INEXCUSABLE_STALL
            && self.stands_out_since.is_none_or(|since| now - since < AVERAGED);
    }

    pub fn excuses(&self) -> bool {
        self.is_excused
    }
}

/// Turns the disk's progress into one delay, and into a fault if it makes none.
#[derive(Default)]
pub struct DiskMonitor {
    progress: DiskProgress,
    /// Since when checkpoints have been behind at every tick.
    behind_since: Option<Time>,
    /// For how long checkpoints or reads have been behind.
    backlog: Duration,
}

impl DiskMonitor {
    pub fn tick(&mut self, now: Time, progress: DiskProgress) {
        self.progress = progress;
        self.behind_since = progress.is_behind.then(|| self.behind_since.unwrap_or(now));
        self.backlog = (now - self.behind_since.unwrap_or(now)).max(progress.read_stall);
    }

    /// The longest that any work is waiting at this moment.
    pub fn delay(&self) -> Duration {
        self.progress.sync_stall.max(self.backlog)
    }

    /// For how long a sync, or every read, has been outstanding.
    pub fn stall(&self) -> Duration {
        self.progress.sync_stall.max(self.progress.read_stall)
    }

    /// The same, or for how long checkpoints have been behind with no write to the store finished.
    fn standstill(&self) -> Duration {
        self.stall().max(self.backlog.min(self.progress.store_stall))
    }

    /// How long work would probably wait if there were some.
    pub fn expected_delay(&self) -> Duration {
        self.progress.sync_time.max(self.backlog)
    }

    /// Whether a vote or an append would be synced soon.
    pub fn is_prompt(&self) -> bool {
        !self.progress.is_swamped && !self.is_stalled()
    }

    /// Whether the disk is further behind than a burst would leave it.
    pub fn is_stalled(&self) -> bool {
        self.backlog >= LASTING_BACKLOG || self.progress.sync_stall >= STALLED_LOG
    }

    /// Whether it has stood still for longer than any burst explains, although perhaps not yet for long enough to be a fault.
    pub fn has_stopped(&self) -> bool {
        self.standstill() >= STOPPED || self.progress.store_stall >= HUNG_STORE
    }

    pub fn has_hung_log(&self) -> bool {
        self.progress.sync_stall >= HUNG
    }

    /// How the disk has failed, if it has.
    pub fn fault(&self) -> Option<Symptom> {
        let DiskProgress { store_stall, stuck_read, fails_reads, .. } = self.progress;
        if self.stall().max(stuck_read) >= HUNG || store_stall >= HUNG_STORE {
            Some(Symptom::HungDisk)
        } else {
            fails_reads.then_some(Symptom::FailingReads)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Says whether a disk is excused that has made this progress for `lasting_ms`, beside peers with these delays.
    fn is_excused(progress: DiskProgress, lasting_ms: u64, others_ms: [u64; 2]) -> bool {
        let (mut disk, mut company) = (DiskMonitor::default(), Company::default());
        [0, lasting_ms].into_iter().for_each(|at| disk.tick(Time::ZERO + ms(at), progress));
        company.tick(Time::ZERO, &disk, others_ms.map(ms));
        company.excuses()
    }

    #[test]
    fn disks_that_are_a_little_slow_do_not_excuse_one_that_is_very_slow() {
        let syncs_take = |millis| DiskProgress { sync_time: ms(millis), ..DiskProgress::default() };
        assert!(is_excused(syncs_take(500), 0, [12; 2]) && is_excused(syncs_take(1500), 0, [200; 2]));
        assert!(!is_excused(syncs_take(1500), 0, [12; 2]));
    }

    /// Bug 788.
    #[test]
    fn a_disk_that_has_stopped_is_excused_only_while_another_has_too() {
        let (usual, stall) = (DiskProgress { sync_time: ms(8), ..DiskProgress::default() }, ms(300));
        for stopped in [
            DiskProgress { sync_stall: stall, ..usual },
            DiskProgress { read_stall: stall, ..usual },
            DiskProgress { store_stall: stall, is_behind: true, ..usual },
        ] {
            assert!(!is_excused(stopped, 300, [8, 8]) && is_excused(stopped, 300, [8, 200]), "{stopped:?}");
        }
        assert!(
            is_excused(DiskProgress { store_stall: stall, ..usual }, 300, [8, 8]),
            "a checkpoint may take long"
        );
    }
}
