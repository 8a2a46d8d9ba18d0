//! Who can reach whom, and what becomes of a message on its way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::MachineId;

use super::{ClientNo, around};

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
}

impl Network {
    pub fn new(latency: Duration) -> Network {
        Network {
            latency,
            weather: Weather::default(),
            cuts: BTreeSet::new(),
            delays: BTreeMap::new(),
            distances: BTreeMap::new(),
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
