//! The judge of slowness. It times each peer, accuses one that is much slower than the others, and counts the peers'
//! accusations of this machine. Who is alive, and how late each machine runs, it takes from the [failure detector](Peers).
//!
//! A peer's *latency* is the round trip to it plus the wait for its disk. It is compared with the median of the other
//! peers. So a judge that is slow itself, and finds all of its peers equally slow, accuses nobody. Neither does any judge
//! in a cluster that is overloaded as a whole, or spread over distant regions.
//!
//! A machine that is busy is not slow. Its heartbeats wait for its own work, which a new leader would inherit. So while its
//! thread is running for most of the time, it is excused for the delays that it has named.
//!
//! A hypervisor takes its share in stalls, and in spells that come to every host and are mostly over in seconds. A term would outlast
//! them, and only send the leads to the next victim. So a peer is excused for stalls in proportion to the steal time that it reports.
//! The [planner](crate::cluster::load::planner) moves its edges if the spell goes on, which takes no election.
//!
//! A machine that is short of processor time still answers heartbeats quickly, since they go ahead of its requests. The
//! queue of those requests is no sign either, since a sound machine has one when it is overloaded. What sets the two
//! apart is the thread's *slowdown*: how much longer its work takes because it has to wait for a core. Where many machines
//! are short of it at once, they are competing with each other, and then the judge abstains, except about a disk that has
//! stopped altogether.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clock_rate::ClockRate;
use crate::cluster::lateness::QUIESCENT_SLOWDOWN;
use crate::cluster::peers::Peers;
use crate::message::heartbeat::{CpuUse, MachineHeartbeat, ReplicaHeartbeat, SelfReport};
use crate::{MachineId, Time};

/// A peer is an *outlier* while its latency exceeds this many times the median of the others, plus a margin.
const LATENCY_FACTOR: u32 = 3;
/// The margin is this much times the usual slowdown, since a crowded computer makes all timings erratic, or else the least.
const MARGIN_PER_SLOWDOWN: Duration = Duration::from_millis(10);
const LEAST_MARGIN: Duration = Duration::from_millis(20);
/// A peer's latency may be so much longer for each hundredth of its time that is stolen.
const STALL_PER_STEAL_PERCENT: Duration = Duration::from_millis(3);
/// A peer is an outlier too while its slowdown is this many times the median, if it waits for this share of the time.
const SLOWDOWN_FACTOR: f32 = 2.5;
const HARMFUL_WAITING: f32 = 0.3;
/// Processors are scarce in general if one in so many of the judge and its peers is starved, and at least two.
const SCARCE_IF_ONE_IN: usize = 4;
/// The judge abstains for this long afterwards. Machines work off their backlogs at different times.
const ABSTENTION: Duration = Duration::from_secs(3);
/// No competition for cores explains a disk that has stalled for this much longer than an outlier's latency.
pub const INEXCUSABLE_STALL: Duration = Duration::from_millis(200);
/// A peer is accused once it has been an outlier for this long. One slow sync or one lost packet takes less.
const ENOUGH_EVIDENCE: Duration = Duration::from_millis(400);
/// Evidence stops growing here, so that an accusation outlasts its cause by long enough to be heard, and no longer.
const MOST_EVIDENCE: Duration = Duration::from_millis(500);
/// Evidence fades this many times more slowly than it grows. So a peer that stutters is accused too, if it is an
/// outlier for more than a fifth of the time.
const FADE_DIVISOR: u32 = 4;
/// The longest interval between the ticks, and so the heartbeats, of a machine that is well.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A thread is busy if it runs for this share of the time.
const BUSY: f32 = 0.5;
/// So many of its turns can go into its latency: one before it reads a heartbeat, one before the echo leaves, and one before it
/// learns of a sync.
pub const TURNS_EXCUSED: u32 = 3;
/// One accuser is not enough, since the fault may lie in the link between the two.
const FEWEST_ACCUSERS: usize = 2;
/// A peer that has echoed nothing for this long was out of reach. A shorter silence is not enough for an accusation.
const ABSENCE: Duration = Duration::from_millis(450);
/// A peer is forgotten once this machine has sent it no heartbeat for this long, since they no longer share a group.
const FORGET_AFTER: Duration = Duration::from_secs(2);

impl CpuUse {
    /// One for a thread that never waits, and five for one that has lost 80% of its core.
    fn slowdown(self) -> f32 {
        /// Keeps the figure finite for a thread that has not run at all.
        const LEAST_RUNNING: f32 = 0.001;
        1.0 + self.waiting / self.running.max(LEAST_RUNNING)
    }

    /// Whether the thread is asleep for most of the time, so that a message hardly waits for it.
    pub fn has_time_to_spare(self) -> bool {
        self.running + self.waiting < BUSY
    }

    /// Whether the thread has to share its cores: it waits for one a good part of the time, however much it runs.
    pub fn is_contended(self) -> bool {
        self.waiting >= HARMFUL_WAITING
    }

    /// Whether the thread spends much of its time waiting for a core.
    pub fn is_starved(self) -> bool {
        self.is_starved_beside(1.0)
    }

    /// Whether the thread waits long enough to matter, and much longer than one with the `usual_slowdown` would.
    fn is_starved_beside(self, usual_slowdown: f32) -> bool {
        self.is_contended() && self.slowdown() > SLOWDOWN_FACTOR * usual_slowdown
    }
}

/// What this machine has measured of its peers.
#[derive(Default)]
pub struct Judge {
    peers: BTreeMap<MachineId, Peer>,
    /// In running time. If this machine was paused, it has seen nothing of what the peers did meanwhile.
    ticked_at: Time,
    abstains_until: Time,
}

#[derive(Default)]
struct Peer {
    addressed_at: Time,
    /// The `sent_at` of the heartbeat that is to be echoed next, and when that arrived.
    to_echo: Option<(Time, Time)>,
    round_trip: Duration,
    /// From when it has been away, unless it echoes another heartbeat.
    absent_at: Time,
    /// The running time since it last echoed a heartbeat.
    unanswered_for: Duration,
    clock_rate: ClockRate,
    report: SelfReport,
    steal_percent: u8,
    is_congested: bool,
    /// For how long it has lately been an outlier.
    evidence: Duration,
    accuses_me: bool,
    finds_me_lossy: bool,
    /// It may leave out every second heartbeat.
    is_quiescent: bool,
}

impl Peer {
    /// Returns the round trip, or the time by which its heartbeat is overdue. So a paused peer is judged while it is silent.
    fn response_time(&self, silence: Duration) -> Duration {
        let interval = if self.is_quiescent { 2 * HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
        self.round_trip.max(silence.saturating_sub(self.clock_rate.to_local(interval)))
    }
}

/// Returns the latency beyond which a peer is an outlier.
pub fn latency_limit(usual_latency: Duration, usual_slowdown: f32) -> Duration {
    LATENCY_FACTOR * usual_latency + MARGIN_PER_SLOWDOWN.mul_f32(usual_slowdown).max(LEAST_MARGIN)
}

impl Judge {
    /// Returns what the heartbeat that is being sent to `peer` should carry.
    pub fn vitals_for(&mut self, peer: MachineId, report: SelfReport, now: Time) -> MachineHeartbeat {
        let mut vitals = MachineHeartbeat {
            sent_at: now.as_micros(),
            echo: None,
            report,
            accuses_you: false,
            ext: Default::default(),
        };
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.addressed_at = now;
            vitals.echo = peer
                .to_echo
                .take()
                .map(|(sent_at, arrived)| (sent_at.as_micros(), (now - arrived).as_micros() as u64));
            vitals.accuses_you = peer.evidence >= ENOUGH_EVIDENCE;
        }
        vitals
    }

    /// Takes in what a heartbeat from `from` carried. Returns whether that is its first answer after an absence.
    pub fn handle_vitals(&mut self, from: MachineId, vitals: MachineHeartbeat, now: Time) -> bool {
        let peer = self.peers.entry(from).or_insert_with(|| Peer { addressed_at: now, ..Peer::default() });
        (peer.report, peer.finds_me_lossy) = (vitals.report, vitals.ext.finds_you_lossy);
        peer.is_quiescent = vitals.ext.is_quiescent;
        // Of several heartbeats, the one that took longest is echoed. Any other could hide a pause of this machine.
        let sent_at = Time::from_micros(vitals.sent_at);
        if peer.to_echo.is_none_or(|(earlier, arrived)| sent_at < earlier + (now - arrived)) {
            peer.to_echo = Some((sent_at, now));
        }
        peer.clock_rate.observe(sent_at, now);
        if let Some((echoed, held)) = vitals.echo {
            // Without an echo, the peer may only be missing the heartbeats of a group that this machine has left.
            (peer.accuses_me, peer.unanswered_for) = (vitals.accuses_you, Duration::ZERO);
            let held = peer.clock_rate.to_local(Duration::from_micros(held));
            peer.round_trip = now - (Time::from_micros(echoed) + held);
        }
        let patience = if vitals.ext.is_quiescent { QUIESCENT_SLOWDOWN * ABSENCE } else { ABSENCE };
        vitals.echo.is_some() && now >= std::mem::replace(&mut peer.absent_at, now + patience)
    }

    /// Takes in what a heartbeat of one of `peer`'s replicas says of its machine.
    pub fn handle_standing(&mut self, peer: MachineId, standing: &ReplicaHeartbeat) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            (peer.steal_percent, peer.is_congested) =
                (standing.ext.steal_percent, standing.burden.is_congested);
        }
    }

    /// Whether work queues at any peer.
    pub fn has_congested_peer(&self) -> bool {
        self.peers.values().any(|peer| peer.is_congested)
    }

    /// Drops all that was measured of `peer`.
    pub fn forget(&mut self, peer: MachineId) {
        self.peers.remove(&peer);
    }

    /// The latest round trip to `peer`, or zero if none was measured.
    pub fn round_trip(&self, peer: MachineId) -> Duration {
        self.peers.get(&peer).map_or(Duration::ZERO, |peer| peer.round_trip)
    }

    /// The median round trip to the peers that are alive. That to a busy one says nothing of its link, and counts as none.
    pub fn distance(&self, now: Time, detector: &Peers) -> Duration {
        let alive = self.peers.iter().filter(|&(&id, _)| detector.is_alive(now, id));
        let of_link =
            |peer: &Peer| if peer.report.cpu.has_time_to_spare() { peer.round_trip } else { Duration::ZERO };
        let Ranking(round_trips) = Ranking::of(alive.map(|(&id, peer)| (id, of_link(peer))));
        round_trips.get(round_trips.len() / 2).map_or(Duration::ZERO, |&(_, round_trip)| round_trip)
    }

    /// For how long `peer` has been heard without answering this machine's heartbeats.
    pub fn unanswered_for(&self, peer: MachineId) -> Duration {
        self.peers.get(&peer).map_or(Duration::ZERO, |peer| peer.unanswered_for)
    }

    /// Returns whether most of the peers that are alive accuse this machine, and at least two.
    pub fn is_convicted(&self, now: Time, detector: &Peers) -> bool {
        let judges = self.peers.iter().filter(|&(&id, _)| detector.is_alive(now, id));
        let accusers = judges.clone().filter(|(_, peer)| peer.accuses_me).count();
        accusers >= FEWEST_ACCUSERS && 2 * accusers > judges.count()
    }

    /// Returns whether two peers have found that their links to this machine lose packets, and their others do not.
    pub fn is_found_lossy(&self, now: Time, detector: &Peers) -> bool {
        let accusers =
            self.peers.iter().filter(|&(&id, peer)| peer.finds_me_lossy && detector.is_alive(now, id));
        accusers.count() >= FEWEST_ACCUSERS
    }

    pub fn knows(&self, peer: MachineId) -> bool {
        self.peers.contains_key(&peer)
    }

    /// The peers that are alive, each with how long work would wait for its disk.
    pub fn disk_delays(&self, now: Time, detector: &Peers) -> impl Iterator<Item = (MachineId, Duration)> {
        let alive = self.peers.iter().filter(move |&(&id, _)| detector.is_alive(now, id));
        alive.map(|(&id, peer)| (id, peer.report.expected_disk_delay))
    }

    /// Whether any peer has lately been an outlier.
    pub fn has_suspect(&self) -> bool {
        self.peers.values().any(|peer| !peer.evidence.is_zero())
    }

    /// Compares each peer with the others, and adds to the evidence against it or takes some away.
    pub fn tick(&mut self, now: Time, own: SelfReport, detector: &Peers) {
        let running_time = detector.lateness.running_time(now);
        let elapsed = running_time - std::mem::replace(&mut self.ticked_at, running_time);
        self.peers.retain(|_, peer| now - peer.addressed_at < FORGET_AFTER);
        let heard = || self.peers.iter().filter(|&(&id, _)| detector.is_alive(now, id));
        let response_time = |id, peer: &Peer| peer.response_time(detector.silence_of(now, id));
        let latencies = Ranking::of(
            heard().map(|(&id, peer)| (id, response_time(id, peer) + peer.report.expected_disk_delay)),
        );
        let slowdowns = Ranking::of(heard().map(|(&id, peer)| (id, peer.report.cpu.slowdown())));
        let starved = heard().filter(|(_, peer)| peer.report.cpu.is_starved()).count()
            + usize::from(own.cpu.is_starved());
        if starved >= 2 && starved * SCARCE_IF_ONE_IN > heard().count() {
            self.abstains_until = now + ABSTENTION;
        }
        for (&id, peer) in &mut self.peers {
            // A peer that has been silent needs a round trip to answer.
            peer.unanswered_for =
                if detector.is_alive(now, id) { peer.unanswered_for + elapsed } else { Duration::ZERO };
            let usual = latencies.median_without(id).zip(slowdowns.median_without(id));
            let is_outlier = usual.is_some_and(|(latency, slowdown)| {
                // The judge's own network shows in every round trip. Its own disk and processor must be allowed for.
                let (latency, slowdown) =
                    (latency.max(own.expected_disk_delay), slowdown.max(own.cpu.slowdown()));
                let SelfReport { cpu, disk_delay, disk_stall, .. } = peer.report;
                let turns = if cpu.running >= BUSY { TURNS_EXCUSED } else { 0 };
                let stalls = STALL_PER_STEAL_PERCENT * peer.steal_percent.into();
                let limit = latency_limit(latency, slowdown) + stalls + turns * detector.longest_delay_of(id);
                if now < self.abstains_until {
                    disk_stall > limit + INEXCUSABLE_STALL
                } else {
                    response_time(id, peer) + disk_delay > limit || cpu.is_starved_beside(slowdown)
                }
            });
            peer.evidence = if is_outlier {
                (peer.evidence + elapsed).min(MOST_EVIDENCE)
            } else {
                peer.evidence.saturating_sub(elapsed / FADE_DIVISOR)
            };
        }
    }
}

/// One figure for each peer, in ascending order.
struct Ranking<T>(Vec<(MachineId, T)>);

impl<T: Copy + PartialOrd> Ranking<T> {
    fn of(figures: impl Iterator<Item = (MachineId, T)>) -> Ranking<T> {
        let mut figures: Vec<_> = figures.collect();
        figures.sort_by(|(_, a), (_, b)| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
        Ranking(figures)
    }

    /// The median of all but one peer. Of two middle figures it takes the higher.
    fn median_without(&self, left_out: MachineId) -> Option<T> {
        let mut others = self.0.iter().filter(|&&(id, _)| id != left_out);
        let count = others.clone().count();
        others.nth(count / 2).map(|&(_, figure)| figure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Start;

    const STARVED: CpuUse = CpuUse { running: 0.2, waiting: 0.8 };
    const SATURATED: CpuUse = CpuUse { running: 1.0, waiting: 0.0 };
    const IDLE: CpuUse = CpuUse { running: 0.01, waiting: 0.0 };

    /// Returns the positions of the peers that an idle judge accuses after hearing these figures for a second.
    fn accused_among(peers: &[CpuUse]) -> Vec<u32> {
        let (mut judge, mut detector, mut accused) = (Judge::default(), Peers::default(), Vec::new());
        for tick in 0..20 {
            let now = Time::ZERO + tick * Duration::from_millis(50);
            judge.tick(now, SelfReport::default(), &detector);
            accused.clear();
            for (position, &cpu) in (0..).zip(peers) {
                let report = SelfReport { cpu, ..SelfReport::default() };
                let vitals = MachineHeartbeat {
                    sent_at: now.as_micros(),
                    echo: None,
                    report,
                    accuses_you: false,
                    ext: Default::default(),
                };
                detector.hear(now, MachineId(position), Start(0), Duration::ZERO);
                judge.handle_vitals(MachineId(position), vitals, now);
                let reply = judge.vitals_for(MachineId(position), SelfReport::default(), now);
                accused.extend(reply.accuses_you.then_some(position));
            }
        }
        accused
    }

    /// Runs a judge and three peers for five seconds, and returns whether the first peer was ever accused. Its clock runs at
    /// `rate` times that of the others, and its heartbeats take `delay_ms` to arrive.
    fn is_accused_with(rate: f64, delay_ms: u64) -> bool {
        let (mut judge, mut peers) = (Judge::default(), [(); 3].map(|()| Judge::default()));
        let (me, report, mut detector) = (MachineId(9), SelfReport::default(), Peers::default());
        let (mut due, mut on_the_way, mut is_accused) = ([Time::ZERO; 3], Vec::new(), false);
        for millis in 0..5000 {
            let now = Time::from_micros(millis * 1000);
            if millis % 70 == 0 {
                judge.tick(now, report, &detector);
            }
            for (position, peer) in peers.iter_mut().enumerate() {
                let (rate, delay_ms) = if position == 0 { (rate, delay_ms) } else { (1.0, 0) };
                let (id, clock) =
                    (MachineId(position as u32), Time::from_micros((millis as f64 * 1e3 * rate) as u64));
                if millis % 70 == 0 {
                    let vitals = judge.vitals_for(id, report, now);
                    is_accused |= vitals.accuses_you;
                    peer.handle_vitals(me, vitals, clock);
                }
                if clock >= due[position] {
                    due[position] = clock + Duration::from_millis(70);
                    on_the_way.push((millis + delay_ms, id, peer.vitals_for(me, report, clock)));
                }
            }
            for (_, id, vitals) in on_the_way.extract_if(.., |(arrival, ..)| *arrival <= millis) {
                detector.hear(now, id, Start(0), Duration::ZERO);
                judge.handle_vitals(id, vitals, now);
            }
        }
        is_accused
    }

    #[test]
    fn the_rate_of_a_peers_clock_neither_convicts_nor_excuses_it() {
        for rate in [0.5, 0.57, 0.8, 1.0, 1.3, 2.0] {
            assert!(!is_accused_with(rate, 0), "a sound peer is accused at {rate}");
            assert!(is_accused_with(rate, 30), "a slow peer is not accused at {rate}");
        }
    }

    #[test]
    fn a_starved_machine_is_accused_and_an_overloaded_one_is_not() {
        assert_eq!(accused_among(&[SATURATED, STARVED, IDLE, IDLE, IDLE]), [1]);
    }

    #[test]
    fn nobody_is_accused_while_the_busy_machines_compete_for_cores() {
        assert_eq!(accused_among(&[STARVED, STARVED, IDLE, IDLE, IDLE]), [0; 0]);
    }
}
