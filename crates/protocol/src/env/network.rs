//! A machine's dealings with its peers and clients.

use std::ops::Deref;

use rightlink_tree::GroupId;
use rightlink_wire::{FailureKind, Outcome, Receipt, Response, Run, Stamp};

use super::Context;
use crate::admin::Counters;
use crate::base::deadline::PeerClocks;
use crate::base::overload::throttle::Throttle;
use crate::base::overload::value_budget::HeldBytes;
use crate::cluster::health::Health;
use crate::cluster::leader_cache::{LeaderCache, Target};
use crate::cluster::liveness_reports::LivenessReports;
use crate::cluster::load::cadence::Cadence;
use crate::cluster::load::offload::Offload;
use crate::cluster::load::phases::Phases;
use crate::cluster::load::session_memory::SessionMemory;
use crate::cluster::load::utilization::Utilization;
use crate::cluster::load::{Allowance, Budget, LoadMeter, Loads};
use crate::cluster::overlay::Overlay;
use crate::cluster::peers::Peers;
use crate::message::Message;
use crate::message::query::{Answer, Ask, InternalQuery, InternalQueryId, Origin, Query, Ticket};
use crate::roster::Change;
use crate::{ClientId, MachineId, Moments, Time};

/// What a part needs to talk: the peers, the measures of load and health, and the queues that [`crate::Machine`] empties.
/// Parts never call each other. What one has for another it leaves here.
pub struct Network {
    pub cx: Context,
    pub rng: fastrand::Rng,
    pub health: Health,
    pub counters: Counters,
    pub moments: Moments,

    pub peers: Peers,
    pub peer_clocks: PeerClocks,
    pub overlay: Overlay,
    pub leader_cache: LeaderCache,
    pub load: Load,

    pub answered: Vec<(Query, Answer)>,
    pub replies: Vec<(ClientId, Response)>,
    pub errands: Vec<InternalQuery>,
    pub petitions: LivenessReports,
    /// Something has happened since the last poll that may concern [any part](crate::machine::focus) of the machine.
    pub has_news: bool,
    /// Something has changed that this machine's mates should hear before the next tick.
    pub heartbeat_now: bool,
    /// Some part, or some mate, needs the next tick at its usual time, even if the machine is otherwise quiescent.
    pub wants_tick: bool,
    /// The earliest time at which some part wants to be polled.
    pub wake: Time,
}

/// How busy this machine and its peers are, and what it does about that.
pub struct Load {
    pub loads: Loads,
    pub allowance: Allowance,
    pub budget: Budget,
    pub cadence: Cadence,
    pub gauge: LoadMeter,
    pub offload: Offload,
    pub phases: Phases,
    pub utilization: Utilization,
    pub throttle: Throttle,
    /// The values of the writes that this machine's leaders have taken on and not answered.
    pub held_by_leaders: HeldBytes,
    pub session_memory: SessionMemory,
}

impl Deref for Network {
    type Target = Context;

    #[inline]
    fn deref(&self) -> &Context {
        &self.cx
    }
}

impl Network {
    /// Begins the handling of an event. A delay is noted before anything reads the running time, which would otherwise
    /// leap ahead by the length of a pause, and then back.
    #[inline]
    pub fn set_time(&mut self, now: Time) {
        self.has_news = true;
        self.set_time_quietly(now);
    }

    /// Does the same for a caller that itself decides whether there is news.
    #[inline]
    pub fn set_time_quietly(&mut self, now: Time) {
        self.cx.now = now;
        self.peers.lateness.observe(now);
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
        self.leader_cache.target(group, self.cx.now, &self.cx.roster, &self.peers)
    }

    pub fn choose_elder(&mut self) -> Option<MachineId> {
        self.overlay.choose_elder(self.now, &mut self.peers)
    }

    /// The machine that was taken for the group's leader has not answered.
    pub fn doubt(&mut self, group: GroupId) {
        self.leader_cache.doubt(group, self.now);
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
                self.reply_with(client, id, outcome, Some(receipt))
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
        self.reply_with(client, id, outcome, None);
    }

    #[inline(always)]
    pub fn reply_with(&mut self, client: ClientId, id: u64, outcome: Outcome, receipt: Option<Receipt>) {
        // With room made first, the response is written in its place.
        self.replies.reserve(1);
        let mut response = self.response(id, outcome);
        response.receipt = receipt;
        self.replies.push((client, response));
    }

    #[inline(always)]
    pub fn response(&self, id: u64, outcome: Outcome) -> Response {
        // A machine that fails may be cut off, with a clock that has fallen behind what the groups remember.
        // A client whose stamp was too old needs a newer one, though, and a group has just judged it by this clock.
        let withholds = matches!(&outcome, Outcome::Failed(failure) if failure.kind != FailureKind::Forgotten && !failure.is_lapsed());
        let stamp = self.clock.issue(self.now).filter(|_| !withholds);
        Response {
            stamp,
            run: stamp.map_or(Run::UNNAMED, |_| self.run()),
            offload_percent: self.load.offload.percent(),
            on_probation: self.health.probation(self.now).is_some() || self.load.offload.lags(self.now),
            ..Response::plain(id, outcome)
        }
    }

    /// Returns a reading that the clock of `machine` has reached, if it has been heard.
    pub fn clock_floor_of(&self, machine: MachineId) -> Option<Stamp> {
        let now = self.clock.latest_time(self.now);
        if machine == self.me { Some(self.clock.read(now)) } else { self.peer_clocks.floor_of(machine, now) }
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
