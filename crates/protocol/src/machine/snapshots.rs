//! Carrying a client's request about snapshots to the groups.
//!
//! A request takes one or more *rounds*. Each asks the groups to take one step, and ends when the keys of those that have answered
//! [tile](tiling) its range, but for the gaps. [`opening`] and [`keeping`] say which rounds there are, and what their gaps mean.

mod keeping;
mod opening;
mod tiling;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId, Level};
use rightlink_wire::{
    Epoch, Failure, FailureKind, Nonce, OpenSnapshot, Outcome, Response, SnapshotWish, Snapshots, Stamp,
};

use self::keeping::{Keeping, Listing};
use self::opening::Opening;
use self::tiling::{Tiling, Verdict};
use super::requests::introduction;
use crate::base::codec;
use crate::base::planted::planted;
use crate::env::{Context, Env, Network};
use crate::message::query::Ask;
use crate::message::snapshots::{PinAsk, PinReport, PinStep};
use crate::roster::{Stage, is_roster_group};
use crate::routing::{Copies, Owner, PassId};
use crate::state::Pin;
use crate::{ClientId, Format, Time};

/// The requests under way ask at most so many groups between them, and one party may have half of those requests.
const MOST_QUESTIONS: usize = 8192;
const MOST_REQUESTS: usize = 128;
/// A group that neither answers nor is known to be down is waited for during two thirds of the caller's time, within these bounds.
/// The least outlasts an election. After that its keys count as down, so that it keeps nobody from the others (Rule 5).
const PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(8));
/// A request is given up so long after its patience has ended.
const GIVE_UP: Duration = Duration::from_secs(3);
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
    task: Task,
    began: Time,
    patience: Duration,
    step: PinStep,
    round_began: Time,
    tiling: Tiling,
    progress: Progress,
    /// Why the last search that failed did so, and for which group.
    trouble: Option<(Failure, GroupId)>,
}

enum Task {
    Open(Opening),
    Keep(Box<Keeping>),
    List(Listing),
    /// Its one round has no answer.
    Drop,
}

enum Progress {
    Due(Time),
    /// So many of the pass's searches have not ended.
    Awaiting(usize),
}

struct Round {
    step: PinStep,
    tiling: Tiling,
}

/// What follows a round.
enum Sequel {
    Reply(Outcome),
    /// The request fails, since these keys are down. The words say what that means for it.
    Down(Fences, &'static str),
    /// The next round begins after this pause.
    GoOn(Round, Duration),
    /// The pin is given up, and this round begins.
    Restart(Round),
}

impl SnapshotRounds {
    pub fn begin(&mut self, asker: (ClientId, u64), request: &Snapshots, deadline: Time, env: &mut Env) {
        if let Err(refusal) = self.admit(asker.0, request, env) {
            return env.reply(asker.0, asker.1, refusal);
        }
        let nonce = if request.nonce == Nonce::NONE { env.rng.u64(1..).into() } else { request.nonce };
        let request = &Snapshots { nonce, ..request.clone() };
        let (task, round) = match request.wish {
            SnapshotWish::Open(keep) => Opening::begin(request, keep, env),
            SnapshotWish::Keep(id, span) => Keeping::begin(request, id, span, env),
            // A pin of format 10 does not say which opening has made it.
            SnapshotWish::Withdraw if env.format() < Format::V11 => {
                return env.reply(asker.0, asker.1, Outcome::Snapshots(Vec::new()));
            }
            SnapshotWish::Withdraw => keeping::withdraw(request),
            SnapshotWish::List | SnapshotWish::ListReachable => Listing::begin(request),
        };
        let patience =
            (deadline.time_left(env.now).unwrap_or_default() * 2 / 3).clamp(PATIENCE.0, PATIENCE.1);
        let request = Request { patience, ..Request::new(Some(asker), task, round, env.now) };
        self.schedule(request, Duration::ZERO, env);
    }

    fn admit(&self, client: ClientId, request: &Snapshots, env: &Context) -> Result<(), Outcome> {
        let longest = env.roster.max_hold().max(ALWAYS_ALLOWED);
        if matches!(request.wish, SnapshotWish::Open(keep) | SnapshotWish::Keep(_, keep) if keep > longest) {
            let seconds = longest.as_secs();
            let reason =
                format!("a snapshot can be kept for at most {seconds} s. Raise the setting max-hold");
            return Err(Outcome::failed(FailureKind::Invalid, reason));
        }
        // Its clock has stood still while it was down, so a time that it reckoned might have passed already.
        if env.clock.issue(env.now).is_none() {
            return Err(Outcome::failed(FailureKind::Busy, "this machine has heard from no other yet"));
        }
        let most = MOST_REQUESTS.min(MOST_QUESTIONS.div_ceil(env.roster.groups.len()));
        let askers = self.active.values().filter_map(|other| other.asker);
        let own = askers.filter(|(other, _)| other.party() == client.party()).count();
        if self.active.len() >= most || own >= most.div_ceil(2) {
            return Err(Outcome::failed(
                FailureKind::Busy,
                "this machine is opening as many snapshots as it can",
            ));
        }
        Ok(())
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
        let is_over = request.tiling.is_complete() || request.is_refused() || request.is_misdirected();
        if is_last || is_over || planted!(OneGroupOpensSnapshot) {
            self.end_pass(pass, is_cut_off, env);
        }
    }

    fn end_pass(&mut self, pass: PassId, is_cut_off: bool, env: &mut Network) {
        let mut request = self.active.remove(&pass).expect("the pass is under way");
        let is_cut_off = is_cut_off && 2 * request.tiling.dead.len() > env.roster.groups.len();
        let verdict = if request.is_misdirected() || planted!(OneGroupOpensSnapshot) {
            Verdict::Done(Vec::new())
        } else {
            request.tiling.end_pass(request.is_patient(env.now))
        };
        let is_overdue = env.now - request.began >= request.patience + GIVE_UP;
        let outcome = match verdict {
            _ if request.is_refused() => request.failure(is_cut_off),
            Verdict::Done(gaps) if !gaps.is_empty() && is_cut_off => request.failure(is_cut_off),
            Verdict::Done(gaps) => match request.end_round(gaps, env) {
                Sequel::Reply(outcome) => outcome,
                Sequel::Down(keys, meaning) => request.failure_for(keys, meaning),
                Sequel::GoOn(round, pause) => {
                    request.begin_round(round, env.now + pause);
                    return self.schedule(request, pause, env);
                }
                Sequel::Restart(_) if is_overdue => request.failure(is_cut_off),
                Sequel::Restart(round) => {
                    self.abandon(&request, env);
                    request.begin_round(round, env.now);
                    return self.schedule(request, Duration::ZERO, env);
                }
            },
            Verdict::AskAgainAfter(_) if is_overdue => request.failure(is_cut_off),
            Verdict::AskAgainAfter(pause) => return self.schedule(request, pause, env),
        };
        let mut route = None;
        if let Outcome::Failed(_) = outcome {
            self.abandon(&request, env);
            // This machine may be the one that is cut off, and the only one that its client knows.
            let group = request.trouble.as_ref().map(|&(_, group)| group);
            route =
                group.and_then(|group| introduction(group, env.roster.members_of(group), env)).map(Box::new);
        }
        if let Some((client, id)) = request.asker {
            let response = Response { route, ..env.response(id, outcome) };
            env.replies.push((client, response));
        }
    }

    /// Gives up the request's pin, if it has one. A group that misses this drops it when its time is up.
    fn abandon(&mut self, request: &Request, env: &mut Network) {
        if let PinStep::Pin(pin) = &request.step {
            let round = Round::new(PinStep::Keep(pin.snapshot.id, None), &pin.snapshot.keys, &[]);
            self.schedule(Request::new(None, Task::Drop, round, env.now), Duration::ZERO, env);
        }
    }
}

impl Round {
    /// Nobody need answer for the `gaps`.
    fn new(step: PinStep, keys: &Fences, gaps: &[Fences]) -> Round {
        Round { step, tiling: Tiling::new(keys.clone(), gaps) }
    }
}

impl Request {
    fn new(asker: Option<(ClientId, u64)>, task: Task, Round { step, tiling }: Round, now: Time) -> Request {
        let (patience, progress) = (PATIENCE.0, Progress::Due(now));
        Request { asker, task, began: now, patience, step, round_began: now, tiling, progress, trouble: None }
    }

    fn begin_round(&mut self, Round { step, mut tiling }: Round, at: Time) {
        tiling.dead = std::mem::take(&mut self.tiling.dead);
        (self.step, self.tiling, self.round_began) = (step, tiling, at);
    }

    fn begin_pass(&mut self, pass: PassId, copies: &Copies, searches: &mut Vec<(Owner, Ask)>, env: &Context) {
        let hinted = self.tiling.is_first_pass().then(|| homes_of(self.tiling.keys(), copies)).flatten();
        let (keys, wants_extents) = self.tiling.begin_pass();
        let born = env.roster.groups.iter().filter(|(_, entry)| entry.stage != Stage::Unborn);
        let groups = born.map(|(&group, _)| group).filter(|group| {
            !is_roster_group(*group)
                && !self.tiling.dead.contains(group)
                && hinted.as_ref().is_none_or(|hinted| hinted.contains(group))
        });
        let before = searches.len();
        searches.extend(groups.map(|group| {
            let keys = self.tiling.rest_for(group, &keys);
            let ask = PinAsk { group, keys, wants_extents, step: self.step.clone() };
            (Owner::Round(pass, group), Ask::Pin(Box::new(ask)))
        }));
        self.progress = Progress::Awaiting(searches.len() - before);
    }

    fn hear(&mut self, group: GroupId, outcome: Outcome, now: Time) {
        match outcome {
            Outcome::Admin(report) => match codec::decode::<PinReport>(&report) {
                Ok(report) if self.task.hear(&report) => self.tiling.hear(group, report),
                _ => self.tiling.note_straggler(),
            },
            Outcome::Failed(failure) => {
                let is_down = matches!(failure.kind, FailureKind::Unavailable | FailureKind::DiskFull);
                if is_down || !self.is_patient(now) {
                    self.tiling.dead.insert(group);
                } else {
                    self.tiling.note_straggler();
                }
                self.trouble = Some((failure, group));
            }
            _ => self.tiling.note_straggler(),
        }
    }

    fn is_patient(&self, now: Time) -> bool {
        now < self.round_began + self.patience
    }

    /// Whether a group has given an answer that asking again would not change.
    fn is_refused(&self) -> bool {
        let kind = self.trouble.as_ref().map(|(failure, _)| failure.kind);
        matches!(kind, Some(FailureKind::Invalid | FailureKind::Denied))
    }

    /// Whether the round has turned out to be over the wrong keys, so that nobody else is waited for.
    fn is_misdirected(&self) -> bool {
        matches!(&self.task, Task::Keep(keeping) if keeping.has_found_other_keys())
    }

    fn end_round(&mut self, gaps: Vec<Fences>, env: &mut Network) -> Sequel {
        match &mut self.task {
            Task::Open(opening) => opening.end_round(&self.step, gaps, env),
            Task::Keep(keeping) => keeping.end_round(gaps, env),
            Task::List(listing) => listing.end_round(gaps, env),
            Task::Drop => Sequel::Reply(Outcome::Snapshots(Vec::new())),
        }
    }

    fn failure(&self, is_cut_off: bool) -> Outcome {
        let moving =
            || Failure::new(FailureKind::Busy, "keys kept moving between groups, or being written too fast");
        let failure = self.trouble.clone().map_or_else(moving, |(failure, _)| failure);
        // Places come free, so the caller may try again.
        let has_no_place = failure.kind == FailureKind::Invalid && matches!(self.step, PinStep::Pin(_));
        let kind = if has_no_place { FailureKind::Overloaded } else { failure.kind };
        Outcome::Failed(Failure { kind, may_be_cut_off: is_cut_off, range: None, ..failure })
    }

    fn failure_for(&self, keys: Fences, meaning: &str) -> Outcome {
        let cause =
            self.trouble.as_ref().map_or("its group does not answer", |(failure, _)| &failure.message);
        let failure = Failure::new(FailureKind::Unavailable, format!("{meaning}, since {cause}"));
        Outcome::Failed(Failure { range: Some(keys), ..failure })
    }
}

impl Task {
    /// Takes a group's report. Returns false if the group has yet to take the step for the keys that it names.
    fn hear(&mut self, report: &PinReport) -> bool {
        match self {
            Task::Open(opening) => opening.hear(report),
            Task::Keep(keeping) => return keeping.hear(report),
            Task::List(listing) => listing.hear(report),
            Task::Drop => {}
        }
        true
    }
}

fn epoch_of(env: &Context) -> Epoch {
    Epoch { cluster: env.roster.cluster.0, recovery: u16::from(env.roster.recoveries()).into() }
}

fn shown(Pin { snapshot, until, .. }: Pin, env: &Context) -> OpenSnapshot {
    let now = env.clock.read(env.now);
    OpenSnapshot { snapshot, time_left: Duration::from_millis(Stamp::max(until, now).0 - now.0) }
}

/// Returns the groups in which this machine believes the keys to be, unless they may as well be all.
fn homes_of(keys: &Fences, copies: &Copies) -> Option<BTreeSet<GroupId>> {
    let mut runs = copies.level(Level::LEAF).filter(|_| *keys != Fences::all())?.within(keys);
    let homes = BTreeSet::from_iter(runs.by_ref().take(MOST_RUNS).map(|run| run.group));
    runs.next().is_none().then_some(homes)
}
