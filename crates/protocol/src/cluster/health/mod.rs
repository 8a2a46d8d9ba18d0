//! Whether this machine is fit to lead.
//!
//! A machine cannot tell whether it is slow or everyone is, and it cannot see its own network. So its peers, the
//! machines with which it shares a group, compare it with the others. They measure the round trip to it, and it reports
//! how long it waits for its own disk and for a processor.
//!
//! | Module | Does |
//! |---|---|
//! | [`disk`] | measures how long work waits for this machine's disk, and notices when the disk has failed |
//! | [`judge`] | times each peer, accuses one that stands out from the others, and counts the accusations against this machine |
//! | [`loss`] | finds the one peer whose link loses packets |
//! | [`absence`] | excuses it while it catches up after a pause or a cut |
//! | [`probation`] | keeps it from leading for a while after each conviction |
//! | [`exam`] | tries its link and its disk before that ends |
//! | [`suspicion`] | has it try its link at once, if all its round trips have grown |
//!
//! The result is the machine's [`Condition`], which its heartbeats carry. It decides who leads and when a replica is
//! replaced. No answer to a client depends on it.

mod absence;
mod clock_rate;
mod disk;
mod exam;
mod judge;
mod loss;
mod probation;
mod suspicion;

use std::time::Duration;

use self::absence::Absence;
pub use self::disk::DiskProgress;
use self::disk::{Company, DiskMonitor};
use self::exam::Exam;
use self::judge::Judge;
use self::loss::Losses;
use self::probation::Probation;
use self::suspicion::Suspicion;
use crate::base::condition::{Condition, Symptom};
use crate::cluster::peers::Peers;
use crate::env::{Env, Network};
use crate::message::Message;
use crate::message::heartbeat::{Ballast, CpuUse, MachineHeartbeat, ReplicaHeartbeat, Segments, SelfReport};
use crate::storage::WatermarkPlace;
use crate::{Format, MachineId, Time};

/// The least that its own disk must delay a slow machine to be named as the cause.
const NOTABLE_DELAY: Duration = Duration::from_millis(20);
/// What was found of a link is forgotten when its peer has been silent for this long. A lossy one stalls for less.
const LINK_FORGOTTEN: Duration = Duration::from_secs(2);
/// The exam begins and ends so long before the end of a term.
const EXAM: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));
/// So many late rounds in a row fail an exam. One may have met a busy moment, and nobody has accused a machine that only suspects itself.
const FAILURES_TO_EXTEND: u32 = 2;
const FAILURES_TO_CONVICT: u32 = 4;

/// What this machine knows of its own state and of its peers' latency.
#[derive(Default)]
pub struct Health {
    pub disk_full: bool,
    /// The disk should be given no more records for the sake of balance.
    pub is_nearly_full: bool,
    pub free_bytes: Option<u64>,
    pub space: Option<crate::storage::DiskSpace>,
    pub watermark: WatermarkPlace,
    /// The operator has said that the watermark is never restored together with the data.
    pub trusts_watermark: bool,
    /// Where this start looked for its mark, if it found none.
    pub missing_mark: Option<String>,
    /// The machine is about to be stopped.
    pub stopping: bool,
    disk: DiskMonitor,
    company: Company,
    cpu: CpuUse,
    judge: Judge,
    losses: Losses,
    absence: Absence,
    probation: Probation,
    suspicion: Suspicion,
    exam: Option<Exam>,
    /// What makes it slow, if its peers found it so at the last tick.
    slowness: Option<Symptom>,
}

impl Health {
    /// Takes in the shares of a recent interval in which this machine's thread ran, and waited for a processor.
    pub fn handle_cpu_use(&mut self, running: f32, waiting: f32) {
        self.cpu = CpuUse { running, waiting };
    }

    /// Whether this machine's thread competes with others for its cores.
    pub fn is_cpu_contended(&self) -> bool {
        self.cpu.is_contended()
    }

    /// Whether the cores are short, however little this machine asks of them.
    pub fn waits_more_than_it_runs(&self) -> bool {
        self.cpu.waiting > self.cpu.running
    }

    /// Returns what the heartbeat that is being sent to `peer` should carry.
    pub fn vitals_for(&mut self, peer: MachineId, now: Time) -> MachineHeartbeat {
        let mut vitals = self.judge.vitals_for(peer, self.self_report(), now);
        (vitals.ext.segments, vitals.ext.finds_you_lossy) = self.losses.report_to(peer);
        vitals
    }

    /// Takes in what this machine's end of the link to `peer` has sent and lost. It needs format 10.
    pub fn handle_segments(&mut self, peer: MachineId, segments: Segments) {
        self.losses.handle_own(peer, segments);
    }

    /// Passes ballast on, unless it has come back.
    pub fn handle_ballast(ballast: Ballast, env: &mut Env) {
        if !ballast.way.is_empty() {
            exam::pass_on(ballast, env);
        } else if let Some(mut exam) = env.health.exam.take() {
            exam.handle_return(ballast.number, env);
            env.health.exam = Some(exam);
        }
    }

    /// Sends the pings that are due.
    pub fn poll(env: &mut Network) {
        let again_at = env.health.losses.poll(env.now, |peer| env.peers.send(peer, Message::Ping));
        env.wake_at(again_at);
    }

    /// Holds the exam when the machine's term of probation is about to end, or it suspects its link. Call it at each tick. Returns whether
    /// a term has begun.
    pub fn examine(env: &mut Env) -> bool {
        let exam = env.health.exam.take();
        match env.health.probation.remaining(env.now) {
            _ if env.format() < Format::V10 => {}
            None if env.health.absence.remaining(env.now).is_some() => {}
            None => return Health::examine_on_suspicion(exam, env),
            Some((_, remaining)) if remaining <= EXAM.0 => {
                Health::examine_before_release(exam, remaining, env)
            }
            Some(_) => {}
        }
        false
    }

    fn examine_on_suspicion(exam: Option<Exam>, env: &mut Env) -> bool {
        let (now, net) = (env.now, &mut env.net);
        let peers = Vec::from_iter(net.health.judge.disk_delays(now, &net.peers).map(|(peer, _)| peer));
        let shortest = peers.iter().map(|&peer| net.health.round_trip(peer)).min().filter(|it| !it.is_zero());
        let is_strained = net.health.cpu.is_contended() || net.cx.is_crowded;
        let own_delay = judge::TURNS_EXCUSED * net.load.utilization.typical_turn();
        let is_due = net.health.suspicion.tick(now, shortest, own_delay, is_strained);
        match exam {
            Some(exam) if exam.finds_link_thin() => {
                return env.health.probation.impose(Symptom::ThinLink, now);
            }
            Some(exam) => env.health.exam = Some(exam).filter(|exam| exam.is_under_way(now)),
            None if is_due => env.health.exam = Some(Exam::begin(peers, FAILURES_TO_CONVICT, env)),
            None => {}
        }
        false
    }

    fn examine_before_release(exam: Option<Exam>, remaining: Duration, env: &mut Env) {
        let mut peers = Vec::from_iter(env.health.judge.disk_delays(env.now, &env.peers));
        if remaining > EXAM.1 {
            let peers = peers.iter().map(|&(peer, _)| peer).collect();
            let exam = exam.unwrap_or_else(|| Exam::begin(peers, FAILURES_TO_EXTEND, env));
            exam.tick(&mut env.storage);
            env.health.exam = Some(exam);
        } else if let Some(exam) = exam {
            peers.sort_by_key(|&(_, delay)| delay);
            let usual_sync_time = peers.get(peers.len() / 2).map(|&(_, delay)| delay);
            exam.verdict(usual_sync_time, env)
                .into_iter()
                .for_each(|symptom| env.health.probation.extend(symptom));
        }
    }

    /// Takes in what a heartbeat from `peer` carried.
    pub fn handle_vitals(&mut self, peer: MachineId, vitals: MachineHeartbeat, now: Time) {
        if self.judge.handle_vitals(peer, vitals, now) {
            self.absence.handle_return(now);
        }
        self.losses.weigh(peer, vitals.ext.segments);
    }

    /// Takes in what a heartbeat of one of `peer`'s replicas says of its machine.
    pub fn handle_standing(&mut self, peer: MachineId, standing: &ReplicaHeartbeat) {
        self.judge.handle_standing(peer, standing);
    }

    /// Forgets what was measured of an earlier process of `peer`. The time for which it was down is not held against it.
    pub fn handle_restart(&mut self, peer: MachineId) {
        self.judge.forget(peer);
    }

    /// Judges the peers and this machine afresh. Returns whether a term of probation has just begun.
    pub fn tick(
        &mut self,
        now: Time,
        disk: DiskProgress,
        is_catching_up: bool,
        detector: &mut Peers,
    ) -> bool {
        let is_needed = self.slowness.is_none() && self.judge.has_congested_peer();
        if self.absence.tick(now, is_catching_up, is_needed) {
            // It would be given no lead for as long as it named the delays of its pause.
            detector.lateness.forget_delays();
        }
        self.disk.tick(now, disk);
        let delays = self.judge.disk_delays(now, detector).map(|(_, delay)| delay);
        let two_longest = delays.fold([Duration::ZERO; 2], |[second, first], delay| {
            [second.max(delay.min(first)), first.max(delay)]
        });
        self.company.tick(now, &self.disk, two_longest);
        self.judge.tick(now, self.self_report(), detector);
        self.losses
            .tick(now, |peer| self.judge.knows(peer) && detector.silence_of(now, peer) < LINK_FORGOTTEN);
        self.slowness = match self.judge.is_found_lossy(now, detector) {
            true => Some(Symptom::LosesPackets),
            false => self.judge.is_convicted(now, detector).then(|| self.likeliest_cause()),
        };
        // The habit of a machine that is away too often is its only proven fault.
        if self.slowness.is_some() && self.absence.is_settling(now) {
            self.slowness = Some(Symptom::Unresponsive);
        }
        let fault = self.fault().filter(|&it| it != Symptom::HungDisk || !self.absence.has_just_resumed(now));
        let slowness = self.slowness.filter(|_| !(self.absence.is_settling(now) && self.absence.hold(now)));
        fault.or(slowness).is_some_and(|symptom| self.probation.impose(symptom, now))
    }

    /// How well this machine can lead.
    pub fn condition(&self, now: Time) -> Condition {
        if self.stopping {
            Condition::Stopping
        } else if self.fault().is_some() {
            Condition::Faulty
        } else if self.slowness.is_some() {
            Condition::Slow
        } else if self.probation(now).is_some() {
            Condition::OnProbation
        } else {
            Condition::Fit
        }
    }

    /// Whether this machine may be given work: the lead of a group, or a busy range.
    pub fn is_fit(&self, now: Time) -> bool {
        self.condition(now) == Condition::Fit
    }

    /// Whether this machine would answer a vote or an append soon, so that a change of leader would be quick.
    pub fn is_prompt(&self, now: Time) -> bool {
        self.condition(now) < Condition::Slow && self.disk.is_prompt()
    }

    /// Whether neither this machine nor any of its peers needs to be watched closely.
    pub fn is_at_rest(&self, now: Time) -> bool {
        self.is_prompt(now) && !self.judge.has_suspect() && !self.losses.has_doubt() && self.exam.is_none()
    }

    /// Whether the disk has stalled, or is the reason for which the peers find this machine slow.
    pub fn is_disk_slow(&self) -> bool {
        self.disk.is_stalled() || self.slowness == Some(Symptom::SlowDisk)
    }

    /// Whether the disk has stopped syncing, writing or reading.
    pub fn has_stopped_disk(&self) -> bool {
        self.disk.has_stopped()
    }

    /// Whether the disk has hung in a sync, so that this machine can neither vote nor acknowledge.
    pub fn has_hung_log(&self) -> bool {
        self.disk.has_hung_log()
    }

    /// For how long `peer` has been heard without answering this machine's heartbeats.
    pub fn unanswered_for(&self, peer: MachineId) -> Duration {
        self.judge.unanswered_for(peer)
    }

    /// The latest round trip to `peer`, or zero if none was measured.
    pub fn round_trip(&self, peer: MachineId) -> Duration {
        self.judge.round_trip(peer)
    }

    /// The usual round trip to the peers, or zero if the machines are too busy to tell.
    pub fn distance(&self, now: Time, detector: &Peers) -> Duration {
        if self.cpu.has_time_to_spare() { self.judge.distance(now, detector) } else { Duration::ZERO }
    }

    /// Why the machine is on probation, and for how much longer if the symptom does not return.
    pub fn probation(&self, now: Time) -> Option<(Symptom, Duration)> {
        self.probation.remaining(now).or_else(|| Some((Symptom::Unresponsive, self.absence.remaining(now)?)))
    }

    /// A failure of the disk. It takes no peer to confirm one.
    fn fault(&self) -> Option<Symptom> {
        if self.disk_full { Some(Symptom::FullDisk) } else { self.disk.fault() }
    }

    /// What only this machine can measure of itself.
    fn self_report(&self) -> SelfReport {
        let admitted = |delay| if self.company.excuses() { Duration::ZERO } else { delay };
        SelfReport {
            disk_delay: admitted(self.disk.delay()),
            disk_stall: admitted(self.disk.stall()),
            expected_disk_delay: self.disk.expected_delay(),
            cpu: self.cpu,
        }
    }

    /// Names what the peers are complaining of. Their verdict outlasts its cause by a moment, so the cause that was found
    /// first stands for as long as the verdict does.
    fn likeliest_cause(&self) -> Symptom {
        match self.slowness {
            _ if self.cpu.is_starved() => Symptom::StarvedOfCpu,
            _ if self.disk.delay() >= NOTABLE_DELAY => Symptom::SlowDisk,
            known => known.unwrap_or(Symptom::Unresponsive),
        }
    }
}
