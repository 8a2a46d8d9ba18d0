//! How a leader keeps its followers with it, and when it steps down or transfers its leadership.
//!
//! A leader has three reasons for a transfer. It *escapes* when a member is in a better [`Condition`] than its own
//! machine. It *goes home* to a member that the roster lists before it, which spreads the leaders over the machines, unless
//! the group is busy. And a busy lead goes where the [planner](crate::cluster::load::planner) sends it.
//!
//! The planner needs seconds, and leaves alone machines that run late, as the survivors of a failure do. So a leader that *stands in* for
//! a member that was away gives it the lead as soon as it has caught up, if that evens out their work.

use std::time::Duration;

use crate::base::condition::Condition;
use crate::base::planted::planted;
use crate::cluster::lateness::CALM_SLACK;
use crate::consensus::NEAR;
use crate::env::Network;
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat};
use crate::replica::Core;
use crate::{MachineId, Moment, Time};

/// Writes wait during a transfer, so an attempt is given up after this long, plus a few round trips.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(150);
/// One round trip brings the transferee up to date, and a second tells it to campaign and brings its request for a vote.
const TRANSFER_ROUND_TRIPS: u32 = 3;
/// How long the roster's choice must have been ready before it gets the lead back, and how long a leader waits after an
/// attempt that failed.
const STEADY: Duration = Duration::from_secs(2);
/// A stand-in waits only until the member would have heard of any accusation.
const BRIEFLY: Duration = Duration::from_millis(200);
/// A stand-in gives the lead back if its machine has more requests than the member's by so many times the group's. With one, the two
/// would only change places.
const STAND_IN_MARGIN: f32 = 1.25;

/// A leader's state for deciding whether it should go on leading.
pub struct LeaderTransfer {
    elected_at: Time,
    /// When the transfer that is under way is given up.
    give_up_at: Time,
    /// No transfer begins before this time, unless the machine is stopping.
    retry_at: Time,
    /// The member to which the lead should go home, and since when it has been ready for that.
    home: Option<(MachineId, Time)>,
    /// The roster's first member has been away while this one led.
    stands_in: bool,
}

impl LeaderTransfer {
    pub fn new(now: Time) -> LeaderTransfer {
        LeaderTransfer { elected_at: now, give_up_at: now, retry_at: now, home: None, stands_in: false }
    }

    /// Whether the followers' pulses have had time to show the election.
    pub fn has_settled(&self, env: &Network) -> bool {
        env.now - self.elected_at >= env.peers.silence()
    }

    /// `planned` is the member to which the planner has just sent the lead.
    pub fn tick(&mut self, planned: Option<MachineId>, core: &mut Core, env: &mut Network) {
        let is_deserted = self.has_settled(env) && !core.hears_majority(RejoinPhase::CatchingUp, env);
        if is_deserted || env.roster.has_removed_group(core.state.group()) {
            return core.consensus.follow(core.consensus.term(), None);
        }
        if any_follower_lags(core, env) {
            core.consensus.ping();
        }
        if core.consensus.is_handing_over() {
            if env.now >= self.give_up_at {
                core.consensus.hand_over(None);
                self.retry_at = env.now + STEADY;
            }
        } else if let Some(transferee) = self.choose_transferee(planned, core, env) {
            self.give_up_at =
                env.now + TRANSFER_TIMEOUT + TRANSFER_ROUND_TRIPS * env.health.round_trip(transferee);
            env.moments |= Moment::HandingOver;
            env.counters.leads_offered += 1;
            core.consensus.hand_over(Some(transferee));
        }
    }

    /// Returns the member that should be given the lead now, if any.
    fn choose_transferee(
        &mut self,
        planned: Option<MachineId>,
        core: &Core,
        env: &mut Network,
    ) -> Option<MachineId> {
        let home = self.home_due(core, env);
        if env.now < self.retry_at && !env.health.stopping {
            return None;
        }
        escape(core, env).or(home).or_else(|| {
            planned.filter(|&member| is_spare(member, core, env)).inspect(|_| env.moments |= Moment::LeadShed)
        })
    }

    /// Returns the first member that the roster lists before this machine, once it has been ready for a while.
    fn home_due(&mut self, core: &Core, env: &Network) -> Option<MachineId> {
        let listed = env.roster.members_of(core.state.group()).iter().copied();
        let mut ahead = listed.take_while(|&member| member != env.me).peekable();
        self.stands_in |= ahead.peek().is_some_and(|&first| core.mates.live(first, env).is_none());
        let rate = env.load.loads.get(core.state.group()).map_or(0.0, |own| own.rate);
        let (home, steady) = if rate > env.limits.busy_rate() {
            (ahead.next().filter(|&first| self.stands_in && would_relieve(first, rate, core, env)), BRIEFLY)
        } else {
            (ahead.find(|&member| is_spare(member, core, env)), STEADY)
        };
        self.home = home.map(|home| self.home.filter(|&(same, _)| same == home).unwrap_or((home, env.now)));
        self.home.filter(|&(_, since)| env.now - since >= steady).map(|(home, _)| home)
    }
}

/// Whether `member` is ready to lead a group with this `rate`, and would then have less work than this machine has now.
fn would_relieve(member: MachineId, rate: f32, core: &Core, env: &Network) -> bool {
    let own = env.load.gauge.burden.rate;
    ready(member, core, env).is_some_and(|standing| standing.burden.rate + STAND_IN_MARGIN * rate < own)
}

/// Returns the member in the best condition, if that is better than this machine's.
///
/// A leader that is merely slow stays unless the rest of the group is prompt. With a slow disk in every majority, the
/// writes would be no quicker under another leader, and reads would stop for the several syncs that an election takes.
/// But a voter that is only far away does not keep a slow disk in the lead.
fn escape(core: &Core, env: &Network) -> Option<MachineId> {
    let listed = env.roster.members_of(core.state.group());
    let own = match env.health.condition(env.now) {
        // The roster has replaced it, so it has no future in this group.
        _ if !listed.contains(&env.me) => Condition::Stopping,
        _ if planted!(SickLeaderStays) => Condition::Fit,
        own => own,
    };
    let candidates = listed.iter().filter_map(|&member| Some((member, candidate(member, core, env)?)));
    let (best, standing) =
        candidates.min_by_key(|(_, standing)| (standing.condition, !standing.is_prompt))?;
    let is_election_quick = || {
        let has_prompt_disk =
            |voter| core.mates.live(voter, env).is_some_and(ReplicaHeartbeat::has_prompt_disk);
        is_majority_prompt(core, env)
            || (env.health.is_disk_slow() && core.consensus.membership().has_majority(has_prompt_disk))
    };
    let is_worth_it = own >= Condition::Faulty || (standing.is_prompt && is_election_quick());
    (standing.condition < own && is_worth_it).then_some(best)
}

/// Returns the standing of another member that could be elected after one more round of appends.
fn candidate<'a>(member: MachineId, core: &'a Core, env: &Network) -> Option<&'a ReplicaHeartbeat> {
    let consensus = &core.consensus;
    // Compared with the end of the log, every follower of a leader with a slow network would seem far behind.
    let is_near = consensus.is_near(member, consensus.committed());
    let standing = core.mates.live(member, env).filter(|standing| standing.ability == RejoinPhase::Proven)?;
    // One that has just fetched a long log would serve nothing until it had applied that.
    let has_applied = standing.applied.index.0 + NEAR >= standing.committed.0;
    (is_near && has_applied && consensus.membership().voters.contains(&member)).then_some(standing)
}

/// Whether `member` may be given the lead although this machine could keep it: it is fit, and clients would hardly notice.
fn is_spare(member: MachineId, core: &Core, env: &Network) -> bool {
    // Between machines that wait for cores, a transfer is slow and only adds to the overload.
    ready(member, core, env).is_some() && env.peers.slack_with(member) < CALM_SLACK
}

/// Returns the standing of a member that is fit, and would soon be elected.
fn ready<'a>(member: MachineId, core: &'a Core, env: &Network) -> Option<&'a ReplicaHeartbeat> {
    candidate(member, core, env).filter(|standing| {
        standing.condition == Condition::Fit
            && standing.is_prompt
            && core.consensus.is_near(member, core.consensus.last().index)
            && is_majority_prompt(core, env)
    })
}

/// Whether an election, and the new leader's first entry, would find a majority that answers soon.
fn is_majority_prompt(core: &Core, env: &Network) -> bool {
    core.consensus.membership().has_majority(|voter| match core.mates.live(voter, env) {
        _ if voter == env.me => env.health.is_prompt(env.now),
        standing => standing.is_some_and(|standing| standing.is_prompt),
    })
}

/// While all are up to date, pulses are the only heartbeat.
fn any_follower_lags(core: &Core, env: &Network) -> bool {
    let consensus = &core.consensus;
    consensus.membership().members().any(|member| {
        let behind = |mate: &ReplicaHeartbeat| mate.committed < consensus.committed();
        core.mates
            .live(member, env)
            .is_some_and(|mate| behind(mate) || consensus.matched(member) < consensus.last().index)
    })
}
