//! How far the parcel index has come.

use std::time::Duration;

use rightlink_protocol::admin::IndexBrake;
use rightlink_wire::Address;

use crate::Census;
use crate::words::count;

/// The state of an index that is on, by the leaders of all groups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexState {
    /// About how many records its build has yet to reach.
    pub records_left: u64,
    /// How far the slowest group is behind. It is not known while one has no leader, or has yet to catch up for the first time.
    pub lag: Option<Duration>,
    /// What holds it back most, and one machine on which that is so.
    pub brake: Option<(IndexBrake, Address)>,
}

impl Census {
    /// Returns `None` while the index is off.
    pub fn parcel_index(&self) -> Option<IndexState> {
        let mut state = IndexState { records_left: 0, lag: Some(Duration::ZERO), brake: None };
        for group in self.roster.parcel_index().is_on().then(|| self.tree_groups())? {
            let leader = group.replicas.iter().find(|(_, replica)| replica.serving);
            let own = leader.and_then(|(_, replica)| replica.ext.index).unwrap_or_default();
            state.records_left += own.records_left;
            state.lag = state.lag.zip(own.lag).map(|(others, own)| others.max(own));
            for (machine, replica) in &group.replicas {
                let brake = replica.ext.index_brake.zip(self.roster.address_of(*machine).cloned());
                state.brake = state.brake.take().max(brake);
            }
        }
        Some(state)
    }
}

impl IndexState {
    /// Returns what follows "The parcel index is".
    pub fn in_words(self) -> String {
        let cause = match &self.brake {
            _ if self.records_left == 0 => String::new(),
            Some((IndexBrake::Requests, machine)) => format!(", and gives way to requests on {machine}"),
            Some((IndexBrake::Room, machine)) => {
                format!(", and waits for the memory or the disk of {machine}")
            }
            None => String::new(),
        };
        match self {
            IndexState { records_left: left @ 1.., .. } => {
                format!("being built, with about {} to go{cause}", count(left, "record"))
            }
            IndexState { lag: Some(Duration::ZERO), .. } => "up to date".into(),
            IndexState { lag: Some(lag), .. } => format!("{:.1} s behind", lag.as_secs_f64()),
            IndexState { lag: None, .. } => "on, and its lag is not known".into(),
        }
    }
}
