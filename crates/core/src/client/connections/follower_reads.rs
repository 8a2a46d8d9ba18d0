//! Which follower takes a read off its leader, if the leader has asked for that (see `cluster::load::offload` in the protocol) or a burst
//! cannot wait until it does, or the client can see that the leader has a backlog and the follower has none.
//!
//! A follower that has returned accepts connections while it replays its log, and may then be minutes behind. So after any trouble
//! it gets a group's reads only once it has served a *trial*, which is a lookup that nobody waits for.

use std::ops::RangeInclusive;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Op, Outcome, Request, Response};
use smallvec::SmallVec;

use super::{Choice, Connections, Peer};
use crate::Time;
use crate::base::time::doubled;
use crate::client::Effect;
use crate::client::probing::key_to_locate;
use crate::client::routes::Members;

/// A leader's request holds for this long. A client that has not heard from it since then reads from it again.
const REQUEST_LIFE: Duration = Duration::from_secs(2);
/// A client that is owed this many answers by one group has enough reads to divide among all its replicas.
const DEEP_QUEUE: usize = 8;
/// A burst is aimed at a leader that is wanted for this many of the client's last 32 requests.
const HOT_SHARE: u32 = 24;
/// It has begun when that leader's group owes this many answers.
const BURST_QUEUE: usize = 256;
/// It has become a lasting overload when the leader's answers take this long.
const LASTING_DELAY: Duration = Duration::from_millis(25);

/// A queue of this many milliseconds is a backlog. A longer one is an overload, which the client's window must get to see.
const BACKLOG_MILLIS: RangeInclusive<u16> = 10..=100;
/// What a machine has said of its queue is believed for this long.
const QUEUE_LIFE: Duration = Duration::from_millis(100);

/// The pause after a trial that fails doubles from the first of these to the second.
const TRIAL_PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// A trial that has no answer after this long may have been lost.
const TRIAL_LIFE: Duration = Duration::from_secs(2);

/// What a machine last said about its load.
#[derive(Clone, Copy, Default)]
pub struct LoadReport {
    percent: u8,
    queue_millis: u16,
    heard_at: Time,
}

impl LoadReport {
    fn queue_millis(self, now: Time) -> Option<u16> {
        (now - self.heard_at < QUEUE_LIFE).then_some(self.queue_millis)
    }
}

/// What a machine has shown that it can do as a follower.
#[derive(Default)]
pub struct Trials {
    are_needed: bool,
    passed: SmallVec<[GroupId; 2]>,
    /// The request and the group of the latest, until it is answered.
    open: Option<(u64, GroupId)>,
    failures: u32,
    next_at: Time,
}

impl Trials {
    /// Has the machine pass trials again, from `now` on.
    pub fn require(&mut self, now: Time) {
        *self = Trials { are_needed: true, next_at: now, ..Trials::default() };
    }

    /// Does the same for one that has just said that it is slow or behind.
    pub fn suspend(&mut self, now: Time) {
        self.require(now + TRIAL_PAUSE.0);
    }

    /// Lets the next trial begin at once, unless one is open.
    pub fn resume(&mut self) {
        if self.open.is_none() {
            self.next_at = Time::ZERO;
        }
    }
}

/// A read that any replica of its group may serve.
#[derive(Clone, Copy)]
pub struct SharedRead<'a> {
    pub op: &'a Op,
    pub group: GroupId,
    pub members: &'a Members,
}

impl Connections {
    /// Notes the percentage of its clients that `peer` asks to read from followers, and how long its queue is.
    pub fn note_offload(&mut self, now: Time, peer: Peer, response: &Response) {
        let (percent, queue_millis) = (response.offload_percent, response.queue_millis);
        self.machine_mut(peer).offload = LoadReport { percent, queue_millis, heard_at: now };
    }

    /// Returns the follower to which a read should go, or `Nobody` if it should go to the leader. A trial takes the id after `request`.
    pub fn follower_for_read<T>(
        &mut self,
        now: Time,
        request: &mut u64,
        read: SharedRead<'_>,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        let Members { leader: leading, replicas } = read.members;
        let leader = self.machine(*leading);
        let LoadReport { percent, heard_at, .. } = leader.offload;
        let owed = || replicas.iter().map(|&peer| self.machine(peer).awaited.len()).sum::<usize>();
        // In a lasting overload only the leader knows whether its followers have time.
        let is_burst = leader.pipeline.delay < LASTING_DELAY
            && leader.demand.share(*request) >= HOT_SHARE
            && owed() >= BURST_QUEUE;
        let is_asked = percent > 0 && now - heard_at < REQUEST_LIFE && leader.demand.is_high(now, *request);
        // A follower serves no read without its leader's word.
        if !leader.is_open() {
            return Choice::Nobody;
        }
        if !is_burst && !is_asked {
            return self.way_around_backlog(now, request, read, effects);
        }
        if is_burst || owed() >= DEEP_QUEUE {
            // A whole burst can be submitted before a dial has ended. It stays aimed at the leader while it is shared out.
            if is_burst {
                self.machine_mut(*leading).demand.note(now, *request);
            }
            let mut best = None;
            for peer in self.rotation(replicas.len()).map(|i| replicas[i]) {
                // One that is slow owes more answers, and therefore gets no more reads.
                let owes = self.machine(peer).awaited.len();
                if (peer == *leading || self.takes_reads(now, peer, request, read, effects))
                    && best.is_none_or(|(_, least)| owes < least)
                {
                    best = Some((peer, owes));
                }
            }
            let is_worth_waiting_for = |&&peer: &&Peer| {
                self.machine(peer).is_dialing_briskly() && !self.machine(peer).trials.are_needed
            };
            return match (replicas.iter().find(is_worth_waiting_for), best) {
                (Some(&peer), _) if is_burst => Choice::Await(peer),
                (_, Some((peer, _))) if peer != *leading => Choice::Ask(peer),
                _ => Choice::Nobody,
            };
        }
        // The client's fixed number decides whether it goes and to whom, so that it needs at most one more connection.
        let number = *self.lottery_number.get_or_insert_with(|| self.rng.u8(..100));
        let followers = replicas.iter().copied().filter(|peer| peer != leading);
        let mut candidates: SmallVec<[Peer; 2]> =
            followers.clone().cycle().skip(number.into()).take(followers.count()).collect();
        candidates.sort_by_key(|&peer| !self.machine(peer).is_open());
        for follower in candidates.into_iter().filter(|_| number < percent) {
            self.machine_mut(follower).demand.note(now, *request);
            if self.takes_reads(now, follower, request, read, effects) {
                return Choice::Ask(follower);
            }
            // It is being dialed for the first time, and will probably do.
            if !self.machine(follower).trials.are_needed {
                break;
            }
        }
        Choice::Nobody
    }

    /// Returns the follower with the shortest queue, if the leader has a backlog that is over twice as long.
    ///
    /// When a machine dies its groups fall unevenly on the others, and a leader takes seconds to find that its followers have time.
    fn way_around_backlog<T>(
        &mut self,
        now: Time,
        request: &mut u64,
        read: SharedRead<'_>,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        let backlog = self.machine(read.members.leader).offload.queue_millis(now).unwrap_or(0);
        if !BACKLOG_MILLIS.contains(&backlog) {
            return Choice::Nobody;
        }
        let mut best = (Choice::Nobody, backlog / 2);
        for peer in self.rotation(read.members.replicas.len()).map(|i| read.members.replicas[i]) {
            let queue = self.machine(peer).offload.queue_millis(now).unwrap_or(u16::MAX);
            if queue < best.1 && self.takes_reads(now, peer, request, read, effects) {
                best = (Choice::Ask(peer), queue);
            }
        }
        best.0
    }

    /// Returns whether a follower may be sent the reads of this group. If not, it is dialed or tried.
    fn takes_reads<T>(
        &mut self,
        now: Time,
        peer: Peer,
        request: &mut u64,
        SharedRead { op, group, .. }: SharedRead<'_>,
        effects: &mut Vec<Effect<T>>,
    ) -> bool {
        let machine = self.machine(peer);
        if machine.is_open() && (!machine.trials.are_needed || machine.trials.passed.contains(&group)) {
            return true;
        }
        if machine.may_dial(now) {
            self.dial(now, peer, effects);
        } else if machine.is_open() && now >= machine.trials.next_at {
            *request += 1;
            let trials = &mut self.machine_mut(peer).trials;
            (trials.open, trials.next_at) = (Some((*request, group)), now + TRIAL_LIFE);
            let lookup = Request::new(*request, Op::Get { key: key_to_locate(op) });
            effects.push(Effect::Send(
                self.id(peer),
                Request { group: Some(group), any_replica: true, ..lookup },
            ));
        }
        false
    }

    /// Judges the response if it answers a trial, and returns whether it does.
    pub fn handle_trial(&mut self, now: Time, peer: Peer, response: &Response) -> bool {
        let trials = &mut self.machine_mut(peer).trials;
        let Some((_, group)) = trials.open.take_if(|(request, _)| *request == response.id) else {
            return false;
        };
        if matches!(response.outcome, Outcome::Failed(_)) || response.forwards > 0 || response.on_probation {
            trials.next_at = now + doubled(TRIAL_PAUSE.0, trials.failures, TRIAL_PAUSE.1);
            trials.failures += 1;
        } else {
            trials.passed.push(group);
            (trials.failures, trials.next_at) = (0, now);
            self.pardon(peer);
        }
        true
    }
}
