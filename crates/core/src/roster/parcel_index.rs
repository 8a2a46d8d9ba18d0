//! The switch of the parcel index.

use serde::{Deserialize, Serialize};

use super::{RecoveryNumber, Roster};
use crate::Format;
use crate::base::extension::extension;

/// Names one building of the index. A later one makes every group index its records again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IndexBuild {
    /// How often the index has been turned on or off.
    pub switches: u32,
    /// An accepted loss may have taken entries with it.
    pub recoveries: RecoveryNumber,
    #[serde(skip)]
    pub ext: IndexBuildExt,
}

extension! {
    #[derive(Copy, Eq, PartialOrd, Ord)]
    pub struct IndexBuildExt for IndexBuild {
        /// How often it has been built again because entries may have been missing. Needs format 9.
        1 => rebuilds: u32,
        /// See [`IndexBuild::reservation`]. Needs format 9.
        2 => pub is_reserved: bool,
    }
}

impl IndexBuild {
    #[inline]
    pub fn is_on(self) -> bool {
        self.switches % 2 == 1
    }

    /// Returns the state through which a group passes on its way to this build, unless that leaves the index's range to the users.
    /// The index is still off in it, so their records there can be read and deleted. But no more are put.
    pub fn reservation(self) -> Option<IndexBuild> {
        let ext = IndexBuildExt { rebuilds: 0, is_reserved: true };
        (self.is_on() || self.ext.is_reserved).then_some(IndexBuild {
            switches: self.switches & !1,
            ext,
            ..self
        })
    }
}

impl Roster {
    /// Returns the build that the groups should have.
    #[inline]
    pub fn parcel_index(&self) -> IndexBuild {
        let switched = self.ext.parcel_index;
        if switched.is_on() { IndexBuild { recoveries: self.recoveries(), ..switched } } else { switched }
    }

    /// Begins another build, if `build` is the present one. The entries that there are stay.
    pub(super) fn rebuild_parcel_index(&mut self, build: IndexBuild) {
        if build.is_on() && build == self.parcel_index() && self.format() >= Format::V9 {
            self.ext.parcel_index.ext.rebuilds += 1;
        }
    }

    /// Begins another build without the entries that there are, as if the index had been turned off and on.
    pub(super) fn empty_parcel_index(&mut self) {
        if self.ext.parcel_index.is_on() {
            self.ext.parcel_index.switches += 2;
        }
    }

    pub(super) fn switch_parcel_index(&mut self, on: bool) -> Result<(), String> {
        let IndexBuild { switches, .. } = self.ext.parcel_index;
        if self.ext.parcel_index.is_on() != on {
            self.require(Format::V8, "the parcel index")?;
            self.ext.parcel_index =
                IndexBuild { switches: switches + 1, recoveries: self.recoveries(), ..IndexBuild::default() };
        }
        Ok(())
    }
}
