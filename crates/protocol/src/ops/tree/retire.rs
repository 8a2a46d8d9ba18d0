//! Winding up a group that the cluster no longer needs, and forgetting one that is gone.
//!
//! A retiring group hands its nodes to others, a run at a time. The hard part is the end. Some giver may have
//! logged `LetGo` towards it and then stalled, and will one day find it gone. Did the run arrive, and move on?
//! So the group *seals* itself only when every giver has confirmed that it knows of all that the group took:
//!
//! ```text
//! retiring group                 each group that it ever took from
//!   ── Closing ─────────────────►
//!   ◄────────────────── Cleared n ──  it has logged Arrived for all up to n
//!   logs Seal, if it is still empty and has taken no more
//!   tells the roster, which removes it
//! ```
//!
//! A handoff that is still open towards a removed group was therefore never taken, and its giver takes it back.
//!
//! A group that has a [partition](super::partitions) too large to move tells the roster, which retires another in its place.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{Fences, GroupId};

use super::handoff;
use super::handoff::Giver;
use crate::admin::Chore;
use crate::base::ids::HandoffNumber;
use crate::base::planted::planted;
use crate::env::{Context, Env, Network};
use crate::message::leaves::{HandoffMessage, Run};
use crate::ops::identity::recover;
use crate::ops::index::Handed;
use crate::ops::travel::Arrival;
use crate::ops::{Applied, Command, Proposals};
use crate::roster::{Change, Stage};
use crate::state::{GroupState, Nodes};
use crate::{Index, Moment, Time};

/// A run is this part of the largest allowed, since requests for it wait and there is no hurry.
const RUN_FRACTION: usize = 8;
const RUN_NODES: usize = 128;
/// The cache may be too small to hold a whole run at once.
const LOAD_PATIENCE: Duration = Duration::from_millis(20);
/// An heir that has not taken a run by now is passed over.
const OFFER_PATIENCE: Duration = Duration::from_millis(150);
/// One heir gets all the runs for this long, so that neighbours mostly stay together.
const HEIR_TURN: Duration = Duration::from_millis(500);
const HEIRS_COMPARED: usize = 8;
const REPEAT: Duration = Duration::from_millis(250);

pub fn seal(cleared: &BTreeMap<GroupId, HandoffNumber>, state: &mut GroupState) -> Applied {
    if state.nodes.iter().next().is_none() {
        state.ledger.handoffs.seal(cleared);
    }
    if state.ledger.handoffs.is_sealed() {
        state.nodes.note(Moment::Sealed);
    }
    Applied::Nothing
}

/// The roster of this edition no longer lists `gone`.
pub fn forget(gone: GroupId, edition: u64, at: Index, state: &mut GroupState) -> Applied {
    state.nodes.note(Moment::GroupForgotten);
    state.ledger.incoming.forget(gone);
    // Nothing is taken back from a group that was lost.
    if state.ledger.handoffs.is_barred(gone) {
        return Applied::Nothing;
    }
    for open in state.ledger.handoffs.forget(gone, edition) {
        let forwarding = &open.forwarding;
        state.nodes.note(Moment::RunTakenBack);
        let nodes = state.nodes.remove_overlapping(forwarding.level, &forwarding.fences);
        let index = Handed::of(&open, &state.ledger).unwrap_or_default();
        let arrival = Arrival { run: forwarding, at, is_taken_back: true, index, brings_index_keys: false };
        handoff::settle_in(nodes, &arrival, state);
    }
    Applied::Nothing
}

/// The leader's half.
#[derive(Default)]
pub struct Retirement {
    is_retiring: bool,
    heir: Option<(GroupId, Time)>,
    offered: Option<(Run, Time)>,
    offer_at: Time,
    loading_since: Option<Time>,
    empty_since: Option<Time>,
    cleared: BTreeMap<GroupId, HandoffNumber>,
    /// The roster in which it last found nothing to forget.
    tidy_in: u64,
    repeat_at: Time,
}

impl Retirement {
    pub fn tick(&mut self, state: &GroupState, proposals: &mut Proposals, env: &mut Network) {
        self.is_retiring = env.roster.stage_of(state.group()) == Some(Stage::Retiring);
        let is_empty = self.is_retiring && state.nodes.iter().next().is_none();
        self.empty_since = self.empty_since.or(Some(env.now)).filter(|_| is_empty);
        if env.now >= self.repeat_at {
            self.repeat_at = env.now + REPEAT;
            recover::resume_if_over(state, proposals, env);
            // A group that was lost may have taken a run and passed it on. The recovery's fence deals with those.
            if env.roster.recovery().is_none() || planted!(TakeBackFromLostGroup) {
                self.forget_removed(state, proposals, env);
            }
            if let Some(since) = self.empty_since {
                self.close(since, state, proposals, env);
            }
        }
    }

    fn forget_removed(&mut self, state: &GroupState, proposals: &mut Proposals, env: &Context) {
        let (handoffs, edition) = (&state.ledger.handoffs, env.roster.edition);
        if self.tidy_in != edition || !handoffs.outgoing().is_empty() {
            self.tidy_in = edition;
            let partners = handoffs.partners().chain(state.ledger.incoming.givers());
            for gone in partners.filter(|&group| env.roster.has_removed_group(group)) {
                proposals.push(&Command::ForgetGroup { gone, edition });
                self.tidy_in = 0;
            }
        }
    }

    fn close(&mut self, empty_since: Time, state: &GroupState, proposals: &mut Proposals, env: &mut Network) {
        let owing: Vec<_> = state.ledger.handoffs.uncleared(&self.cleared).collect();
        for &giver in &owing {
            handoff::send(state.group(), giver, HandoffMessage::Closing, env);
        }
        if owing.is_empty()
            && env.now - empty_since >= env.limits.linger
            && !state.ledger.handoffs.is_sealed()
        {
            proposals.push(&Command::Seal(self.cleared.clone()));
        }
    }

    pub fn handle_cleared(&mut self, giver: GroupId, number: HandoffNumber) {
        let cleared = self.cleared.entry(giver).or_default();
        *cleared = number.max(*cleared);
    }

    /// Offers the next run as soon as the last has arrived and the machine's throttle allows.
    pub fn poll(&mut self, state: &mut GroupState, giver: &mut Giver, env: &mut Env) {
        if !self.is_retiring || !state.ledger.handoffs.outgoing().is_empty() || env.is_held(Chore::Moves) {
            return;
        }
        if let Some((run, since)) =
            self.offered.take().filter(|(run, _)| state.nodes.serves(run.level, run.fences.top()))
        {
            if env.now - since < OFFER_PATIENCE {
                return self.offered = Some((run, since));
            }
            self.heir = None;
        }
        if env.now < self.offer_at {
            return env.wake_at(self.offer_at);
        }
        let Some((run, bytes)) = first_run(&state.nodes, env.limits.run_bytes / RUN_FRACTION) else { return };
        let Some(run) = run.of_whole_partitions(env.limits.run_bytes, &state.nodes) else {
            self.offer_at = env.now + REPEAT;
            return env.hand_in(Change::Stays(state.group()));
        };
        // A run is out of service from when it is let go, so it should not have to wait for the disk then.
        let waited = env.now - *self.loading_since.get_or_insert(env.now);
        if (run.load(&mut state.nodes, &mut env.storage) || waited >= LOAD_PATIENCE)
            && let Some(heir) = self.heir(env)
        {
            giver.offer(run.clone(), heir, None, &state.nodes, env);
            (self.offered, self.loading_since) = (Some((run, env.now)), None);
            self.offer_at = env.net.load.throttle.spend(env.now, bytes);
        }
    }

    /// The emptiest of a few groups that are drawn at random, so that groups which retire together choose apart.
    fn heir(&mut self, env: &mut Network) -> Option<GroupId> {
        let is_nearly_full = |group| env.load.loads.get(group).is_some_and(|load| load.ext.is_nearly_full);
        let has_filled = self.heir.is_some_and(|(heir, _)| is_nearly_full(heir));
        if has_filled || self.heir.is_none_or(|(_, until)| env.now >= until) {
            let open = env.cx.roster.groups.keys().copied().filter(|&group| env.cx.roster.is_open(group));
            let (full, roomy): (Vec<_>, Vec<_>) = open.partition(|&group| is_nearly_full(group));
            let mut drawn =
                env.rng.choose_multiple(if roomy.is_empty() { full } else { roomy }, HEIRS_COMPARED);
            env.rng.shuffle(&mut drawn);
            // After a refusal any group will do, since the emptiest may be the one that refuses.
            drawn.truncate(if self.heir.is_some() { HEIRS_COMPARED } else { 1 });
            let bytes = |group: &GroupId| {
                env.load
                    .loads
                    .get(*group)
                    .filter(|load| load.is_open)
                    .map_or(u64::MAX, |load| load.fullness as u64)
            };
            self.heir = drawn.into_iter().min_by_key(bytes).map(|heir| (heir, env.now + HEIR_TURN));
        }
        self.heir.map(|(heir, _)| heir)
    }
}

/// The leftmost nodes of the lowest level, and their size.
fn first_run(nodes: &Nodes, most_bytes: usize) -> Option<(Run, usize)> {
    let (level, extent) = nodes.extents().next()?;
    let (mut high, mut bytes) = (extent.high.clone(), 0);
    for node in nodes.overlapping(level, &extent).take(RUN_NODES) {
        if bytes > 0 && bytes + node.bytes() > most_bytes {
            break;
        }
        (high, bytes) = (node.fences().high.clone(), bytes + node.bytes());
    }
    Some((Run { level, fences: Fences { low: extent.low, high } }, bytes))
}
