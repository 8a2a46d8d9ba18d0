//! Which follower takes a read off its leader, if the leader has asked for that (see [`crate::offload`]) or a burst
//! cannot wait until it does.

use std::time::Duration;

use super::{Connections, Peer};
use crate::Time;
use crate::client::routes::Members;
use crate::client::{Effect, Limit};

/// A leader's request holds for this long. A client that has not heard from it since then reads from it again.
const REQUEST_LIFE: Duration = Duration::from_secs(2);
/// A client that is owed this many answers by one group has enough reads to divide among all its replicas.
const DEEP_QUEUE: usize = 8;
/// A burst is aimed at a leader that is wanted for this many of the client's last 32 requests.
const HOT_SHARE: u32 = 24;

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

    /// Returns the follower to which a read should go, or `None` if it should go to the leader.
    pub fn follower_for_read<T>(
        &mut self,
        now: Time,
        request: u64,
        members: &Members,
        window: Limit,
        effects: &mut Vec<Effect<T>>,
    ) -> Option<Peer> {
        let leader = self.machine(members.leader);
        let OffloadRequest { percent, heard_at } = leader.offload;
        let owed = || members.replicas.iter().map(|&peer| self.machine(peer).awaited.len()).sum::<usize>();
        // A steady load uses about a quarter of the window. In a lasting overload only the leader knows whether its
        // followers have time.
        let is_burst = !window.is_congested
            && leader.demand.share(request) >= HOT_SHARE
            && owed() >= window.operations / 2;
        let is_asked = percent > 0 && now - heard_at < REQUEST_LIFE && leader.demand.is_high(now, request);
        if !is_burst && !is_asked {
            return None;
        }
        if is_burst || owed() >= DEEP_QUEUE {
            return self.least_loaded(now, members, effects).filter(|&peer| peer != members.leader);
        }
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
