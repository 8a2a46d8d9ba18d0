//! The machine's answers to operators' tools.

use rightlink_tree::{Fences, GroupId, High, Level, MAX_KEY_BYTES};
use rightlink_wire::{Explanation, Failure, FailureKind, Outcome, Reason, Response, Route, Validity, words};

use super::Machine;
use super::placement::Placement;
use super::requests::introduction;
use super::roster_questions::{self, Matter};
use super::tickets::Lead;
use crate::ClientId;
use crate::Format;
use crate::admin::{
    AdminReply, AdminRequest, CopyReport, MAX_RUN_DIGESTS, MachineStatus, MachineStatusExt, Move,
    RevocationsVersion,
};
use crate::admin::{Chore, LoadedDepot, MOST_LOADED_DEPOTS, Setting};
use crate::base::codec;
use crate::base::deadline::Deadline;
use crate::base::overload::value_budget::Claim;
use crate::cluster::gossip::Gossiper;
use crate::cluster::identity::elector::Elector;
use crate::cluster::leader_cache::Target;
use crate::message::Message;
use crate::message::index::IndexAsk;
use crate::message::query::{Ask, Origin, Query, Question};
use crate::ops::index::entry;
use crate::recovery::RecoveryRequest;
use crate::replica::Replica;
use crate::replica::leaves::history_room;
use crate::roster::{Change, Hold, Place, is_roster_group};
use crate::routing::Owner;

/// With the longest keys as fences, a page of extents takes about 64 KiB.
const EXTENTS_PER_PAGE: usize = 32;
/// A machine that is cut off from more groups than this is reported all the same.
const UNREACHABLE_GROUPS_SHOWN: usize = 8;

/// A request of a few bytes can ask for a report of a megabyte. One party is given this much of those between two polls.
const REPORT_BYTES_A_POLL: usize = 8 << 20;

/// What follows from a request that is in order.
pub(crate) enum Sequel {
    Reply(AdminReply),
    /// A reply that is encoded already.
    Answer(Outcome),
    /// The same, with a route that names other machines to ask.
    Refer(Outcome, Option<Route>),
    /// Some group's leader must answer it.
    Search(Ask),
    /// It is answered later, such as once its leaves have been read.
    Inspecting,
}

impl Machine {
    pub(super) fn handle_admin(&mut self, client: ClientId, id: u64, validity: Validity, request: &[u8]) {
        let reported = self.reported_bytes.get(&client.party()).copied().unwrap_or(0);
        if reported >= REPORT_BYTES_A_POLL {
            let reason = "this caller has asked for more reports at once than the machine can send. Nothing was changed.";
            return self.env.reply(client, id, Outcome::failed(FailureKind::Overloaded, reason));
        }
        let earlier = self.env.replies.len();
        self.answer_admin(client, id, validity, request);
        let bytes: usize =
            self.env.replies[earlier..].iter().map(|(_, reply)| reply.outcome.payload_bytes()).sum();
        self.reported_bytes.insert(client.party(), reported + bytes);
    }

    fn answer_admin(&mut self, client: ClientId, id: u64, validity: Validity, request: &[u8]) {
        let deadline = Deadline { not_after: validity.not_after, ..Deadline::NONE };
        let request = codec::decode(request)
            .map_err(|_| invalid(Reason::TooNew.saying(words::UNKNOWN_OPERATORS_REQUEST)));
        let request = request.and_then(|request| self.unless_late(request, deadline, validity.ticket));
        match request.and_then(|request| self.obey(request, (client, id), validity.author())) {
            Ok(Sequel::Reply(reply)) => {
                let ticket = Some(self.tickets.issue(self.roster_lead()));
                self.env
                    .net
                    .replies
                    .push((client, Response { ticket, ..self.env.net.response(id, reply.into()) }));
            }
            Ok(Sequel::Search(Ask::Roster(
                change @ (Change::Set(_)
                | Change::Drain(_)
                | Change::DrainOnto { .. }
                | Change::CancelDrain(_)),
            ))) if validity.ticket.is_some() => self.propose_or_refer(change, client, id, deadline),
            Ok(Sequel::Answer(outcome)) => self.env.reply(client, id, outcome),
            Ok(Sequel::Refer(outcome, route)) => {
                let response = Response { route: route.map(Box::new), ..self.env.response(id, outcome) };
                self.env.replies.push((client, response));
            }
            Ok(Sequel::Search(ask)) => self.search(
                Owner::Client { client, id, caller: None, has_route: false, wants_neighbours: false },
                ask,
                deadline,
            ),
            Ok(Sequel::Inspecting) => {}
            Err(failure) => self.env.reply(client, id, failure),
        }
    }

    /// Refuses a command whose sender has stopped waiting, or that a later one has overtaken.
    pub(super) fn unless_late(
        &mut self,
        request: AdminRequest,
        deadline: Deadline,
        ticket: Option<u64>,
    ) -> Result<AdminRequest, Outcome> {
        // A recovery sends hundreds of these at once, and their groups order them by the recovery's number.
        let is_numbered = matches!(request, AdminRequest::Recover(RecoveryRequest::Live(..)));
        self.unless_lapsed(deadline)?;
        if request.is_command() && !is_numbered && !self.tickets.redeem(ticket, self.roster_lead()) {
            Err(Outcome::Failed(Failure::overtaken()))
        } else {
            Ok(request)
        }
    }

    pub(super) fn unless_lapsed(&self, deadline: Deadline) -> Result<(), Outcome> {
        if deadline.has_lapsed(self.env.now, &self.env.clock) {
            Err(Outcome::Failed(Failure::lapsed()))
        } else {
            Ok(())
        }
    }

    pub(super) fn roster_lead(&self) -> Lead {
        self.leaderships().find(|&(group, _)| group == self.env.roster.home())
    }

    /// Proposes a change that a later command can undo, or says where to ask. Passed on, it could be overtaken on the way.
    fn propose_or_refer(&mut self, change: Change, client: ClientId, id: u64, deadline: Deadline) {
        let (home, env) = (self.env.roster.home(), &mut self.env);
        if self.replicas.current_state(home, env).is_ok()
            && let Some(replica) = self.replicas.get_mut(home)
        {
            let asker = Origin::Client { client, id, caller: None, knows_route: true };
            let query = Query::new(Question {
                asker,
                ask: Ask::Roster(change),
                seen: Default::default(),
                arrived: env.now,
                asked_end: None,
                deadline,
                claim: Claim::None,
            });
            return replica.handle_query(query, env);
        }
        let next = match env.leader_of(home) {
            Target::Leader(leader) => {
                // A refusal there goes to the caller, so only this can correct a stale guess.
                env.send(leader, Message::WhoLeads(home));
                leader
            }
            Target::Seeking => env.me,
            Target::Down => {
                let reason = "the roster's group has no majority, so settings and drains cannot change";
                return env.reply(client, id, Outcome::failed(FailureKind::Unavailable, reason));
            }
        };
        let refusal =
            Outcome::failed(FailureKind::Busy, "the leader of the roster's group could not be reached");
        let route = introduction(home, &[next], env).map(Box::new);
        env.net.replies.push((client, Response { route, ..env.net.response(id, refusal) }));
    }

    fn obey(
        &mut self,
        request: AdminRequest,
        asker: (ClientId, u64),
        author: Option<&rightlink_wire::Author>,
    ) -> Result<Sequel, Outcome> {
        let roster = &self.env.roster;
        let own_roster = || Sequel::Reply(AdminReply::Roster(Box::new((**roster).clone())));
        let change = |change| Sequel::Search(Ask::Roster(change));
        let done = Sequel::Reply(AdminReply::Done);
        if request == AdminRequest::Status && self.stands_aside() {
            return Ok(Sequel::Reply(AdminReply::StandsAside));
        }
        self.unless_withdrawn(request.is_for_fork())?;
        Ok(match request {
            // An operator takes this answer for the machine's confirmation of a change to the tables.
            AdminRequest::RosterFor(asker)
                if !Gossiper::may_send_roster(asker, &self.env)
                    || self.env.identity.tables_logged_in > self.env.storage.log.synced() =>
            {
                return Err(Outcome::failed(FailureKind::Busy, "the machine has not synced the roster yet"));
            }
            AdminRequest::Roster | AdminRequest::RosterFor(_) => {
                Sequel::Reply(AdminReply::Roster(Box::new(roster.without_receipt_key())))
            }
            AdminRequest::Naming(_) => {
                return Err(invalid("only a server knows what its callers have named"));
            }
            AdminRequest::Found(founding) if founding.cluster == roster.cluster => done,
            AdminRequest::Found(_)
            | AdminRequest::Draft(_)
            | AdminRequest::Seeds
            | AdminRequest::Shards
            | AdminRequest::RevokedAtFounding
            | AdminRequest::Callers
            | AdminRequest::Drafts => {
                return Err(invalid(format!("this machine already belongs to cluster {}", roster.cluster)));
            }
            // A machine that lost its disk gets its old number back even while the roster group is down. That gives it
            // no say: its groups refuse it while the old process answers, and otherwise fence that one (Rule 12).
            AdminRequest::Join(applicant) if roster.machine_at(&applicant.address).is_some() => own_roster(),
            AdminRequest::Join(applicant) => {
                applicant.validate().map_err(invalid)?;
                roster.check_admission(&applicant.address).map_err(invalid)?;
                change(Change::Join(applicant))
            }
            AdminRequest::Set(setting @ (Setting::MaxHold(_) | Setting::Release(_))) => {
                roster.require(Format::V10, "a hold").map_err(invalid)?;
                change(Change::Set(setting))
            }
            AdminRequest::Set(setting @ Setting::Table(..)) => {
                roster.require(Format::V10, "a table").map_err(invalid)?;
                change(Change::Set(setting))
            }
            AdminRequest::Tables(name) => self.tables(name, asker)?,
            AdminRequest::Set(setting) => change(Change::Set(setting)),
            AdminRequest::PlaceHold { name, place } => {
                roster.require(Format::V10, "a hold").map_err(invalid)?;
                // The clock of a machine that has just started is behind, and the hold would lapse too soon.
                let starting =
                    || Outcome::failed(FailureKind::Busy, "this machine has heard from no other yet");
                let advanced = self.env.clock.issue(self.env.now).ok_or_else(starting)?;
                let ext =
                    crate::roster::HoldExt::placed_by(author.filter(|_| roster.format() >= Format::V11));
                match place {
                    Some(place) => {
                        // No caller may take the counters where a recovery would not pass them.
                        let place = Place { aim: place.aim.min(roster.furthest_aim(advanced)), ..place };
                        change(Change::Hold(name, Hold { place, advanced, ext }))
                    }
                    None => change(Change::Set(Setting::Release(name))),
                }
            }
            AdminRequest::NoteBackup(age) => {
                let now = self.env.time_of_day;
                let complete_to = now.earlier_by(age);
                if roster.is_news_of_backup(complete_to, now) {
                    change(Change::NoteBackup { complete_to, now })
                } else {
                    done
                }
            }
            AdminRequest::Audit { before, most } => {
                Sequel::Reply(AdminReply::Audit(self.env.audit.page(before, most as usize)))
            }
            AdminRequest::Announce { .. } => done,
            AdminRequest::Drain(machine) => change(Change::Drain(machine)),
            AdminRequest::DrainOnto { machine, staying } => change(Change::DrainOnto { machine, staying }),
            AdminRequest::Forget(machine) => change(Change::Told(machine)),
            AdminRequest::CancelDrain(machine) => change(Change::CancelDrain(machine)),
            AdminRequest::Status => {
                let status = self.status();
                // Asking after them again means that the next status lists only those that are still unreachable.
                status.unreachable_groups.iter().for_each(|&group| _ = self.env.leader_of(group));
                // Likewise, the next status says if an idle disk has stopped.
                if self.env.format() >= crate::Format::V10 && !self.env.health.disk_full && !self.is_leaving()
                {
                    self.env.storage.log.sync_if_long_idle(self.env.now);
                }
                Sequel::Reply(AdminReply::Status(Box::new(status)))
            }
            AdminRequest::Nodes { group, level, keys } => {
                let replica = self.replicas.get(group).ok_or_else(|| no_replica(group)).and_then(readable)?;
                refuse_if_full(self.inspections.is_full())?;
                self.inspections.begin(asker, replica.core(), level, &keys, &mut self.env);
                Sequel::Inspecting
            }
            AdminRequest::Summary { group, level, keys } => {
                check_range(&keys)?;
                self.replicas.get(group).ok_or_else(|| no_replica(group)).and_then(readable)?;
                refuse_if_full(self.summaries.is_full())?;
                self.summaries.begin(asker, group, level, keys);
                Sequel::Inspecting
            }
            AdminRequest::RunDigests { level, pages } => Sequel::Reply(self.run_digests(level, &pages)?),
            AdminRequest::Copies { level, keys } => Sequel::Reply(self.copies_over(level, &keys)?),
            AdminRequest::Extents { group, from } => Sequel::Reply(self.extents_from(group, &from)?),
            AdminRequest::Move(wish) => self.check_move(wish)?,
            AdminRequest::RaiseRevisions { key, past } => {
                check_range(&Fences::new(&key, None))?;
                Sequel::Search(Ask::RaiseRevisions(key, past))
            }
            AdminRequest::RaiseRevisionBase { past, time } => {
                roster.require(crate::Format::V10, "a base of revisions").map_err(invalid)?;
                change(Change::RaiseRevisionBase { past, time, now: Default::default() })
            }
            AdminRequest::Purge(purge) => {
                self.require_purges()?;
                let progress = self.purges.ask(purge, &self.replicas, self.file_trouble, &mut self.env);
                Sequel::Reply(AdminReply::Purge(progress))
            }
            AdminRequest::Unindex(key) => {
                self.require_purges()?;
                let ask = |entry| Sequel::Search(Ask::Index(IndexAsk::Sweep(entry).into()));
                entry::of_record(&key).filter(|_| self.env.roster.parcel_index().is_on()).map_or(done, ask)
            }
            AdminRequest::Scatter(keys) => {
                check_range(&keys)?;
                Sequel::Search(Ask::Scatter(keys))
            }
            AdminRequest::PlaceEdges(depots) => self.place_edges(depots, asker)?,
            AdminRequest::EmptyLeaving { group, keys } => self.check_emptying(group, keys)?,
            AdminRequest::Hold(chore, span) => {
                self.env.net.cx.holds.insert(chore, self.env.net.cx.now + span);
                done
            }
            AdminRequest::Vouch => {
                self.replicas.vouch(self.env.now);
                Elector::end_suspicion(&mut self.env);
                done
            }
            AdminRequest::VouchForRoster => return Err(invalid("no word stands in for the restart check")),
            AdminRequest::AwaitQuorum(epoch) => self.await_quorum(epoch)?,
            AdminRequest::Upgrade(request) => self.upgrade(request)?,
            AdminRequest::Recover(request) => self.recover(request)?,
            AdminRequest::Revocations { known } => self.revocations(known),
        })
    }

    fn place_edges(&mut self, depots: Vec<LoadedDepot>, asker: (ClientId, u64)) -> Result<Sequel, Outcome> {
        if depots.len() > MOST_LOADED_DEPOTS || depots.iter().any(|it| it.last_key.len() > MAX_KEY_BYTES) {
            return Err(invalid(format!(
                "name at most {MOST_LOADED_DEPOTS} depots, each by one of its keys"
            )));
        }
        if self.env.format() < Format::V11
            || self.env.is_held(Chore::Moves)
            || self.env.is_held(Chore::Balance)
        {
            return Ok(Sequel::Reply(AdminReply::Done));
        }
        if self.placement.is_some() {
            return Err(Outcome::failed(FailureKind::Busy, "the edges of another load are being placed"));
        }
        (self.placement, self.env.wants_tick) =
            (Some(Placement::new(asker, depots, &self.copies, &self.env)), true);
        Ok(Sequel::Inspecting)
    }

    /// A machine that is cut off may have missed a new table, or a drop.
    fn tables(&mut self, name: Option<String>, asker: (ClientId, u64)) -> Result<Sequel, Outcome> {
        match name {
            Some(name) => {
                self.roster_questions.take(Matter::Table(name), asker, &self.replicas, &mut self.env);
                Ok(Sequel::Inspecting)
            }
            None if self.replicas.has_no_majority(&self.env) => Err(roster_questions::cut_off()),
            None => Ok(Sequel::Reply(AdminReply::Tables(self.env.roster.tables().iter().cloned().collect()))),
        }
    }

    /// Answers a proxy's poll, and names the machines to ask next: those that hold the roster.
    ///
    /// A machine that hears no majority refuses, since it may have missed a revocation. It may also be well, and the
    /// only one that the proxy knows, so it names its neighbours (Rule 5).
    fn revocations(&self, known: Option<RevocationsVersion>) -> Sequel {
        let roster = &self.env.roster;
        if self.replicas.has_no_majority(&self.env) {
            let failure = Failure::new(FailureKind::Unavailable, "this machine is cut off from its groups");
            let refusal = Outcome::Failed(Failure { may_be_cut_off: true, ..failure });
            return Sequel::Refer(
                refusal,
                introduction(roster.home(), self.env.overlay.neighbours(), &self.env),
            );
        }
        let version = RevocationsVersion { recoveries: roster.recoveries(), edition: roster.edition };
        let names = (known != Some(version)).then(|| roster.settings.revoked.clone());
        let holders = introduction(roster.home(), roster.members_of(roster.home()), &self.env);
        Sequel::Refer(AdminReply::Revocations { version, names }.into(), holders)
    }

    fn run_digests(&self, level: Level, pages: &[Fences]) -> Result<AdminReply, Outcome> {
        let are_in_order = pages.is_sorted_by(|left, right| !left.high.is_above(&right.low));
        if pages.len() > MAX_RUN_DIGESTS || !are_in_order || pages.iter().any(Fences::is_empty) {
            return Err(invalid(format!(
                "name at most {MAX_RUN_DIGESTS} ranges, in key order and none empty"
            )));
        }
        let runs = self.copies.level(level);
        Ok(AdminReply::RunDigests(
            pages.iter().map(|page| runs.map_or(0, |runs| runs.digest(page))).collect(),
        ))
    }

    fn check_move(&self, wish: Move) -> Result<Sequel, Outcome> {
        if is_roster_group(wish.to) || !self.env.roster.groups.contains_key(&wish.to) {
            return Err(invalid(format!("there is no group {} that could hold nodes", wish.to)));
        }
        if wish.level > self.copies.root_level() {
            return Err(invalid(format!("the tree has no level {}", wish.level.0)));
        }
        Ok(Sequel::Search(Ask::Move(wish)))
    }

    pub(super) fn require_purges(&self) -> Result<(), Outcome> {
        self.env.roster.require(crate::Format::V10, "a purge").map_err(invalid)
    }

    fn check_emptying(&self, group: GroupId, keys: Fences) -> Result<Sequel, Outcome> {
        if !self.env.roster.groups.contains_key(&group) {
            return Err(invalid(format!("there is no group {group}")));
        }
        check_range(&keys)?;
        Ok(Sequel::Search(Ask::EmptyLeaving(group, keys)))
    }

    pub fn status(&self) -> MachineStatus {
        let down =
            self.env.leader_cache.down_groups().filter(|group| self.env.roster.groups.contains_key(group));
        MachineStatus {
            machine: self.env.me,
            start: self.env.start,
            roster_edition: self.env.roster.edition,
            recoveries: self.env.roster.recoveries(),
            replicas: self.replicas.statuses(&self.env),
            lacks_roster_proof: self.env.identity.roster_check.lacks_proof(),
            unheard: self.env.identity.roster_check.unheard(),
            unsalvaged: self.replicas.unsalvaged(&self.env).collect(),
            root_level: self.copies.root_level(),
            runs: self.copies.runs() as u64,
            cache_bytes: self.env.storage.cache.bytes() as u64,
            metadata: self.env.storage.cache.metadata(&self.env.limits),
            disk_full: self.env.health.disk_full,
            disk_slow: self.env.health.is_disk_slow(),
            condition: self.env.health.condition(self.env.now),
            probation: self.env.health.probation(self.env.now),
            sync_wait: self.env.storage.log.lag(self.env.now),
            damaged_pages: self.env.storage.pages.damaged().len() as u64,
            unreachable_groups: down.take(UNREACHABLE_GROUPS_SHOWN).collect(),
            twins: self.env.identity.twins.seen_lately(self.env.now),
            time_of_day: self.env.time_of_day,
            clock: self.env.clock.issue(self.env.now),
            expiry_stopped: self.replicas.iter().any(|replica| replica.is_expiry_stopped(&self.env)),
            busy: self.env.load.gauge.burden.busy,
            handicap: self.env.load.gauge.burden.handicap,
            file_trouble: self.file_trouble,
            free_bytes: self.env.health.free_bytes,
            watermark: self.env.health.watermark,
            counters: self.env.counters.clone(),
            traffic: self.traffic.clone(),
            ext: MachineStatusExt {
                alarms: self.receipt_alarms(),
                unproven_rollbacks: self.env.identity.alarms.unproven_rollbacks(),
                missing_mark: self.env.health.missing_mark.clone(),
                is_leaving: self.is_leaving(),
                lost_tables: self.env.identity.lost_tables.clone(),
                holds_moves: self.env.is_held(crate::admin::Chore::Moves),
                awaits_enrolment: self.awaits_enrolment(),
                is_suspect: self.is_suspect_elector(),
                trail_passed_over: self.audit_spread.passed_over().to_vec(),
                room_for_rewind: history_room::spare_bytes(&self.env).filter(|_| !self.env.health.disk_full),
                has_stopped_disk: self.env.health.has_stopped_disk(),
                awaits_trail: self.audit_spread.is_catching_up(&self.env.storage),
                owes_trail: self
                    .audit_spread
                    .hand_over
                    .is_owed(self.replicas.count_leaderless(&self.env), &self.env),
                utilization_percent: self.env.load.utilization.percent(),
                has_met_overload: self.env.load.gauge.has_refused(self.env.now),
                elector: self.env.identity.elector.answer(&self.env.roster).map(|(id, _)| id),
            },
        }
    }

    fn extents_from(&self, group: GroupId, from: &[u8]) -> Result<AdminReply, Outcome> {
        let replica = self.replicas.get(group).ok_or_else(|| no_replica(group)).and_then(readable)?;
        let mut all = replica.core().state.nodes.leaf_extents(&Fences::new(from, None));
        let extents = all.by_ref().take(EXTENTS_PER_PAGE).collect();
        Ok(AdminReply::Extents { extents, next: all.next().map(|extent| extent.low) })
    }

    fn copies_over(&self, level: Level, keys: &Fences) -> Result<AdminReply, Outcome> {
        let below = level.below().ok_or_else(|| invalid("leaves have no copies"))?;
        let (children, rest) = self.copies.page(below, keys, self.env.limits.frame_bytes);
        let next = rest.map(|rest| rest.low);
        let fences =
            Fences { low: keys.low.clone(), high: next.clone().map_or(keys.high.clone(), High::Key) };
        Ok(AdminReply::Copies { copy: CopyReport { fences, children }, next })
    }
}

fn refuse_if_full(is_full: bool) -> Result<(), Outcome> {
    if is_full {
        Err(Outcome::failed(FailureKind::Overloaded, "too many checks are under way"))
    } else {
        Ok(())
    }
}

fn check_range(keys: &Fences) -> Result<(), Outcome> {
    if keys.is_empty() || keys.bounds().any(|bound| bound.len() > MAX_KEY_BYTES + 1) {
        return Err(invalid("the range is empty, or has a bound that is longer than any key"));
    }
    Ok(())
}

/// Refuses a replica whose nodes cannot be read just now.
pub(super) fn readable(replica: &Replica) -> Result<&Replica, Outcome> {
    let busy = || Outcome::failed(FailureKind::Busy, "the machine is installing a new copy of the group");
    replica.core().state.is_whole().then_some(replica).ok_or_else(busy)
}

fn no_replica(group: GroupId) -> Outcome {
    invalid(format!("this machine has no replica of group {group}"))
}

pub(super) fn invalid(problem: impl Into<Explanation>) -> Outcome {
    Outcome::failed(FailureKind::Invalid, problem)
}
