//! One machine: events in, effects out.
//!
//! [`Machine`] owns the parts and carries what they have for each other. It decides nothing itself. This file has
//! its life: the start, the poll and the tick. Clients come in by [`front`], other machines by [`mail`], and
//! operators by [`operator`].

mod acts;
mod assistant;
pub(crate) mod beat;
mod deadlines;
mod focus;
mod identity;
mod inspection;
mod messages;
mod operator;
pub(crate) mod overload;
mod parcels;
mod placement;
mod purges;
#[cfg(test)]
mod races;
mod readings;
mod replicas;
mod requests;
mod room;
mod roster_questions;
mod shards;
pub(crate) mod snapshots;
mod summaries;
#[cfg(test)]
mod tests;
mod tickets;
mod upgrade;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;

use rightlink_tree::GroupId;
use rightlink_wire::{Address, Response, Seen};

pub use self::assistant::Assistant;
use self::beat::Ticker;
use self::deadlines::ClockInquiries;
use self::focus::Focus;
use self::identity::leaving::Leaving;
pub use self::identity::rivals::RIVAL_HISTORIES;
use self::identity::rivals::Rivals;
use self::identity::roster_sync::RosterSync;
use self::inspection::Inspections;
use self::overload::intake::Intake;
use self::parcels::ParcelLookups;
use self::placement::Placement;
use self::purges::Purges;
use self::replicas::Replicas;
use self::roster_questions::RosterQuestions;
use self::shards::Shards;
use self::snapshots::SnapshotRounds;
use self::summaries::Summaries;
use self::tickets::Tickets;
use crate::admin::traffic::Traffic;
use crate::admin::{Chore, NodeReport, ReceiptAlarms};
use crate::base::clock::Clock;
use crate::base::dated::TimeOfDay;
use crate::base::deadline::Deadline;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::checkpoint::Checkpoints;
use crate::checkpoint::restart::Recovery;
use crate::cluster::audit::{Gate, Spread};
use crate::cluster::gossip::Gossiper;
use crate::cluster::health::{DiskProgress, Health};
use crate::cluster::identity::alarms::Alarms;
use crate::cluster::identity::elector::Elector;
use crate::cluster::identity::roster_check::RosterCheck;
use crate::cluster::identity::rounds::Rounds;
use crate::cluster::identity::twins::Eviction;
use crate::cluster::identity::witness::Witness;
use crate::cluster::large_envelopes::LargeEnvelopes;
use crate::cluster::liveness_reports::LivenessReports;
use crate::cluster::load::Budget;
use crate::cluster::load::planner::Planner;
use crate::env::{self, Env};
use crate::message::query::Ask;
use crate::message::{Envelope, Message};
use crate::persist::Cache;
use crate::replica::overload::background;
use crate::roster::Roster;
use crate::routing::{Copies, Inquirers, Neighbours, Owner, Relays, SearchContext, Searches, Survey};
use crate::storage::{DiskEvent, DiskRequest, FileTrouble, LogSeq, Recovered};
use crate::{ClientId, Index, Limits, MachineId, Moment, Moments, PartyId, Start, Term, Time};

/// A search that stays on this machine takes a few rounds for each level. What is left after this many waits for
/// the next poll, so that heartbeats and replies go out in between.
const MAX_ROUNDS: u32 = 64;

pub struct Config {
    pub me: MachineId,
    /// Must differ from every earlier start. It also seeds all of the machine's randomness.
    pub start: Start,
    /// The roster with which the machine was admitted. A newer one on its disk takes its place.
    pub roster: Roster,
    /// The memory for leaves. Like the limits, it is for all the shards of the machine's node together.
    pub cache_bytes: usize,
    pub limits: Limits,
}

#[derive(Debug)]
pub enum Effect {
    Reply(ClientId, Response),
    Send { to: MachineId, address: Address, envelope: Envelope },
    Disk(DiskRequest),
}

/// The driver calls any number of `handle_*` methods and then [`Machine::poll`]. Whatever arrived between
/// two polls shares one log batch, one round of read confirmations and one envelope to each peer.
pub struct Machine {
    env: Env,
    replicas: Replicas,
    intake: Intake,
    /// Whether it needed a pause in the entries of the index at the last poll.
    needs_pause: bool,
    searches: Searches,
    copies: Copies,
    neighbours: Neighbours,
    relays: Relays,
    survey: Survey,
    gossiper: Gossiper,
    /// Exists while this machine leads the roster's group.
    planner: Option<Planner>,
    placement: Option<Placement>,
    upkeep: RosterSync,
    shards: Shards,
    rivals: Rivals,
    leaving: Leaving,
    inspections: Inspections,
    summaries: Summaries,
    inquirers: Inquirers,
    parcels: ParcelLookups,
    roster_questions: RosterQuestions,
    purges: Purges,
    snapshot_rounds: SnapshotRounds,
    clock_inquiries: ClockInquiries,
    /// The size of the reports that each party has been given since the last poll.
    reported_bytes: BTreeMap<PartyId, usize>,
    tickets: Tickets,
    audit_gate: Gate,
    audit_spread: Spread,
    large_envelopes: LargeEnvelopes,
    traffic: Traffic,
    link_closed: bool,
    /// The messages to itself that the last poll had no rounds left for.
    to_self: Vec<Message>,
    /// The edition of the roster that a recovery last had written to the log, and the batch that holds it.
    logged_roster: Option<(u64, LogSeq)>,
    beat: Ticker,
    focus: Focus,
    /// The disk keeps the files of an unusable store, and has not been told that it may give them up.
    guards_set_aside: bool,
    file_trouble: FileTrouble,
}

impl Machine {
    pub fn new(now: Time, config: Config, recovered: Recovered) -> Machine {
        let Config { me, start, roster, cache_bytes, limits } = config;
        let address = roster.address_of(me).cloned();
        let (watermark, guards_set_aside) = (recovered.watermark_place, recovered.has_set_aside);
        let sealed = upgrade::format_of_marks(&recovered);
        let Recovery {
            replicas,
            dropped,
            lineage,
            roster,
            clock,
            uptime,
            log,
            pages,
            receipts,
            audit,
            is_behind,
            lost_tables,
        } = Recovery::new(recovered, roster, start);
        let elector = Elector::new(log.found_pledge(), (me, start), &roster);
        let roster_check = RosterCheck::new(now, (me, start), &roster);
        let cx = env::Context {
            me,
            address,
            start,
            now,
            polls: 0,
            congested: Vec::new(),
            roster: Arc::new(roster),
            sealed,
            limits,
            clock: Clock::new(now, clock, uptime),
            time_of_day: TimeOfDay::default(),
            holds: BTreeMap::new(),
            is_crowded: false,
        };
        let net = env::Network {
            cx,
            rng: fastrand::Rng::with_seed(start.0),
            health: Default::default(),
            counters: Default::default(),
            moments: Moments::new(),
            peers: Default::default(),
            peer_clocks: Default::default(),
            overlay: Default::default(),
            leader_cache: Default::default(),
            load: env::Load {
                loads: Default::default(),
                allowance: Default::default(),
                budget: Default::default(),
                cadence: Default::default(),
                gauge: Default::default(),
                offload: Default::default(),
                phases: Default::default(),
                utilization: Default::default(),
                throttle: Default::default(),
                held_by_leaders: Default::default(),
                session_memory: Default::default(),
            },
            answered: Vec::new(),
            replies: Vec::new(),
            errands: Vec::new(),
            petitions: LivenessReports::default(),
            has_news: true,
            heartbeat_now: true,
            wants_tick: true,
            wake: now,
        };
        let mut env = Env {
            net,
            identity: env::Identity {
                roster_lease: Default::default(),
                removal_logged_in: Default::default(),
                tables_logged_in: Default::default(),
                lost_tables,
                may_lack_edition: false,
                roster_check,
                majority_lease: Default::default(),
                elector,
                rounds: Default::default(),
                twins: Default::default(),
                alarms: Default::default(),
                receipt_tags: Default::default(),
                witness: Witness::new(receipts),
            },
            storage: env::Storage { log, pages, cache: Cache::new(cache_bytes) },
            audit,
        };
        env.health.watermark = watermark;
        env.net.overlay.follow_roster(&env.net.cx.roster, me);
        env.net.cx.clock.advance_to(now, env.net.cx.roster.least_stamp());
        if env.roster.machines.len() == 1 {
            env.net.cx.clock.hear(now, clock);
        }
        Machine {
            shards: Shards::new(&mut env),
            replicas: Replicas::new(replicas, Checkpoints::new(now, lineage, dropped), &mut env),
            intake: Intake::default(),
            needs_pause: false,
            searches: Searches::new(&mut env.rng),
            copies: Copies::default(),
            neighbours: Neighbours::default(),
            relays: Relays::default(),
            survey: Survey::default(),
            gossiper: Gossiper::default(),
            planner: None,
            placement: None,
            upkeep: RosterSync::new(&env),
            rivals: Rivals::default(),
            leaving: Leaving::default(),
            inspections: Inspections::default(),
            summaries: Summaries::default(),
            parcels: ParcelLookups::default(),
            roster_questions: RosterQuestions::default(),
            purges: Purges::default(),
            snapshot_rounds: SnapshotRounds::default(),
            clock_inquiries: ClockInquiries::default(),
            inquirers: Inquirers::default(),
            reported_bytes: BTreeMap::new(),
            tickets: Tickets::new(start),
            audit_gate: Gate::default(),
            audit_spread: Spread::new(is_behind, &mut env),
            large_envelopes: LargeEnvelopes::default(),
            traffic: Traffic::default(),
            link_closed: false,
            to_self: Vec::new(),
            logged_roster: None,
            beat: Ticker::new(now),
            focus: Focus::default(),
            guards_set_aside,
            file_trouble: FileTrouble { has_set_aside: guards_set_aside, is_index_unreadable: false },
            env,
        }
    }

    pub fn handle_disk(&mut self, now: Time, event: DiskEvent) {
        let env = &mut self.env;
        env.set_time(now);
        match event {
            DiskEvent::Logged(seq) => {
                env.net.load.throttle.note_wait(env.storage.log.lag(now));
                env.storage.log.handle_logged(seq, now);
                env.identity.elector.handle_logged(seq);
                self.replicas.handle_logged(&env.storage);
            }
            DiskEvent::Stored => {
                if env.storage.pages.handle_stored() {
                    self.replicas.handle_checkpoint_durable(env);
                }
            }
            DiskEvent::Read(page, records) => {
                env.counters.pages_read += 1;
                env.counters.pages_damaged += u64::from(env.storage.pages.handle_read(now, page, records));
            }
            DiskEvent::Digested(id, reports) => {
                env.counters.pages_read += reports.iter().flatten().count() as u64;
                self.summaries.handle_digested(id, reports, &mut env.storage.pages);
            }
            DiskEvent::Encoded(id, page) => {
                env.counters.pages_read += 1;
                env.counters.pages_damaged += u64::from(env.storage.pages.handle_encoded(now, id, page));
            }
            DiskEvent::LaidOut(id, page, layout) => env.storage.pages.handle_laid_out(id, page, layout),
            DiskEvent::Parts(page, parts) => {
                env.counters.pages_read += 1;
                env.counters.pages_damaged += u64::from(env.storage.pages.handle_parts(now, page, parts));
            }
            DiskEvent::Excerpts(page, parts) => {
                env.counters.pages_read += 1;
                env.counters.pages_damaged += u64::from(env.storage.pages.handle_excerpts(now, page, parts));
            }
            DiskEvent::Scrubbed(page, is_sound) => {
                env.counters.pages_read += 1;
                env.counters.pages_damaged +=
                    u64::from(env.storage.pages.handle_scrubbed(now, page, is_sound));
            }
            DiskEvent::Full(full) => {
                // Clients take a refusal for want of room as final, so leaders should hear at once that there is some.
                env.heartbeat_now |= env.health.disk_full && !full;
                env.health.disk_full = full;
            }
            DiskEvent::LogRoom { after, bytes, store_bytes } => {
                env.storage.log.handle_room(after, bytes, store_bytes);
                if env.storage.log.room.is_low() {
                    // The sooner that leaders refuse writes, the fewer are left waiting for this disk.
                    env.heartbeat_now = true;
                    env.moments |= Moment::LogFull;
                }
            }
            DiskEvent::Wiped(number) => self.purges.handle_wiped(number),
            DiskEvent::LogUnlimited => env.storage.log.room.lift_limit(),
        }
    }

    /// Does the work that is due, appends the effects with the replies last, and returns when it next wants to be polled.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        let wake = self.poll_in_place(now, effects);
        effects.extend(self.replies().drain(..).map(|(client, response)| Effect::Reply(client, response)));
        wake
    }

    /// Returns the replies that [`Machine::poll_in_place`] has left. The caller must clear them before it does anything else.
    pub fn replies(&mut self) -> &mut Vec<(ClientId, Response)> {
        &mut self.env.net.replies
    }

    /// Does as [`Machine::poll`], but leaves the replies where they are, since they are many and large.
    pub fn poll_in_place(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.env.set_time_quietly(now);
        self.env.net.cx.polls += 1;
        if self.poll_reads() {
            self.env
                .storage
                .pages
                .poll(self.env.limits.stage_bytes, |request| effects.push(Effect::Disk(request)));
        } else {
            self.poll_everything(effects);
        }
        self.post_envelopes(effects);
        for (client, response) in &mut self.env.net.replies {
            self.env.net.load.gauge.handle_reply(&response.outcome, now);
            self.intake.annotate(*client, response);
        }
        self.env.net.load.phases.end_poll(&self.env.net.cx.limits);
        let wake = self.env.wake.min(self.env.peers.next_due());
        self.env.peers.lateness.expect(wake.max(now));
        wake
    }

    /// Returns the time before which a request would only wait for the next round, so that the driver need not wake for it.
    pub fn takes_requests_at(&self) -> Time {
        self.env.load.cadence.next_round_at()
    }

    fn poll_everything(&mut self, effects: &mut Vec<Effect>) {
        self.env.has_news = false;
        self.reported_bytes.clear();
        if self.beat.take_tick(self.env.now, self.env.wants_tick) {
            self.tick();
        }
        self.poll_audit();
        self.run_rounds();
        self.summaries.poll(&self.replicas, &mut self.env, |request| effects.push(Effect::Disk(request)));
        if std::mem::take(&mut self.env.heartbeat_now) {
            // Older releases would take the longer silence for slowness.
            let spares_followers = self.beat.is_off_beat(self.env.now)
                && self.env.peers.lateness.is_quiescent()
                && self.env.format() >= crate::Format::V11;
            self.replicas.pulse(spares_followers, &mut self.env);
        }
        let awaits_checkpoint = self.purges.await_checkpoint(self.env.counters.checkpoints);
        self.replicas
            .persist(awaits_checkpoint, &mut self.env, |request| effects.push(Effect::Disk(request)));
        effects.extend(self.purges.take_wipe(&self.env).map(Effect::Disk));
        if self.guards_set_aside && self.replicas.are_held_elsewhere(&self.env) {
            self.guards_set_aside = false;
            effects.push(Effect::Disk(DiskRequest::ReleaseSetAside));
        }
        self.focus.reset(self.env.wake);
    }

    /// Has a busy machine's next poll do only what need not wait for its long work, and returns whether it will. The caller must
    /// then carry out the effects of that poll, and poll again at once.
    pub fn divide_turn(&mut self) -> bool {
        self.env.load.phases.divide_turn()
    }

    /// Polls the parts and delivers what they have for each other, until they have nothing more or the rounds are used up.
    fn run_rounds(&mut self) {
        if self.env.roster.parcel_index().is_on() {
            // A build can send megabytes before the next tick.
            let needed_pause = std::mem::replace(&mut self.needs_pause, background::needs_pause(&self.env));
            self.env.heartbeat_now |= self.needs_pause && !needed_pause;
        }
        for _ in 0..MAX_ROUNDS {
            for mut message in std::mem::take(&mut self.to_self) {
                let sent = self.env.clock.read(self.env.now);
                let own = self.env.clock_floor_of(self.env.me);
                if self.searches.redate(&mut message, own, self.env.now, &self.env.clock) {
                    self.handle_message(self.env.me, sent, message);
                }
            }
            self.env.wake = self.beat.due_at(self.env.wants_tick);
            self.poll_parts();
            self.to_self = self.env.net.peers.take_queued(self.env.me);
            if self.to_self.is_empty() && self.env.answered.is_empty() {
                return;
            }
        }
        self.env.net.wake_at(self.env.now);
    }

    fn tick(&mut self) {
        let env = &mut self.env;
        env.heartbeat_now = true;
        env.peers.lateness.tick();
        let is_quiescent = self.beat.has_rested(env.now)
            && env.health.is_at_rest(env.now)
            && !env.identity.roster_check.is_pending()
            && self.replicas.iter().all(|replica| replica.is_stash() || replica.is_at_rest(env));
        env.net.peers.lateness.set_quiescent(env.now, is_quiescent);
        env.wants_tick = !is_quiescent;
        env.storage.pages.fit_into(env.storage.cache.spare_bytes());
        env.storage.pages.tick(env.now);
        env.net.load.throttle.tick(env.now, env.storage.pages.is_store_busy());
        env.counters.pages_damaged += env.storage.pages.give_up_stuck_reads();
        env.storage.pages.test_failing_disk(env.now);
        let disk = DiskProgress::measure(Checkpoints::is_falling_behind(env), env);
        let is_catching_up = self.replicas.iter().any(|replica| replica.is_far_behind(env.now));
        if env.net.health.tick(env.now, disk, is_catching_up, &mut env.net.peers) | Health::examine(env) {
            env.counters.probations += 1;
            env.moments |= Moment::ProbationBegun;
        }
        env.net.peers.forget_unlisted(env.net.cx.now, &env.net.cx.roster);
        Budget::tick(env);
        self.replicas.tick(env);
        self.purges.tick(&mut self.replicas, env);
        self.upkeep.tick(&self.replicas, env);
        self.shards.tick(env);
        if self.replicas.get(env.roster.home()).is_some_and(|home| home.leads()) {
            self.planner.get_or_insert_with(|| Planner::new(env)).tick(env);
            self.parcels.tick_as_host(env);
        } else {
            self.planner = None;
        }
        if self.replicas.get(env.roster.home()).is_some() {
            self.parcels.tick_as_member(env);
        }
        self.placement.take_if(|placement| placement.tick(&self.copies, env));
        LivenessReports::tick(env);
        Alarms::tick(env);
        Witness::tick(env);
        self.audit_spread.tick(self.replicas.count_leaderless(env), env);
        self.relays.tick(&mut self.copies, env);
        self.survey.tick(&self.replicas.current_states(env), &self.copies, env);
        let digest = (!env.is_held(Chore::Relays)).then(|| self.copies.digest());
        self.gossiper.tick(digest, self.replicas.has_no_majority(env), env);
        self.stop_other_shards();
    }

    fn poll_parts(&mut self) {
        // A sole voter that has stood aside before its check is over never elects itself.
        if !self.rivals.stands_aside && !self.is_leaving() {
            RosterCheck::poll(&mut self.env);
            Rounds::poll(&mut self.env);
        }
        self.replicas.poll(&mut self.env, |fact| self.relays.learn(&fact, &mut self.copies));
        self.replicas.report_sought_leaders(&mut self.env);
        self.inquirers.poll(|group, env| self.replicas.outlook_for_searches(group, env), &mut self.env);
        if let Some(home) = self.replicas.get_mut(self.env.roster.home()) {
            home.check_roster(&mut self.env);
        }
        if let Some(roster) = self.replicas.newer_roster(&self.env) {
            self.adopt_roster(roster);
        }
        self.env.identity.may_lack_edition =
            self.env.roster.copies_due() == 2 && !self.replicas.has_applied_every_edition(&self.env);
        self.roster_questions.poll(&self.replicas, &mut self.env);
        for (owner, ask, seen) in self.parcels.poll(&mut self.env) {
            self.search_presenting(owner, ask, seen, Deadline::NONE);
        }
        for (owner, ask) in self.snapshot_rounds.poll(&self.copies, &mut self.env) {
            self.search(owner, ask, Deadline::NONE);
        }
        for errand in std::mem::take(&mut self.env.errands) {
            self.search(Owner::InternalQuery(errand.group, errand.id), errand.ask, Deadline::NONE);
        }
        if self.is_removed() {
            self.upkeep.departure.bid_farewell(&mut self.env);
        }
        self.deliver_answers();
        let news = self.env.leader_cache.take_found() | std::mem::take(&mut self.link_closed);
        self.with_searches(|searches, guide| searches.poll(news, guide));
        if self.searches.is_any_stalled() {
            self.beat.watch_closely(&mut self.env);
            if self.replicas.may_be_cut_off(&self.env) {
                self.searches.send_stalled_back(&self.env);
            }
        }
        self.deliver_finished();
        self.clock_inquiries.poll(&mut self.env);
        self.inspections.poll(&mut self.env);
        self.large_envelopes.poll(&mut self.env);
        Health::poll(&mut self.env);
        let env = &mut self.env;
        let ask_at = env.net.leader_cache.poll(env.net.cx.now, &env.net.cx.roster, &mut env.net.peers);
        env.wake_at(ask_at);
    }

    fn search(&mut self, owner: Owner, ask: Ask, deadline: Deadline) {
        self.search_presenting(owner, ask, Seen::default(), deadline);
    }

    fn search_presenting(&mut self, owner: Owner, ask: Ask, seen: Seen, deadline: Deadline) {
        self.env.has_news = true;
        self.with_searches(|searches, guide| searches.begin(owner, ask, seen, deadline, guide));
    }

    fn with_searches(&mut self, work: impl FnOnce(&mut Searches, &mut SearchContext<'_>)) {
        let Machine { searches, copies, relays, survey, replicas, env, .. } = self;
        work(
            searches,
            &mut SearchContext {
                copies,
                relays,
                survey,
                env,
                local: &|level, point| replicas.fact_about(level, point),
            },
        );
    }

    /// Hands over every group that this machine leads, and takes none again, ahead of a planned stop.
    pub fn prepare_to_stop(&mut self, now: Time) {
        self.env.health.stopping = true;
        self.beat = Ticker::new(now);
    }

    /// Returns the machines that are away, and whose reports this one would need if its computer rebooted now.
    pub fn absent_witnesses(&self) -> BTreeSet<MachineId> {
        let replicas = self.replicas.active().filter(|_| !self.env.health.trusts_watermark);
        replicas.flat_map(|replica| replica.absent_witnesses(&self.env)).collect()
    }

    /// Why the process must stop at once, if it has learned that another one speaks for its machine (Rule 12).
    pub fn eviction(&self) -> Option<Eviction> {
        self.env.identity.twins.eviction(self.env.storage.log.synced())
    }

    pub fn is_on_probation(&self) -> bool {
        self.env.health.probation(self.env.now).is_some()
    }

    /// What clients have lately shown this machine's groups to lack.
    pub fn receipt_alarms(&self) -> ReceiptAlarms {
        self.env.identity.alarms.report()
    }

    /// Returns how long the oldest batch of the log that is not synced has waited.
    pub fn log_lag(&self, now: Time) -> std::time::Duration {
        self.env.storage.log.lag(now)
    }

    pub fn leads_any_group(&self) -> bool {
        self.replicas.iter().any(|replica| replica.leads())
    }

    /// The groups that this machine believes that it leads, and in which terms.
    pub fn leaderships(&self) -> impl Iterator<Item = (GroupId, Term)> {
        let led = self.replicas.iter().filter(|replica| replica.leads()).map(|replica| replica.core());
        led.map(|core| (core.state.group(), core.consensus.term()))
    }

    pub fn roster(&self) -> &Roster {
        &self.env.roster
    }

    /// The dangerous moments that have passed since the last call.
    pub fn take_moments(&mut self) -> Moments {
        std::mem::take(&mut self.env.moments)
    }

    /// Returns a digest of the incarnations that each replica knows. Replicas whose digests differ cannot work together.
    pub fn incarnation_digests(&self) -> impl Iterator<Item = (GroupId, IncarnationDigest)> {
        self.replicas.iter().map(|replica| (replica.core().state.group(), replica.incarnation_digest()))
    }

    /// Returns a digest of this machine's copies of interior nodes.
    pub fn copies_digest(&self) -> u64 {
        self.copies.digest()
    }

    /// Every node of every replica as it stands, without reading the disk. A leaf that is not in memory
    /// is reported as unreadable.
    pub fn inspect(&self) -> Vec<(GroupId, Index, Vec<NodeReport>)> {
        let cores = self.replicas.iter().map(|replica| replica.core());
        cores
            .filter(|core| core.state.is_whole())
            .map(|core| inspection::inspect(core, &self.env.roster))
            .collect()
    }
}
