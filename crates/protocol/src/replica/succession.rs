//! How a leader keeps its followers with it, and when it steps down or hands over.

use std::time::Duration;

use super::{Ability, Core, Standing};
use crate::env::Env;
use crate::load::is_clear_gain;
use crate::planted::planted;
use crate::{MachineId, Moment, Time};

/// Writes wait while the lead is handed over, so an attempt that stalls is given up.
const HAND_OVER_LIMIT: Duration = Duration::from_millis(150);
/// How long the roster's choice must have been ready before it gets the lead back, and a doubtful heir before it
/// gets it at all.
const STEADY: Duration = Duration::from_secs(2);
/// Makes the test for keeping the lead a little easier than the one by which it came, so that it stays.
const HOME_ADVANTAGE: f32 = 0.9;

pub struct Succession {
    elected_at: Time,
    handing_over_since: Time,
    /// The member that should be leading instead, and when it may.
    heir: Option<(MachineId, Time)>,
    was_fit: bool,
}

impl Succession {
    pub fn new(now: Time) -> Succession {
        Succession { elected_at: now, handing_over_since: now, heir: None, was_fit: true }
    }

    /// Whether the followers' pulses have had time to show the election.
    pub fn has_settled(&self, env: &Env) -> bool {
        env.now - self.elected_at >= env.peers.silence()
    }

    /// `wants_relief` says that the group is too busy for this machine, and has no edge to give.
    pub fn tick(&mut self, wants_relief: bool, core: &mut Core, env: &mut Env) {
        let is_deserted = self.has_settled(env) && !core.hears_majority(Ability::CatchingUp, env);
        if is_deserted || env.roster.has_removed_group(core.state.group()) {
            return core.consensus.follow(core.consensus.term(), None);
        }
        if any_follower_lags(core, env) {
            core.consensus.ping();
        }
        if core.consensus.is_handing_over() {
            if env.now - self.handing_over_since >= HAND_OVER_LIMIT {
                core.consensus.hand_over(None);
                self.heir = self.heir.map(|(heir, _)| (heir, env.now + STEADY));
            }
        } else if let Some(heir) =
            self.heir_due(core, env).or_else(|| self.relief_due(wants_relief, core, env))
        {
            self.handing_over_since = env.now;
            env.moments |= Moment::HandingOver;
            env.counters.leads_offered += 1;
            core.consensus.hand_over(Some(heir));
        }
    }

    /// Writes wait during an attempt, so one that failed is not repeated at once.
    fn relief_due(&self, wants_relief: bool, core: &Core, env: &mut Env) -> Option<MachineId> {
        if !wants_relief || env.now - self.handing_over_since < STEADY {
            return None;
        }
        let heir = relief(core, env)?;
        env.moments |= Moment::LeadShed;
        Some(heir)
    }

    /// A fit leader gives way only to a member that the roster lists before it. An unfit one gives way to any.
    fn heir_due(&mut self, core: &Core, env: &Env) -> Option<MachineId> {
        let listed = env.roster.members_of(core.state.group());
        let fit = (env.health.is_fit(env.now) || planted!(SickLeaderStays)) && listed.contains(&env.me);
        if std::mem::replace(&mut self.was_fit, fit) && !fit {
            // A wait that began while all was well must not keep a sick leader in place.
            self.heir = None;
        }
        let ahead = listed.iter().copied().take_while(|&member| !fit || member != env.me);
        let is_worth_it = |member| !env.log.is_swamped(env.now) && !is_too_busy(member, core, env);
        let able = ahead.filter(|&member| can_succeed(member, core, env) && (!fit || is_worth_it(member)));
        let heir = able.min_by_key(|&member| is_doubtful(member, core, env));
        self.heir = heir.map(|heir| match self.heir {
            Some((same, since)) if same == heir && (fit || !env.health.stopping) => (heir, since),
            _ if fit || is_doubtful(heir, core, env) => (heir, env.now + STEADY),
            _ => (heir, env.now),
        });
        self.heir.filter(|&(_, due)| env.now >= due).map(|(heir, _)| heir)
    }
}

/// Whether `heir` may be no better than this machine. When all disks are saturated, each looks well now and then.
fn is_doubtful(heir: MachineId, core: &Core, env: &Env) -> bool {
    let was_slow_lately = core.mates.live(heir, env).is_some_and(|mate| !mate.fit_to_lead);
    was_slow_lately && !env.health.disk_full && !env.health.stopping
}

/// What this machine bears now, and what `member` would bear if it led the group.
fn strains(member: MachineId, core: &Core, env: &Env) -> Option<(f32, f32)> {
    let rate = env.loads.get(core.state.group())?.rate;
    Some((env.gauge.burden.strain_with(0.0), core.burden_of(member, env)?.strain_with(rate)))
}

/// Whether `member` would only want to hand the lead back.
fn is_too_busy(member: MachineId, core: &Core, env: &Env) -> bool {
    strains(member, core, env).is_some_and(|(here, there)| is_clear_gain(there, here * HOME_ADVANTAGE))
}

/// A member that has clearly more time for the group.
fn relief(core: &Core, env: &Env) -> Option<MachineId> {
    let listed = env.roster.members_of(core.state.group()).iter().copied();
    let able = listed.filter(|&member| member != env.me && can_succeed(member, core, env));
    let strained = able.filter_map(|member| Some((member, strains(member, core, env)?)));
    let gaining = strained.filter(|&(_, (here, there))| is_clear_gain(here, there));
    gaining.min_by(|(_, (_, a)), (_, (_, b))| a.total_cmp(b)).map(|(member, _)| member)
}

fn can_succeed(member: MachineId, core: &Core, env: &Env) -> bool {
    let consensus = &core.consensus;
    // A mate whose disk was slow a while ago is still better than a leader whose disk is slow now.
    let is_better = |mate: &Standing| mate.fit_to_lead || (env.health.is_ailing(env.now) && !mate.ailing);
    let willing =
        |mate: &Standing| mate.ability == Ability::Proven && (is_better(mate) || env.health.stopping);
    consensus.membership().voters.contains(&member)
        && core.mates.live(member, env).is_some_and(willing)
        && consensus.is_near(member, consensus.last().index)
}

/// While all are up to date, pulses are the only heartbeat.
fn any_follower_lags(core: &Core, env: &Env) -> bool {
    let consensus = &core.consensus;
    consensus.membership().members().any(|member| {
        let behind = |mate: &Standing| mate.committed < consensus.committed();
        core.mates
            .live(member, env)
            .is_some_and(|mate| behind(mate) || consensus.matched(member) < consensus.last().index)
    })
}
