//! The switch of the parcel index.

use serde::{Deserialize, Serialize};

use super::{RecoveryNumber, Roster};
use crate::Format;

/// Names one building of the index. A later one makes every group index its records again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexBuild {
    /// How often the index has been turned on or off.
    pub switches: u32,
    /// An accepted loss may have taken entries with it.
    pub recoveries: RecoveryNumber,
}

impl IndexBuild {
    #[inline]
    pub fn is_on(self) -> bool {
        self.switches % 2 == 1
    }
}

impl Roster {
    /// Returns the build that the groups should have.
    #[inline]
    pub fn parcel_index(&self) -> IndexBuild {
        let switched = self.ext.parcel_index;
        if switched.is_on() { IndexBuild { recoveries: self.recoveries(), ..switched } } else { switched }
    }

    /// Whether a loss has been accepted since the index was turned on, so that a new group may have salvaged entries.
    pub fn may_have_salvaged_index(&self) -> bool {
        self.parcel_index() != self.ext.parcel_index
    }

    pub(super) fn switch_parcel_index(&mut self, on: bool) -> Result<(), String> {
        let IndexBuild { switches, .. } = self.ext.parcel_index;
        if self.ext.parcel_index.is_on() != on {
            self.require(Format::V8, "the parcel index")?;
            self.ext.parcel_index = IndexBuild { switches: switches + 1, recoveries: self.recoveries() };
        }
        Ok(())
    }
}
