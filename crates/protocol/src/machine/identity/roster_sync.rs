//! A machine's dealings with the roster: keeping its copy current, and telling it what no group can.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::GroupId;

use super::electorate::ElectorateUpkeep;
use super::farewell::{Departure, Herald};
use crate::admin::AdminRequest;
use crate::base::condition::Condition;
use crate::cluster::identity::majority_lease::MajorityLease;
use crate::cluster::identity::receipt_tags::ReceiptTags;
use crate::env::{Context, Env, Network};
use crate::machine::Machine;
use crate::machine::replicas::Replicas;
use crate::machine::room::{self, RoomJudge};
use crate::message::Message;
use crate::message::query::LeaderStatus;
use crate::persist::LogRecord;
use crate::replica::Replica;
use crate::roster::{Change, Description, ReceiptKey, Roster, RosterDelta, Stage};
use crate::{Format, MachineId, Moment, Start, Time, TimeOfDay};

const REPEAT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct RosterSync {
    due_at: Time,
    /// The last edition that asked nothing of this machine.
    content_with: u64,
    unborn_since: BTreeMap<GroupId, Time>,
    herald: Herald,
    pub electorate: ElectorateUpkeep,
    room: RoomJudge,
    pub departure: Departure,
    wants_confirmation: bool,
    /// The zone with which this process was started, if its driver has said.
    zone: Option<String>,
}

impl RosterSync {
    pub fn new(env: &Context) -> RosterSync {
        let mut upkeep = RosterSync::default();
        // The roster on the disk may be one that an earlier start took from a seed.
        upkeep.departure.doubt_removal(env);
        upkeep
    }

    pub fn tick(&mut self, replicas: &Replicas, env: &mut Env) {
        let is_due = env.now >= self.due_at;
        if is_due {
            self.due_at = env.now + REPEAT;
            self.speak_up(replicas, env);
            self.describe_machine(replicas, env);
            self.abandon_stillborn(replicas, env);
            abandon_unfounded(replicas, env);
            report_incarnations(replicas, env);
            ReceiptTags::tick(env);
            self.electorate.tick(replicas, env);
            self.herald.tick(replicas, env);
            self.departure.tick(replicas, env);
        }
        if self.wants_confirmation {
            MajorityLease::tick(env);
        }
        let (renews, clocks) = (env.roster.has_retention(), env.clocks());
        let should_ask =
            is_due && (renews || self.wants_confirmation || env.identity.elector.is_ahead_of(&env.roster));
        let lease = &mut env.identity.roster_lease;
        if should_ask && let Some(number) = lease.poll_question(renews, clocks, &mut env.net.rng) {
            env.net.send_to_leader(env.roster.home(), Message::WhichEdition(number));
        }
    }

    pub fn name_edition(to: MachineId, number: Start, replicas: &mut Replicas, env: &mut Network) {
        let home = env.roster.home();
        if let Err(outlook) = replicas.current_state(home, env) {
            env.send(to, Message::LeaderStatus(home, outlook));
        } else if let Some(replica) = replicas.get_mut(home) {
            replica.handle_edition_question(to, number);
        }
    }

    fn speak_up(&mut self, replicas: &Replicas, env: &mut Network) {
        // A machine with a faulty disk must not call off its own replacement.
        if self.content_with == env.roster.edition || env.health.condition(env.now) >= Condition::Faulty {
            return;
        }
        if !env.roster.is_missing(env.me) && !env.roster.owes_a_group(env.me) {
            return self.content_with = env.roster.edition;
        }
        // A machine that reaches the roster but not one of its leaders would otherwise call off its own
        // replacement every time.
        let is_cut_off = replicas.iter().any(|replica| {
            let entry = env.roster.groups.get(&replica.core().state.group());
            entry.is_some_and(|entry| entry.holders().any(|holder| holder == env.me))
                && replica.outlook(env) == LeaderStatus::Electing
        });
        if !is_cut_off {
            env.petition(Change::Present(env.me, env.start));
        }
    }

    /// Corrects the roster's entry for this machine.
    fn describe_machine(&mut self, replicas: &Replicas, env: &mut Env) {
        let Some(entry) = env.roster.machines.get(&env.me) else { return };
        let room = self.room.judge(entry.room, replicas, env);
        let zone = self.zone.as_ref().unwrap_or(&entry.zone);
        if (zone, room) != (&entry.zone, entry.room) {
            env.net.petition(Change::Describe(env.me, Description { zone: zone.clone(), room }));
        }
        if let Some(news) = room::news(replicas, env) {
            env.net.petition(Change::Measure(env.me, news));
        }
    }

    fn abandon_stillborn(&mut self, replicas: &Replicas, env: &mut Network) {
        // Every member keeps the count, so that a new leader need not begin it again.
        if replicas.get(env.roster.home()).is_none() {
            return self.unborn_since.clear();
        }
        let leads = replicas.outlook(env.roster.home(), env) == LeaderStatus::Leading;
        let unborn = env.roster.groups.iter().filter(|(_, entry)| entry.stage == Stage::Unborn);
        let since = |group| self.unborn_since.get(&group).copied().unwrap_or(env.now);
        self.unborn_since = unborn.map(|(&group, _)| (group, since(group))).collect();
        for (&group, &since) in &self.unborn_since {
            if leads && env.now - since >= env.limits.stillborn_after {
                env.moments |= Moment::GroupAbandoned;
                env.petition(Change::Abandon(group));
            }
        }
    }
}

/// Gives up the new groups that an earlier start of this machine was to found, and of which its disk has nothing. Nobody
/// else may found them, so there is no point in waiting.
fn abandon_unfounded(replicas: &Replicas, env: &mut Network) {
    for replica in replicas.iter().filter(|replica| replica.is_forgetful()) {
        let group = replica.core().state.group();
        let Some(entry) = env.roster.groups.get(&group).filter(|entry| entry.stage == Stage::Unborn) else {
            continue;
        };
        if entry.founders.iter().any(|&(founder, start)| founder == env.me && start != env.start) {
            env.petition(Change::Abandon(group));
        }
    }
}

/// Has the roster's leader make an edition after a member's disk may have gone back. See [`crate::roster::Ancestry`].
fn report_incarnations(replicas: &Replicas, env: &mut Network) {
    let home = replicas.get(env.roster.home()).filter(|home| home.core().is_current());
    let digest = home.map(|home| home.incarnation_digest().with_leaps_of(home.core().consensus.term()));
    if let Some(digest) = digest.filter(|&now| now != env.roster.incarnations) {
        env.hand_in(Change::Incarnations(digest));
    }
}

impl Machine {
    /// Takes a secret key, which may become that of the cluster's receipts. It should be the same at each start.
    pub fn offer_receipt_key(&mut self, key: ReceiptKey) {
        self.env.identity.receipt_tags.spare_key = Some(key);
    }

    /// Finds out whether the roster changed while this machine was down, and from then on whether a majority still answers.
    pub fn confirm_roster(&mut self) {
        self.upkeep.wants_confirmation = true;
    }

    /// Says which zone the machine is in now. If that has changed, its replicas are placed anew.
    pub fn declare_zone(&mut self, zone: String) {
        self.upkeep.zone = Some(zone);
    }

    /// Returns the request by which a seed must be asked for its roster. Only a sealed machine knows that the seed can read the newer.
    pub fn question_for_seeds(&self) -> AdminRequest {
        if self.directory_format() >= Format::V11 {
            AdminRequest::RosterFor(self.env.me)
        } else {
            AdminRequest::Roster
        }
    }

    /// Takes the roster of a machine of `--join` that this one's roster does not list.
    pub fn handle_seed_roster(&mut self, now: Time, roster: Roster) {
        self.env.set_time(now);
        // A machine that has run alone on an old disk may have acknowledged writes, and must keep them.
        let is_ours = roster.cluster == self.env.roster.cluster && !self.stands_aside();
        if is_ours && !roster.machines.keys().any(|&machine| self.screens_out(machine)) {
            let knew_of_removal = self.env.roster.has_removed_machine(self.env.me);
            self.adopt_roster(roster);
            // A late answer must not undo a member's word: the machine may have said farewell, and be stopping.
            if !knew_of_removal {
                self.upkeep.departure.doubt_removal(&self.env);
            }
        }
    }

    /// Says whether any such machine has yet to answer during this start.
    pub fn handle_silent_seeds(&mut self, any: bool) {
        self.env.identity.roster_check.has_silent_seed = any;
    }

    /// Whether a replica that may be an image waits for a silent seed.
    pub fn awaits_seeds(&self) -> bool {
        let waits = |replica: &Replica| {
            let core = replica.core();
            replica.has_only_watermark()
                && core.consensus.membership().voters.len() <= 1
                && self.env.identity.roster_check.may_have_missed_growth(core.state.group(), &self.env.roster)
        };
        !self.env.health.trusts_watermark && self.replicas.active().any(waits)
    }

    pub fn is_roster_confirmed(&self) -> bool {
        self.env.is_roster_confirmed()
    }

    /// Returns a time since this start after which a majority has said that the machine has missed no revocation, if one has.
    pub fn majority_heard_at(&self) -> Option<(Time, TimeOfDay)> {
        self.env.identity.majority_lease.renewed_at
    }

    /// Whether the machine has passed its restart check. It takes no particular group to do so.
    pub fn has_compared_rosters(&self) -> bool {
        !self.env.identity.roster_check.is_pending()
    }

    /// Says which machines are waited for, while [`MachineStatus::lacks_roster_proof`](crate::admin::MachineStatus) holds.
    pub fn describe_roster_wait(&self) -> String {
        self.env.identity.roster_check.describe_wait(&self.env.roster)
    }

    pub(crate) fn adopt_roster(&mut self, roster: Roster) {
        let own = &self.env.roster;
        if roster.edition <= own.edition
            || roster.format() < own.format()
            || !own.may_follow(&roster)
            || own.has_forked_from(roster.edition, roster.ancestry())
        {
            return;
        }
        if roster.has_overlooked_machine(self.env.me) {
            // No operator has given this machine up, so it keeps its own history. A mere claim has none to conflict with.
            self.rivals.stands_aside |= !roster.is_claim();
            return;
        }
        self.edit_roster(|own| {
            *own = roster;
            true
        });
    }

    pub(crate) fn handle_peer_roster(&mut self, from: MachineId, roster: Roster) {
        let edition = roster.edition;
        self.adopt_roster(roster);
        self.upkeep.departure.hear_edition(from, edition, &self.env);
    }

    pub(crate) fn handle_amendment(&mut self, from: MachineId, amendment: RosterDelta) {
        let edition = amendment.edition();
        self.edit_roster(|own| own.amend(amendment));
        self.upkeep.departure.hear_edition(from, edition, &self.env);
    }

    /// `edit` returns whether it changed anything.
    fn edit_roster(&mut self, edit: impl FnOnce(&mut Roster) -> bool) {
        let env = &mut self.env;
        let known = env.peers.known().filter_map(|peer| Some((peer, env.roster.address_of(peer)?.clone())));
        let known: Vec<_> = known.collect();
        let history = |roster: &Roster| {
            (
                roster.lineage().head(),
                roster.home(),
                roster.recoveries(),
                roster.epoch(),
                roster.id_to_leave(),
            )
        };
        let (before, revoked) = (history(&env.roster), env.roster.settings.revoked.clone());
        let format = env.format();
        let last_departure = env.roster.last_departure();
        let (tables, index) = (env.roster.tables().clone(), env.roster.parcel_index());
        if !edit(Arc::make_mut(&mut env.net.cx.roster)) {
            return;
        }
        env.identity.lost_tables =
            env.roster.tables().lost_among(env.identity.lost_tables.iter().chain(tables.iter()));
        let is_gone = |replica: &Replica| env.roster.has_removed_group(replica.core().state.group());
        let halts_any = self.replicas.active().any(is_gone);
        let removes_machine = env.roster.last_departure() != last_departure;
        let changes_tables = *env.roster.tables() != tables || env.roster.parcel_index() != index;
        if history(&env.roster) != before
            || changes_tables
            || env.format() != format
            || halts_any
            || env.roster.settings.revoked != revoked
            || removes_machine
        {
            // No restart may find a replica of a successor beside a roster from before its recovery. Nor may
            // it take a group for live whose replica has applied its whole log. And a restart that cannot reach the
            // roster's group goes by the revoked names on its disk. Nor may it wait for a machine that has erased itself,
            // or take a name for a table that has been dropped.
            let batch = env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
            if removes_machine {
                env.identity.removal_logged_in = batch;
            }
            if changes_tables {
                env.identity.tables_logged_in = batch;
            }
        }
        for (peer, address) in
            known.into_iter().filter(|&(peer, _)| env.net.cx.roster.has_removed_machine(peer))
        {
            env.net.peers.keep_address(peer, address, env.net.cx.now);
        }
        env.net.cx.clock.advance_to(env.net.cx.now, env.net.cx.roster.least_stamp());
        env.net.leader_cache.forget_removed(&env.net.cx.roster);
        env.net.overlay.follow_roster(&env.net.cx.roster, env.net.cx.me);
        self.gossiper.announce_roster(env);
        self.replicas.follow_roster(env);
    }

    /// Lets the machine say farewell once it [is removed](Machine::is_removed). By then its next start must be sure to erase it.
    pub fn allow_farewell(&mut self) {
        self.upkeep.departure.may_say_farewell = true;
    }

    /// Whether the machine has been drained and removed, and has dropped every replica. Each was proved to be elsewhere,
    /// so nothing on its disk is of use any more. Some member's disk has the removal, so no restart will wait for it.
    pub fn is_removed(&self) -> bool {
        self.env.roster.has_removed_machine(self.env.me)
            && self.replicas.iter().next().is_none()
            && !self.upkeep.departure.awaits_member()
    }
}
