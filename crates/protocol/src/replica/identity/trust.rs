//! When a replica that has no mark may go on although some voter has not reported.
//!
//! That takes two things: a watermark that fits the disk, and an operator's word that the computer has only restarted, and
//! was neither restored nor cloned. The watermark alone is not enough, since it may have gone back together with the disk,
//! which only the silent voter could reveal. The word alone is not enough either: without its watermark the disk may be a
//! copy, whose original could return on its mark and serve with the silent voter.
//!
//! The word is `vouch`, or `--trust-watermark`, which gives it in advance.

use std::time::Duration;

use crate::base::planted::planted;
use crate::env::{Env, Network};
use crate::message::heartbeat::RejoinPhase;
use crate::replica::Core;
use crate::{MachineId, Moment, Time};

/// How long a replica with a trusted watermark waits for the rest of the voters, once a majority has reported. It is also
/// how long a trusted replica waits for a witness with a longer log to prove itself.
const TIMEOUT: Duration = Duration::from_secs(2);

/// What speaks for the disk of an unproven replica, apart from the reports of all the other voters.
pub struct Trust {
    /// The disk is not behind this computer's watermark, which makes it a sound witness. New marks repeat this, so that
    /// another crash changes nothing.
    pub fits_watermark: bool,
    majority_heard_at: Option<Time>,
    /// Trust is never withdrawn.
    granted_at: Option<Time>,
    is_vouched: bool,
}

impl Trust {
    pub fn new(fits_watermark: bool) -> Trust {
        Trust { fits_watermark, majority_heard_at: None, granted_at: None, is_vouched: false }
    }

    /// Takes an operator's word, if the watermark fits.
    pub fn vouch(&mut self, now: Time) {
        self.fits_watermark |= planted!(VouchCoversACopy);
        if self.fits_watermark {
            self.granted_at.get_or_insert(now);
            self.is_vouched = true;
        }
    }

    pub fn is_vouched(&self) -> bool {
        self.is_vouched
    }

    /// Acts on `--trust-watermark`, once the voters that are silent have had their time.
    pub fn review(&mut self, hears_majority: bool, env: &Env) {
        // Until the restart check has passed most machines may be off, and those that then start must have their time too.
        if hears_majority && !env.identity.roster_check.is_pending() {
            self.majority_heard_at.get_or_insert(env.now);
        }
        let has_waited = self.majority_heard_at.is_some_and(|at| env.now - at >= TIMEOUT);
        let has_word = env.health.trusts_watermark || planted!(WatermarkExcusesSilence);
        if self.fits_watermark && has_word && has_waited {
            self.granted_at.get_or_insert(env.now);
        }
    }

    /// If the disk is trusted, returns the moment that records why.
    pub fn granted(&self) -> Option<Moment> {
        self.granted_at.map(|_| if self.is_vouched { Moment::Vouched } else { Moment::TrustedByWatermark })
    }

    /// Says whether only a watermark speaks for the disk, so that the two may have been restored from one image.
    pub fn may_be_image(&self, env: &Network) -> bool {
        self.fits_watermark && !env.health.trusts_watermark && self.granted_at.is_none()
    }

    /// Says whether the replica should go on waiting for the log of `witness`. A trusted one does so only while that
    /// witness could become the leader.
    pub fn waits_for(&self, witness: MachineId, core: &Core, env: &Network) -> bool {
        let Some(since) = self.granted_at else { return true };
        let peer = core.mates.live(witness, env).filter(|peer| peer.keeps_up());
        peer.is_some_and(|peer| peer.ability > RejoinPhase::Asking || env.now - since < TIMEOUT)
    }
}
