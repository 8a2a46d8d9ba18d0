//! Which dangerous moments a run has reached.

use std::collections::BTreeMap;

use rightlink_protocol::Moment;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// In how many polls each moment passed.
    pub reached: BTreeMap<Moment, u64>,
    /// How often a machine crashed at the very instant of each.
    pub crashed_at: BTreeMap<Moment, u64>,
    pub operations: u64,
    pub faults: u64,
}

impl Coverage {
    pub fn add(&mut self, other: &Coverage) {
        for (ours, theirs) in [(&mut self.reached, &other.reached), (&mut self.crashed_at, &other.crashed_at)]
        {
            theirs.iter().for_each(|(&moment, count)| *ours.entry(moment).or_default() += count);
        }
        self.operations += other.operations;
        self.faults += other.faults;
    }
}
