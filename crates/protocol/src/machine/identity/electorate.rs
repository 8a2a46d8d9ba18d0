//! A machine's part in keeping the [electorate](crate::roster::Electorate) up to date, and in waiting until a change is stored.

use std::time::Duration;

use rightlink_wire::{FailureKind, Outcome};

use super::roll_call::RollCall;
use crate::admin::AdminReply;
use crate::base::planted::planted;
use crate::cluster::identity::elector::Elector;
use crate::env::{Env, Network};
use crate::machine::Machine;
use crate::machine::operator::{Sequel, invalid};
use crate::machine::replicas::Replicas;
use crate::persist::LogRecord;
use crate::roster::{Change, Electorate, ElectorateChange, Epoch, GroupEntry, Standing};
use crate::storage::WatermarkPlace;
use crate::{Format, Moment, Time};

/// A change waits this long for its quorum before it is given a newer list, and in format 9 before it leaves laggards.
const PATIENCE: Duration = Duration::from_secs(1);

/// Enrols this computer, and on the roster's leader, takes each change through its two steps.
#[derive(Default)]
pub struct ElectorateUpkeep {
    /// The epoch that this machine last saw as the leader, and when it first did.
    leading_in: (Epoch, Time),
    pub roll_call: RollCall,
}

impl ElectorateUpkeep {
    /// Asks the roster for whatever is due. It asks again at each call until the roster shows the change.
    pub fn tick(&mut self, replicas: &Replicas, env: &mut Env) {
        resign_if_pledge_is_void(env);
        let leads = replicas.current_state(env.roster.home(), env).is_ok();
        let step = leads.then(|| self.next_step(env)).flatten();
        let enrolment = enrolment(env);
        let replaces = matches!(enrolment, Some(ElectorateChange::Enrol { replaces: Some(_), .. }))
            && env.format() < Format::V10;
        let may_enrol = self.are_own_groups_led(replaces, env) || !replaces;
        let changes = enrolment.filter(|_| may_enrol).into_iter().chain(step);
        changes.for_each(|change| env.hand_in(Change::Electorate(change)));
    }

    /// Whether every group of this node has gone on without the computer that this one `replaces`. In format 9 that must remain an
    /// elector until then. It could otherwise miss the recovery that gives its group up, and serve it again beside one rollback.
    fn are_own_groups_led(&mut self, replaces: bool, env: &mut Network) -> bool {
        let (me, roster) = (env.me, env.roster.clone());
        let is_own =
            |entry: &GroupEntry| entry.holders().any(|holder| roster.first_shard_of(holder) == Some(me));
        self.roll_call.tick(replaces && roster.has_recorded_losses(), is_own, env)
    }

    fn next_step(&mut self, env: &mut Env) -> Option<ElectorateChange> {
        let (roster, electorate) = (&*env.net.cx.roster, env.net.cx.roster.electorate()?);
        let epoch = roster.epoch();
        if self.leading_in.0 != epoch {
            self.leading_in = (epoch, env.now);
        }
        let has_waited = env.now - self.leading_in.1 >= PATIENCE + env.peers.lenience();
        if electorate.is_joint() || electorate.laggards().next().is_some() {
            env.identity.rounds.await_syncs(env.net.cx.now);
            if let Some(step) = progress(has_waited, env) {
                if matches!(step, ElectorateChange::Complete(..)) {
                    env.moments |= Moment::ElectorateChanged;
                }
                return Some(step);
            }
        }
        let begins = (!electorate.is_joint() || has_waited) && roster.wanted_electors().is_some();
        if begins {
            env.identity.rounds.await_syncs(env.now);
        }
        begins.then_some(ElectorateChange::Begin)
    }
}

/// Returns the step that the electors' answers allow in a change that is under way.
fn progress(has_waited: bool, env: &Env) -> Option<ElectorateChange> {
    let (roster, rounds) = (&*env.roster, &env.identity.rounds);
    let (electorate, epoch) = (roster.electorate()?, roster.epoch());
    if roster.format() >= Format::V10 {
        let is_stored = rounds.shortfall_of_write(roster).is_none() || planted!(ElectorateChangesAtOnce);
        return is_stored.then(|| ElectorateChange::Complete(epoch, Default::default()));
    }
    let has_synced = |machine, id| rounds.synced_since(0, roster)(machine, id) > Standing::Absent;
    match electorate.completion_in_format_9(has_synced, has_waited) {
        Some(laggards) => Some(ElectorateChange::Complete(epoch, laggards)),
        None => electorate
            .laggards()
            .find(|&(machine, id)| has_synced(machine, id))
            .map(|(machine, _)| ElectorateChange::CaughtUp(epoch, machine)),
    }
}

/// Makes this computer a new elector if the cluster has gone on without the epoch that it pledged, as without a claim that was
/// abandoned, or a history that an operator has discarded. It could otherwise never answer again.
fn resign_if_pledge_is_void(env: &mut Env) {
    let is_current = !env.identity.roster_check.is_pending() && env.is_roster_confirmed();
    if is_current && env.identity.elector.is_ahead_of(&env.roster) {
        env.identity.elector.resign(env.start);
        // The mark of this batch has the new pledge.
        env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
    }
}

/// Returns the request to make this computer an elector, if it should be one and is not. It waits until the watermark has
/// its id, since an id that a crash could lose would count against every quorum.
fn enrolment(env: &Env) -> Option<ElectorateChange> {
    let (id, _) = env.identity.elector.answer(&env.roster)?;
    let replaces = env.roster.electorate()?.enrolled(env.me);
    let is_due = replaces != Some(id) && !env.identity.roster_check.is_pending() && should_be_elector(env);
    is_due.then_some(ElectorateChange::Enrol { machine: env.me, id, replaces })
}

fn should_be_elector(env: &Network) -> bool {
    env.health.watermark != WatermarkPlace::Nowhere
        && env.roster.is_first_shard(env.me)
        && !env.roster.vacated_machines().contains(&env.me)
}

impl Machine {
    /// Says whether this computer should count toward the quorum of a restart, and is not known to. Until its restart check
    /// has passed, its roster may be from before another computer took its place.
    pub(crate) fn awaits_enrolment(&self) -> bool {
        let env = &self.env;
        let Some(electorate) = env.roster.electorate() else { return false };
        let is_listed = |(id, _)| electorate.lists().all(|list| list.get(&env.me) == Some(&id));
        let counts = !env.identity.roster_check.is_pending()
            && env.identity.elector.answer(&env.roster).is_some_and(is_listed);
        !counts && should_be_elector(env)
    }

    /// Says whether an operator's word would make this machine count for more in a quorum.
    pub(crate) fn is_suspect_elector(&self) -> bool {
        let env = &self.env;
        let mut lists = env.roster.electorate().into_iter().flat_map(Electorate::lists);
        let is_listed = |(id, _)| lists.any(|list| list.get(&env.me) == Some(&id));
        env.directory_format() >= Format::V10
            && Elector::is_suspect(env)
            && env.identity.elector.answer(&env.roster).is_some_and(is_listed)
    }

    /// Answers [`AdminRequest::AwaitQuorum`](crate::admin::AdminRequest::AwaitQuorum).
    pub(crate) fn await_quorum(&mut self, epoch: Epoch) -> Result<Sequel, Outcome> {
        let (roster, rounds) = (&*self.env.net.cx.roster, &mut self.env.identity.rounds);
        if !roster.has_epoch(epoch) {
            return Err(Outcome::failed(FailureKind::Busy, "the machine has not heard of the change yet"));
        }
        if !roster.epoch().continues(epoch) {
            return Err(invalid("a recovery has replaced the roster that had the change"));
        }
        rounds.await_syncs(self.env.net.cx.now);
        let Some(shortfall) = rounds.shortfall_of_write(roster) else {
            return Ok(Sequel::Reply(AdminReply::Done));
        };
        let reason = format!(
            "{} of the {} machines must store the change, and {} did (waiting for: {})",
            shortfall.needed,
            shortfall.electors,
            shortfall.found,
            shortfall.name_missing(roster)
        );
        Err(Outcome::failed(FailureKind::Busy, reason))
    }
}
