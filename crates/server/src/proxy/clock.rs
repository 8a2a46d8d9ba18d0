//! A proxy's time, which goes by whichever of the computer's clocks has moved further.

use std::time::Instant;

use rightlink_protocol::Time;
use rightlink_protocol::base::gaps::GapWatch;
use rightlink_protocol::proxy::Proxy;

use crate::runtime::member::since_1970;

pub struct ProxyClock {
    /// The instant that the proxy knows as [`Time::ZERO`].
    pub epoch: Instant,
    gaps: GapWatch,
}

impl ProxyClock {
    pub fn new(epoch: Instant) -> ProxyClock {
        ProxyClock { epoch, gaps: GapWatch::default() }
    }

    /// Returns the time, and first tells the proxy if it has been suspended.
    pub fn now(&mut self, proxy: &mut Proxy) -> Time {
        let gap = self.gaps.look(|| self.epoch.elapsed(), since_1970);
        let elapsed = self.epoch.elapsed() + self.gaps.total();
        if let Some(gap) = gap {
            proxy.handle_gap(Time::ZERO + (elapsed - gap));
        }
        Time::ZERO + elapsed
    }
}
