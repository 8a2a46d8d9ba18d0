//! Opening a snapshot for a client, in two rounds that each end when the keys of the groups that have answered [tile](tiling) its range.
//!
//! 1. **Collect.** Each group confirms its leader, and reports its counter. The snapshot's revision is well above them all, so it has
//!    every write that was acknowledged before it was asked for.
//! 2. **Pin.** Each group logs [the pin](crate::state::Pins), which takes its counter to that revision. So the snapshot has no write
//!    that begins after it is given.
//!
//! Writes go on throughout, and those that a group applies before its pin are in the snapshot. If a group uses up the margin meanwhile,
//! or dies between the rounds, the pin is released and both rounds begin again. Keeping, releasing and listing take one round.

mod tiling;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level, Revision};
use rightlink_wire::{
    Epoch, Failure, FailureKind, OpenSnapshot, Outcome, Snapshot, SnapshotId, SnapshotWish, Snapshots, Stamp,
};

use self::tiling::{Tiling, Verdict};
use crate::base::codec;
use crate::base::planted::planted;
use crate::env::{Context, Network};
use crate::message::query::Ask;
use crate::message::snapshots::{PinAsk, PinReport, PinStep};
use crate::roster::{Stage, is_roster_group};
use crate::routing::{Copies, Owner, PassId};
use crate::state::Pin;
use crate::{ClientId, Moment, Time};

/// A snapshot's revision is a multiple of this, and at least half of it above every counter. So snapshots that are opened together
/// mostly share their revision, and with it their history.
const LEAP: u64 = 1 << 20;
/// Leaps stop this far below the [ceiling](crate::roster::revision_base), which rises by a leap every 4 ms.
const BELOW_CEILING: u64 = 1 << 29;
/// The requests under way ask at most so many groups between them, and one party may have half of those requests.
const MOST_QUESTIONS: usize = 8192;
const MOST_REQUESTS: usize = 128;
/// A group that is still too busy to answer after this long counts as down, so that it keeps nobody from the other keys (Rule 5).
const PATIENCE: Duration = Duration::from_secs(1);
const GIVE_UP: Duration = Duration::from_secs(4);
/// A cluster in which expiry waits for no backup can still keep a snapshot for so long.
const ALWAYS_ALLOWED: Duration = Duration::from_secs(3600);
/// How many of the copies' runs are looked through for the groups of a range. With more, all groups are asked.
const MOST_RUNS: usize = 4096;

#[derive(Default)]
pub struct SnapshotRounds {
    last_pass: PassId,
    /// By the pass that each is in or waits for.
    active: BTreeMap<PassId, Request>,
}

struct Request {
    /// Nobody awaits the release of a pin that was given up.
    asker: Option<(ClientId, u64)>,
    keys: Fences,
    /// For how long the snapshot is to be kept.
    keep: Duration,
    began: Time,
    /// How often the rounds have begun again.
    restarts: u32,
    step: PinStep,
    tiling: Tiling,
    progress: Progress,
    /// What the groups have reported in this round.
    last_revision: Revision,
    last_table: u32,
    pins: BTreeMap<SnapshotId, Pin>,
    is_late: bool,
    /// Why the last search that failed did so.
    trouble: Option<Failure>,
}

enum Progress {
    Due(Time),
    /// So many of the pass's searches have not ended.
    Awaiting(usize),
}

impl SnapshotRounds {
    pub fn begin(&mut self, asker: (ClientId, u64), request: &Snapshots, env: &mut Network) {
        let (step, keep) = match request.wish {
            SnapshotWish::Open(keep) => (PinStep::Collect, keep),
            SnapshotWish::Keep(id, keep) => {
                (PinStep::Keep(id, (!keep.is_zero()).then(|| after(keep, env))), keep)
            }
            SnapshotWish::List => (PinStep::List, Duration::ZERO),
        };
        let longest = env.roster.max_hold().max(ALWAYS_ALLOWED);
        if keep > longest {
            let seconds = longest.as_secs();
            let reason =
                format!("a snapshot can be kept for at most {seconds} s. Raise the setting max-hold");
            return env.reply(asker.0, asker.1, Outcome::failed(FailureKind::Invalid, reason));
        }
        let most = MOST_REQUESTS.min(MOST_QUESTIONS.div_ceil(env.roster.groups.len()));
        let askers = self.active.values().filter_map(|other| other.asker);
        let own = askers.filter(|(client, _)| client.party() == asker.0.party()).count();
        if self.active.len() >= most || own >= most.div_ceil(2) {
            let reason = "this machine is opening as many snapshots as it can";
            return env.reply(asker.0, asker.1, Outcome::failed(FailureKind::Busy, reason));
        }
        let request = Request::new(Some(asker), request.keys(), step, keep, env);
        self.schedule(request, Duration::ZERO, env);
    }

    /// Gives the request a new pass, so that late answers to the last one find nothing.
    fn schedule(&mut self, request: Request, pause: Duration, env: &mut Network) {
        self.last_pass.0 += 1;
        self.active.insert(self.last_pass, Request { progress: Progress::Due(env.now + pause), ..request });
        env.wake_at(env.now + pause);
    }

    /// Returns the searches of the passes that are due.
    pub fn poll(&mut self, copies: &Copies, env: &mut Network) -> Vec<(Owner, Ask)> {
        let mut searches = Vec::new();
        for (&pass, request) in &mut self.active {
            match request.progress {
                Progress::Due(at) if at <= env.now => request.begin_pass(pass, copies, &mut searches, env),
                Progress::Due(at) => env.wake_at(at),
                Progress::Awaiting(_) => {}
            }
        }
        let unasked =
            self.active.iter().filter(|(_, request)| matches!(request.progress, Progress::Awaiting(0)));
        for pass in Vec::from_iter(unasked.map(|(&pass, _)| pass)) {
            self.end_pass(pass, false, env);
        }
        searches
    }

    /// Takes the outcome of one search. A machine that `is_cut_off` from its own groups, and reaches few others, must not take its
    /// own trouble for a gap.
    pub fn handle_outcome(
        &mut self,
        pass: PassId,
        group: GroupId,
        outcome: Outcome,
        is_cut_off: bool,
        env: &mut Network,
    ) {
        let Some(request) = self.active.get_mut(&pass) else { return };
        let Progress::Awaiting(awaited) = &mut request.progress else { return };
        *awaited -= 1;
        let is_last = *awaited == 0;
        request.hear(group, outcome, env.now);
        if is_last || request.tiling.is_complete() || planted!(OneGroupOpensSnapshot) {
            self.end_pass(pass, is_cut_off, env);
        }
    }

    fn end_pass(&mut self, pass: PassId, is_cut_off: bool, env: &mut Network) {
        let mut request = self.active.remove(&pass).expect("the pass is under way");
        let is_cut_off = is_cut_off && 2 * request.tiling.dead.len() > env.roster.groups.len();
        let verdict = if planted!(OneGroupOpensSnapshot) {
            Verdict::Done(Vec::new())
        } else {
            request.tiling.end_pass()
        };
        let is_hopeless = request.is_refused() || env.now - request.began >= GIVE_UP;
        let outcome = match verdict {
            Verdict::Done(gaps) if !gaps.is_empty() && (is_cut_off || gaps == [request.keys.clone()]) => {
                request.failure(is_cut_off)
            }
            Verdict::Done(gaps) => match request.end_round(gaps, env) {
                Sequel::Reply(outcome) => outcome,
                Sequel::GoOn => return self.schedule(request, Duration::ZERO, env),
                Sequel::Restart if is_hopeless => request.failure(is_cut_off),
                Sequel::Restart => {
                    env.moments |= Moment::SnapshotReopened;
                    self.abandon(&request, env);
                    request.restarts += 1;
                    request.begin_round(PinStep::Collect, &[]);
                    return self.schedule(request, Duration::ZERO, env);
                }
            },
            Verdict::AskAgainAfter(_) if is_hopeless => request.failure(is_cut_off),
            Verdict::AskAgainAfter(pause) => return self.schedule(request, pause, env),
        };
        if let Outcome::Failed(_) = outcome {
            self.abandon(&request, env);
        }
        request.asker.into_iter().for_each(|(client, id)| env.reply(client, id, outcome.clone()));
    }

    /// Releases the request's pin, if it has one. A group that misses this releases it when its time is up.
    fn abandon(&mut self, request: &Request, env: &mut Network) {
        if let PinStep::Pin(pin) = &request.step {
            let step = PinStep::Keep(pin.snapshot.id, None);
            self.schedule(
                Request::new(None, request.keys.clone(), step, Duration::ZERO, env),
                Duration::ZERO,
                env,
            );
        }
    }
}

/// What follows a round.
enum Sequel {
    Reply(Outcome),
    /// The request has been made ready for its next round.
    GoOn,
    Restart,
}

impl Request {
    fn new(
        asker: Option<(ClientId, u64)>,
        keys: Fences,
        step: PinStep,
        keep: Duration,
        env: &Context,
    ) -> Request {
        Request {
            asker,
            tiling: Tiling::new(keys.clone(), &[], BTreeSet::new()),
            keys,
            keep,
            began: env.now,
            restarts: 0,
            step,
            progress: Progress::Due(env.now),
            last_revision: Revision::NONE,
            last_table: env.roster.tables().last_number(),
            pins: BTreeMap::new(),
            is_late: false,
            trouble: None,
        }
    }

    fn begin_round(&mut self, step: PinStep, gaps: &[Fences]) {
        self.tiling = Tiling::new(self.keys.clone(), gaps, std::mem::take(&mut self.tiling.dead));
        (self.step, self.is_late) = (step, false);
    }

    fn begin_pass(&mut self, pass: PassId, copies: &Copies, searches: &mut Vec<(Owner, Ask)>, env: &Context) {
        let hinted = self.tiling.is_first_pass().then(|| homes_of(&self.keys, copies)).flatten();
        let (keys, wants_extents) = self.tiling.begin_pass();
        let born = env.roster.groups.iter().filter(|(_, entry)| entry.stage != Stage::Unborn);
        let groups = born.map(|(&group, _)| group).filter(|group| {
            !is_roster_group(*group)
                && !self.tiling.dead.contains(group)
                && hinted.as_ref().is_none_or(|hinted| hinted.contains(group))
        });
        let before = searches.len();
        searches.extend(groups.map(|group| {
            let ask = PinAsk { group, keys: keys.clone(), wants_extents, step: self.step.clone() };
            (Owner::Round(pass, group), Ask::Pin(Box::new(ask)))
        }));
        self.progress = Progress::Awaiting(searches.len() - before);
    }

    fn hear(&mut self, group: GroupId, outcome: Outcome, now: Time) {
        let report = if let Outcome::Admin(report) = &outcome {
            codec::decode::<PinReport>(report).ok()
        } else {
            None
        };
        if let Some(report) = report {
            self.tiling.hear(&report);
            self.last_revision = self.last_revision.max(report.last_revision);
            self.last_table = self.last_table.max(report.last_table);
            self.is_late |= report.is_late && report.coverage != 0;
            for pin in report.pins {
                let known = self.pins.entry(pin.snapshot.id).or_insert_with(|| pin.clone());
                known.until = known.until.max(pin.until);
            }
            return;
        }
        let Outcome::Failed(failure) = outcome else { return self.tiling.note_straggler() };
        match failure.kind {
            FailureKind::Unavailable | FailureKind::DiskFull => _ = self.tiling.dead.insert(group),
            kind if kind != FailureKind::Invalid && now - self.began >= PATIENCE => {
                _ = self.tiling.dead.insert(group)
            }
            _ => self.tiling.note_straggler(),
        }
        if !self.is_refused() {
            self.trouble = Some(failure);
        }
    }

    /// Whether a group has given an answer that asking again would not change.
    fn is_refused(&self) -> bool {
        self.trouble.as_ref().is_some_and(|failure| failure.kind == FailureKind::Invalid)
    }

    fn end_round(&mut self, gaps: Vec<Fences>, env: &mut Network) -> Sequel {
        let now = env.clock.read(env.now);
        let shown = |Pin { snapshot, until, .. }| OpenSnapshot {
            snapshot,
            time_left: Duration::from_millis(Stamp::max(until, now).0 - now.0),
        };
        match &self.step {
            PinStep::Collect => {
                let revision = Revision(
                    (self.last_revision.0 + ((LEAP / 2) << self.restarts.min(4))).next_multiple_of(LEAP),
                );
                let ceiling = env.roster.revision_ceiling(now);
                if self.last_revision <= ceiling && revision.0 + BELOW_CEILING > ceiling.0 {
                    let reason = "snapshots are being opened faster than the cluster allows";
                    return Sequel::Reply(Outcome::failed(FailureKind::Overloaded, reason));
                }
                let snapshot = Snapshot {
                    id: SnapshotId(env.rng.u64(1..)),
                    revision,
                    epoch: epoch_of(env),
                    keys: self.keys.clone(),
                    gaps: gaps.clone(),
                    opened_at: env.time_of_day.0,
                };
                let pin = Pin { snapshot, until: after(self.keep, env), last_table: self.last_table };
                self.begin_round(PinStep::Pin(Box::new(pin)), &gaps);
                Sequel::GoOn
            }
            PinStep::Pin(_) if self.is_late || !(gaps.is_empty() || planted!(UnpinnedKeysAreNoGap)) => {
                Sequel::Restart
            }
            PinStep::Pin(pin) => Sequel::Reply(Outcome::Snapshots(vec![shown((**pin).clone())])),
            PinStep::Keep(..) | PinStep::List => {
                let pins = std::mem::take(&mut self.pins).into_values();
                let mut all =
                    Vec::from_iter(pins.filter(|pin| pin.snapshot.epoch == epoch_of(env)).map(shown));
                all.sort_by_key(|open| (open.snapshot.revision, open.snapshot.opened_at));
                Sequel::Reply(Outcome::Snapshots(all))
            }
        }
    }

    fn failure(&self, is_cut_off: bool) -> Outcome {
        let moving =
            || Failure::new(FailureKind::Busy, "keys kept moving between groups, or being written too fast");
        let failure = self.trouble.clone().unwrap_or_else(moving);
        Outcome::Failed(Failure { may_be_cut_off: is_cut_off, range: None, ..failure })
    }
}

fn epoch_of(env: &Context) -> Epoch {
    Epoch { cluster: env.roster.cluster.0, recovery: u16::from(env.roster.recoveries()).into() }
}

/// Returns what the cluster's clock will show after this `span`.
fn after(span: Duration, env: &Context) -> Stamp {
    Stamp(env.clock.read(env.now).0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
}

/// Returns the groups in which this machine believes the keys to be, unless they may as well be all.
fn homes_of(keys: &Fences, copies: &Copies) -> Option<BTreeSet<GroupId>> {
    let mut runs = copies.level(Level::LEAF).filter(|_| *keys != Fences::all())?.within(keys);
    let homes = BTreeSet::from_iter(runs.by_ref().take(MOST_RUNS).map(|run| run.group));
    runs.next().is_none().then_some(homes)
}
