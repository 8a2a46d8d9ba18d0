//! Which follower takes a read off its leader, if the leader has asked for that (see `cluster::load::offload` in the protocol) or a burst
//! cannot wait until it does.

use std::time::Duration;

use super::{Choice, Connections, Peer};
use crate::Time;
use crate::client::Effect;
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

/// What a machine last said about reading from its followers.
#[derive(Clone, Copy, Default)]
pub struct OffloadRequest {
    percent: u8,
    heard_at: Time,
}

impl Connections {
    /// Notes the percentage of its clients that `peer` asks to read from followers.
    pub fn note_offload(&mut self, now: Time, peer: Peer, percent: u8) {
        self.machine_mut(peer).offload = OffloadRequest { percent, heard_at: now };
    }

    /// Returns the follower to which a read should go, or `Nobody` if it should go to the leader.
    pub fn follower_for_read<T>(
        &mut self,
        now: Time,
        request: u64,
        members: &Members,
        effects: &mut Vec<Effect<T>>,
    ) -> Choice {
        let leader = self.machine(members.leader);
        let OffloadRequest { percent, heard_at } = leader.offload;
        let owed = || members.replicas.iter().map(|&peer| self.machine(peer).awaited.len()).sum::<usize>();
        // In a lasting overload only the leader knows whether its followers have time.
        let is_burst = leader.pipeline.delay < LASTING_DELAY
            && leader.demand.share(request) >= HOT_SHARE
            && owed() >= BURST_QUEUE;
        let is_asked = percent > 0 && now - heard_at < REQUEST_LIFE && leader.demand.is_high(now, request);
        // A follower serves no read without its leader's word, and would have to forward them all.
        if !leader.is_open() || (!is_burst && !is_asked) {
            return Choice::Nobody;
        }
        if is_burst || owed() >= DEEP_QUEUE {
            let follower = self.least_loaded(now, members, effects).filter(|&peer| peer != members.leader);
            // A whole burst can be submitted before a dial has ended. It stays aimed at the leader while it is shared out.
            if is_burst {
                self.machine_mut(members.leader).demand.note(now, request);
            }
            let dialing = members.replicas.iter().find(|&&peer| self.machine(peer).is_dialing_briskly());
            return match dialing {
                Some(&peer) if is_burst => Choice::Await(peer),
                _ => follower.map_or(Choice::Nobody, Choice::Ask),
            };
        }
        self.follower_by_lot(now, request, members, percent, effects).map_or(Choice::Nobody, Choice::Ask)
    }

    /// Returns this client's own follower, if the client is among the `percent` that should read from one.
    fn follower_by_lot<T>(
        &mut self,
        now: Time,
        request: u64,
        members: &Members,
        percent: u8,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        // The client's fixed number decides whether it goes and to whom, so that it needs only one more connection.
        let number = *self.lottery_number.get_or_insert_with(|| self.rng.u8(..100));
        let followers = members.replicas.iter().copied().filter(|&peer| peer != members.leader);
        let mut candidates = followers.clone().cycle().skip(number.into()).take(followers.count());
        let follower =
            candidates.find(|&peer| now >= self.machine(peer).shunned_until).filter(|_| number < percent)?;
        if self.machine(follower).may_dial(now) {
            self.dial(now, follower, effects);
        }
        self.machine_mut(follower).demand.note(now, request);
        self.machine(follower).is_open().then_some(follower)
    }

    /// Returns the replica that owes the fewest answers. One that is slow or has stopped therefore gets no more reads.
    fn least_loaded<T>(
        &mut self,
        now: Time,
        members: &Members,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        let replicas = self.rotation(members.replicas.len()).map(|i| members.replicas[i]);
        if let Some(peer) = replicas.clone().find(|&peer| self.machine(peer).may_dial(now)) {
            self.dial(now, peer, effects);
        }
        let usable =
            replicas.filter(|&peer| self.machine(peer).is_open() && now >= self.machine(peer).shunned_until);
        usable.min_by_key(|&peer| self.machine(peer).awaited.len())
    }
}
