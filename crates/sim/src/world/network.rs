//! Who can reach whom, and what becomes of a message on its way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::{MachineId, Time};

use super::{ClientNo, around};

const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Machine(MachineId),
    Client(ClientNo),
}

/// The chances of each mishap, for every message. The default is a perfect network, though not an ordered one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    pub straggle: f64,
    /// The most by which a straggler, or the second copy of a message, is late.
    pub longest_delay: Duration,
}

pub struct Network {
    latency: Duration,
    pub weather: Weather,
    /// Nothing passes from the first party to the second.
    pub cuts: BTreeSet<(Party, Party)>,
    /// Whatever these parties send takes so much longer.
    pub delays: BTreeMap<Party, Duration>,
    /// Whatever the first party sends to the second takes so much longer.
    pub distances: BTreeMap<(Party, Party), Duration>,
    /// The share of the packets to and from these machines that TCP has to send again.
    pub lossy: BTreeMap<MachineId, f64>,
    /// How many envelopes each machine has sent to each other since it last heard of that, and how many were lost.
    pub segments: BTreeMap<(MachineId, MachineId), (u32, u32)>,
    /// The bytes a second that these machines can send, and when they will have sent all that they have.
    pub thin: BTreeMap<MachineId, (u32, Time)>,
}

impl Network {
    pub fn new(latency: Duration) -> Network {
        Network {
            latency,
            weather: Weather::default(),
            cuts: BTreeSet::new(),
            delays: BTreeMap::new(),
            distances: BTreeMap::new(),
            lossy: BTreeMap::new(),
            segments: BTreeMap::new(),
            thin: BTreeMap::new(),
        }
    }

    /// How long a message that is sent now takes, unless it is lost.
    pub fn carry(&self, from: Party, to: Party, rng: &mut Rng) -> Option<Duration> {
        if self.cuts.contains(&(from, to)) || rng.f64() < self.weather.loss {
            return None;
        }
        let late = if rng.f64() < self.weather.straggle { self.delay(rng) } else { Duration::ZERO };
        let distance = self.distances.get(&(from, to)).copied().unwrap_or_default();
        Some(
            around(self.latency, rng) + late + distance + self.delays.get(&from).copied().unwrap_or_default(),
        )
    }

    /// Returns how much longer so many `bytes` take, because a link is thin or TCP has to send them again.
    pub fn strain(&mut self, from: MachineId, to: Party, bytes: usize, now: Time, rng: &mut Rng) -> Duration {
        let peer = if let Party::Machine(peer) = to { Some(peer) } else { None };
        let share: f64 = peer.iter().chain([&from]).filter_map(|machine| self.lossy.get(machine)).sum();
        let is_lost = share > 0.0 && rng.f64() < share;
        if let Some(peer) = peer {
            let (sent, lost) = self.segments.entry((from, peer)).or_default();
            (*sent, *lost) = (*sent + 1, *lost + u32::from(is_lost));
        }
        let queued = self.thin.get_mut(&from).map_or(Duration::ZERO, |(rate, free_at)| {
            *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / f64::from(*rate));
            *free_at - now
        });
        queued + if is_lost { RETRANSMISSION } else { Duration::ZERO }
    }

    /// How much later a second copy arrives, if one does.
    pub fn repeat(&self, rng: &mut Rng) -> Option<Duration> {
        (rng.f64() < self.weather.repeat).then(|| self.delay(rng))
    }

    /// Short delays are the most common, since they are what races need.
    fn delay(&self, rng: &mut Rng) -> Duration {
        let share = rng.f64();
        self.weather.longest_delay.mul_f64(share * share * share)
    }
}
