//! The watermark, which makes a replica a sound witness, and with an operator's word stands in for a silent one.
//!
//! The real replica goes on to catch up with the witnesses that it hears, and waits before it relies on a watermark.
//! Both only delay it, so here a trusted replica may become proven at any moment.

use super::{Disk, Flaw, Rejoin, Replica, Watermarks};

impl Rejoin {
    /// Says whether the replica may go on without a witness.
    pub(super) fn is_trusted(&self, replica: &Replica) -> bool {
        replica.fits_watermark
            && (self.watermarks == Watermarks::Trusted || self.has(Flaw::WatermarkExcusesSilence))
    }

    /// Says whether the replica has lost data, or nothing says that it has not.
    pub(super) fn may_have_forgotten(&self, replica: &Replica) -> bool {
        let is_spoken_for = replica.inquiry.is_none() || replica.fits_watermark;
        replica.disk.forgetful || !(is_spoken_for || self.has(Flaw::UnmarkedDiskIsSound))
    }

    /// Says whether the copy that takes the place of the disk `lost` gets past the watermark.
    pub(super) fn watermark_accepts(&self, copy: Disk, lost: Disk) -> bool {
        let lacks_only_entries = Disk { log: lost.log, ..copy } == lost;
        copy == lost
            || (lacks_only_entries && self.has(Flaw::SyncsSideBySide))
            || self.watermarks != Watermarks::Trusted
    }
}
