//! The readers for which expiry waits.

use std::time::Duration;

use humantime::format_duration;
use rightlink_protocol::roster::Hold;

use crate::Census;
use crate::words::{distinct, list};

impl Census {
    /// Returns for how long the hold's reader has got no further, in whole seconds.
    pub fn age_of(&self, hold: &Hold) -> Option<Duration> {
        Some(Duration::from_secs(hold.age(self.clocks()?.elapsed).as_secs()))
    }

    /// Returns why expiry no longer waits for this hold, in some groups or in all.
    pub fn lapse_of(&self, hold: &Hold) -> Option<String> {
        let roster = &self.roster;
        if self.clocks().is_some_and(|now| roster.has_lapsed(hold, now.elapsed)) {
            return Some(format!(
                "it has got no further for {}, which is max-hold",
                format_duration(roster.max_hold())
            ));
        }
        let filling =
            self.addresses(roster.machines.keys().copied().filter(|&machine| roster.voids_holds(machine)));
        let nodes = distinct(filling.iter().map(|address| rightlink_wire::node_address(address)));
        (!nodes.is_empty()).then(|| format!("the disk of {} is filling", list(nodes)))
    }
}
