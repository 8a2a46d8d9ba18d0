//! What the parts of a machine share.

use std::collections::BTreeMap;
use std::sync::Arc;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{Address, FailureKind, Outcome, Response, Route, Run, Stamp};

use crate::admin::{Chore, Counters};
use crate::base::clock::Clock;
use crate::base::dated::TimeOfDay;
use crate::base::overload::throttle::Throttle;
use crate::base::overload::value_budget::HeldBytes;
use crate::base::run::Issuer;
use crate::cluster::audit::AuditTrail;
use crate::cluster::health::Health;
use crate::cluster::identity::alarms::Alarms;
use crate::cluster::identity::elector::Elector;
use crate::cluster::identity::majority_lease::MajorityLease;
use crate::cluster::identity::receipt_tags::ReceiptTags;
use crate::cluster::identity::roster_check::RosterCheck;
use crate::cluster::identity::roster_lease::RosterLease;
use crate::cluster::identity::rounds::Rounds;
use crate::cluster::identity::twins::Twins;
use crate::cluster::identity::witness::Witness;
use crate::cluster::leader_cache::{LeaderCache, Target};
use crate::cluster::liveness_reports::LivenessReports;
use crate::cluster::load::offload::Offload;
use crate::cluster::load::phases::Phases;
use crate::cluster::load::session_memory::SessionMemory;
use crate::cluster::load::{LoadMeter, Loads};
use crate::cluster::overlay::Overlay;
use crate::cluster::peer_clocks::PeerClocks;
use crate::cluster::peers::Peers;
use crate::message::Message;
use crate::message::query::{Answer, Ask, InternalQuery, InternalQueryId, Origin, Query, Ticket};
use crate::persist::{Cache, Log, Pages};
use crate::roster::{Change, Roster};
use crate::storage::LogSeq;
use crate::{ClientId, ClockReading, Format, Limits, MachineId, Moments, Start, Time};

/// The services that replicas and searches draw on. They never call each other: what one has for another
/// it leaves here, and [`crate::Machine`] delivers it.
pub struct Env {
    pub me: MachineId,
    /// Where others reach this machine, by the roster that admitted it. Later ones do not say once it has been drained.
    pub address: Option<Address>,
    pub start: Start,
    pub now: Time,
    /// Counts the machine's polls. The driver sends what one has built before it begins the next.
    pub polls: u64,
    /// The machines to which the driver has much still to send.
    pub congested: Vec<MachineId>,
    pub rng: fastrand::Rng,
    pub roster: Arc<Roster>,
    /// See [`Env::directory_format`].
    pub sealed: Format,
    pub limits: Limits,
    pub clock: Clock,
    /// By this machine's own clock, which is never trusted alone.
    pub time_of_day: TimeOfDay,
    pub health: Health,
    pub counters: Counters,
    pub moments: Moments,
    /// Until when each chore is suspended.
    pub holds: BTreeMap<Chore, Time>,

    pub peers: Peers,
    pub peer_clocks: PeerClocks,
    pub overlay: Overlay,
    pub leader_cache: LeaderCache,

    pub identity: Identity,
    pub load: Load,
    pub storage: Storage,
    pub audit: AuditTrail,

    pub answered: Vec<(Query, Answer)>,
    pub replies: Vec<(ClientId, Response)>,
    pub errands: Vec<InternalQuery>,
    pub petitions: LivenessReports,
    /// Something has changed that this machine's mates should hear before the next tick.
    pub heartbeat_now: bool,
    /// Some part, or some mate, needs the next tick at its usual time, even if the machine is otherwise quiescent.
    pub wants_tick: bool,
    /// The computer has many machines for each core. See [`crate::machine::beat`].
    pub is_crowded: bool,
    /// The earliest time at which some part wants to be polled.
    pub wake: Time,
}

/// What this machine has learnt since its start about its own standing and its roster's.
pub struct Identity {
    pub roster_lease: RosterLease,
    /// The batch with the last roster that removed a machine.
    pub removal_logged_in: LogSeq,
    /// The roster's group may have committed a change that this machine has not applied. Kept only in a cluster of two.
    pub may_lack_edition: bool,
    pub roster_check: RosterCheck,
    pub majority_lease: MajorityLease,
    pub elector: Elector,
    pub rounds: Rounds,
    pub twins: Twins,
    pub alarms: Alarms,
    pub receipt_tags: ReceiptTags,
    pub witness: Witness,
}

/// How busy this machine and its peers are, and what it does about that.
pub struct Load {
    pub loads: Loads,
    pub gauge: LoadMeter,
    pub offload: Offload,
    pub phases: Phases,
    pub throttle: Throttle,
    /// The values of the writes that this machine's leaders have taken on and not answered.
    pub held_by_leaders: HeldBytes,
    pub session_memory: SessionMemory,
}

/// This machine's write-ahead log, pages and cache, which all its replicas share.
pub struct Storage {
    pub log: Log,
    pub pages: Pages,
    pub cache: Cache,
}

impl Env {
    /// Begins the handling of an event. A delay is noted before anything reads the running time, which would otherwise
    /// leap ahead by the length of a pause, and then back.
    #[inline]
    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.peers.lateness.observe(now);
    }

    /// Returns the cluster's format, as far as this machine has heard. Applying a log entry must not depend on it.
    pub fn format(&self) -> Format {
        self.roster.format()
    }

    pub fn send(&mut self, to: MachineId, message: Message) {
        self.peers.send(to, message);
    }

    /// Returns whether a leader was known.
    pub fn send_to_leader(&mut self, group: GroupId, message: Message) -> bool {
        let Target::Leader(leader) = self.leader_of(group) else { return false };
        self.rely_on(leader);
        self.send(leader, message);
        true
    }

    pub fn leader_of(&mut self, group: GroupId) -> Target {
        self.leader_cache.target(group, self.now, &self.roster, &self.peers)
    }

    pub fn choose_elder(&mut self) -> Option<MachineId> {
        self.overlay.choose_elder(self.now, &mut self.peers)
    }

    /// The machine that was taken for the group's leader has not answered.
    pub fn doubt(&mut self, group: GroupId) {
        self.leader_cache.doubt(group, self.now);
    }

    /// Returns the format that the machine's directory and greetings must state. No peer that it hears has an earlier release.
    pub fn directory_format(&self) -> Format {
        self.sealed.max(self.format())
    }

    /// Has the failure detector watch a machine for which something is waiting.
    pub fn rely_on(&mut self, machine: MachineId) {
        if machine != self.me {
            self.peers.rely_on(self.now, machine);
        }
    }

    /// Returns the present time on the clock by which silence is measured. See [`crate::cluster::lateness`].
    pub fn running_time(&self) -> Time {
        self.peers.lateness.running_time(self.now)
    }

    /// Whether a machine that pulses to this one is alive.
    pub fn hears(&self, machine: MachineId) -> bool {
        self.peers.is_alive(self.now, machine)
    }

    /// Whether the roster has every change that was made before this start. A saved one may lack the latest.
    pub fn is_roster_confirmed(&self) -> bool {
        self.identity.roster_lease.has_confirmed(self.roster.edition)
    }

    /// Whether the roster has been confirmed so lately that records may be removed by its retention.
    pub fn has_roster_lease(&self) -> bool {
        self.identity.roster_lease.holds_for(self.roster.edition, self.clocks())
    }

    pub fn clocks(&self) -> ClockReading {
        ClockReading { time_of_day: self.time_of_day, elapsed: self.clock.read(self.now) }
    }

    /// Asks the roster's group for a change. The only answer is a new roster, so ask again until one shows it.
    pub fn petition(&mut self, change: Change) {
        if !self.petitions.entrust(&change, self.roster.machines.len(), self.now) {
            self.hand_in(change);
        }
    }

    pub fn hand_in(&mut self, change: Change) {
        let id = InternalQueryId(self.rng.u64(..));
        self.errands.push(InternalQuery { group: self.roster.home(), id, ask: Ask::Roster(change) });
    }

    #[inline]
    pub fn answer(&mut self, query: Query, answer: Answer) {
        match (&query.asker, answer) {
            (&Origin::Client { client, id, .. }, Answer::Done { outcome, found: None }) => {
                self.reply(client, id, outcome)
            }
            (&Origin::Client { client, id, .. }, Answer::Served { outcome, found: None, receipt }) => {
                self.replies.push((client, Response { receipt: Some(receipt), ..self.response(id, outcome) }))
            }
            // Many writes may be refused between two polls, and their values must not wait for the next.
            (&Origin::Search { machine, ticket, .. }, answer) if query.ask.value_bytes() > 0 => {
                self.answer_search(machine, ticket, answer)
            }
            (_, answer) => self.answered.push((query, answer)),
        }
    }

    /// Answers one step of a search on `machine`.
    pub fn answer_search(&mut self, machine: MachineId, ticket: Ticket, answer: Answer) {
        self.send(machine, Message::Answer { ticket, answer: answer.pack(self.format()) })
    }

    #[inline]
    pub fn reply(&mut self, client: ClientId, id: u64, outcome: Outcome) {
        self.replies.push((client, self.response(id, outcome)));
    }

    #[inline]
    pub fn response(&self, id: u64, outcome: Outcome) -> Response {
        // A machine that fails may be cut off, with a clock that has fallen behind what the groups remember.
        // A client whose stamp was too old needs a newer one, though, and a group has just judged it by this clock.
        let withholds = matches!(&outcome, Outcome::Failed(failure) if failure.kind != FailureKind::Forgotten && !failure.is_lapsed());
        let stamp = self.clock.issue(self.now).filter(|_| !withholds);
        Response {
            stamp,
            run: stamp.map_or(Run::UNNAMED, |_| self.run()),
            offload_percent: self.load.offload.percent(),
            on_probation: self.health.probation(self.now).is_some(),
            ..Response::plain(id, outcome)
        }
    }

    /// Returns the route that sends a client to `leader` for these keys of `group`, if its address is known.
    pub fn route(&self, fences: Fences, group: GroupId, leader: MachineId) -> Option<Route> {
        let listed = self.roster.members_of(group);
        let members = listed.iter().chain(Some(&leader).filter(|leader| !listed.contains(leader)));
        let replicas = members.filter_map(|&member| self.roster.node_address_of(member)).collect();
        Some(Route { fences, group, leader: self.roster.node_address_of(leader)?, replicas })
    }

    #[inline]
    pub fn issuer(&self) -> Issuer {
        Issuer { machine: self.me, start: self.start, gaps: self.clock.gaps() }
    }

    /// Returns the run of the stamps that this machine gives until its clock next jumps.
    #[inline]
    pub fn run(&self) -> Run {
        self.issuer().run(self.clock.offset(), self.format())
    }

    /// Returns a reading that the clock of `machine` has reached, if it has been heard.
    pub fn clock_floor_of(&self, machine: MachineId) -> Option<Stamp> {
        let now = self.clock.latest_time(self.now);
        if machine == self.me { Some(self.clock.read(now)) } else { self.peer_clocks.floor_of(machine, now) }
    }

    /// Whether the query asks for a change that its sender has stopped waiting for. It must then not be begun, since a
    /// later one may have succeeded.
    #[inline]
    pub fn is_too_late_for(&self, query: &Query) -> bool {
        query.deadline.has_lapsed(self.now, &self.clock) && query.ask.is_change()
    }

    pub fn is_held(&self, chore: Chore) -> bool {
        let lasts = |chore| self.holds.get(&chore).is_some_and(|&until| self.now < until);
        lasts(chore) || (chore == Chore::Moves && lasts(Chore::MovesDuringCheck))
    }

    /// Asks for the next tick at its usual time, for work that no request waits for. All the machines of a cluster have such work
    /// at once, so on a crowded computer it goes at the pace of the ticks that there are.
    pub fn hasten_background_work(&mut self) {
        self.wants_tick |= !self.is_crowded;
    }

    pub fn wake_at(&mut self, time: Time) {
        self.wake = self.wake.min(time);
    }
}
