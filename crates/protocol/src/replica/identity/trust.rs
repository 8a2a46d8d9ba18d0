//! When a replica may believe its disk although some voter has not reported.
//!
//! There are three grounds: an operator's `vouch`, a confirmed [token](super::token), and a mark that the disk is not
//! behind. A watermark counts as such a mark only if the operator has said that the machine is never restored from
//! an image. Otherwise it may have gone back together with the disk, which only the silent voter could reveal.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::planted::planted;
use crate::env::Env;
use crate::message::heartbeat::RejoinPhase;
use crate::message::identity::Report;
use crate::persist::identity::{Evidence, Token};
use crate::replica::Core;
use crate::{MachineId, Moment, Time};

/// How long a replica with a mark waits for the rest of the voters, once a majority has reported. It is also
/// how long a trusted replica waits for a witness with a longer log to prove itself.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ground {
    Operator,
    Token,
    Mark,
}

/// What speaks for the disk of an unproven replica, apart from the reports of all the other voters.
pub struct Trust {
    /// New marks repeat this, so that another crash changes nothing.
    pub evidence: Evidence,
    /// The token that the last clean stop left on the disk.
    pub token: Option<Token>,
    majority_heard_at: Option<Time>,
    /// Why the disk is trusted, and since when. Trust is never withdrawn.
    granted: Option<(Ground, Time)>,
    is_vouched: bool,
}

impl Trust {
    pub fn new(evidence: Evidence, token: Option<Token>) -> Trust {
        Trust { evidence, token, majority_heard_at: None, granted: None, is_vouched: false }
    }

    pub fn vouch(&mut self, now: Time) {
        self.granted.get_or_insert((Ground::Operator, now));
        self.is_vouched = true;
    }

    pub fn is_vouched(&self) -> bool {
        self.is_vouched
    }

    /// Looks for a ground in the reports so far. The replica must not be known to have lost data.
    pub fn review(
        &mut self,
        reports: &BTreeMap<MachineId, Report>,
        hears_majority: bool,
        core: &Core,
        env: &Env,
    ) {
        if hears_majority {
            self.majority_heard_at.get_or_insert(env.now);
        }
        let has_waited = self.majority_heard_at.is_some_and(|at| env.now - at >= TIMEOUT);
        // This disk may be a copy, and the holder's report would let the original return on its mark. So the holder
        // must confirm the token once more after it has recorded this process's claim.
        if core.incarnations.is_held() && self.has_confirmed_token(reports, core, env) {
            self.evidence = Evidence::Mark;
            self.granted.get_or_insert((Ground::Token, env.now));
        } else if self.may_excuse_silence(env)
            && has_waited
            && self.token.is_none_or(|token| token.is_spent(reports) && !token.lacks_witness(reports))
        {
            self.granted.get_or_insert((Ground::Mark, env.now));
        }
    }

    /// Whether the disk has a token that it may use, and these reports confirm it.
    pub fn has_confirmed_token(&self, reports: &BTreeMap<MachineId, Report>, core: &Core, env: &Env) -> bool {
        // A mark that speaks for no disk leaves open that another has run in this one's place.
        let mark = env.storage.log.found_mark(core.state.group());
        // A copy would replace its original with the holder as the only witness, whose disk may then be lost.
        let may_be_copy = self.evidence == Evidence::Nothing && !planted!(TokenProvesACopy);
        let token = self.token.filter(|token| !(token.needs_watermark && may_be_copy));
        mark.is_none_or(|mark| mark.has_proof())
            && token.is_some_and(|token| token.is_confirmed(reports, core.consensus.membership(), env.me))
    }

    /// If the disk is trusted, the moment that records why.
    pub fn granted(&self) -> Option<Moment> {
        self.granted.map(|(ground, _)| match ground {
            Ground::Operator => Moment::Vouched,
            Ground::Token => Moment::TrustedByToken,
            Ground::Mark => Moment::TrustedByWatermark,
        })
    }

    /// Whether the evidence is good enough to go on without a silent voter.
    pub fn may_excuse_silence(&self, env: &Env) -> bool {
        match self.evidence {
            Evidence::Nothing => false,
            Evidence::Watermark => env.health.trusts_watermark || planted!(WatermarkExcusesSilence),
            Evidence::Mark => true,
        }
    }

    /// Whether only a watermark speaks for the disk, and no operator for the watermark.
    pub fn has_only_watermark(&self, env: &Env) -> bool {
        self.evidence == Evidence::Watermark && !self.may_excuse_silence(env) && self.granted.is_none()
    }

    /// Whether the disk may be an image, or may have been replaced by one. A disk with a token may, until its holder has shown
    /// that no image has gone on in the meantime, of which a mark says nothing.
    pub fn may_be_image(&self, reports: &BTreeMap<MachineId, Report>, env: &Env) -> bool {
        let may_have_missed_image = self.token.is_some_and(|token| token.lacks_witness(reports));
        self.has_only_watermark(env) || (may_have_missed_image && self.granted.is_none())
    }

    /// Whether nothing speaks for the disk: no mark, no watermark, no token and no operator. A mark says nothing of a copy
    /// that has used the token on another computer.
    pub fn is_lacking(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        let may_be_replaced = self.token.is_some_and(|token| token.may_have_been_used(reports));
        (self.evidence == Evidence::Nothing || may_be_replaced)
            && self.granted.is_none()
            && !planted!(UnmarkedDiskIsSound)
    }

    /// Whether the replica should go on waiting for the log of `witness`. A trusted one does so only while that
    /// witness could become the leader.
    pub fn waits_for(&self, witness: MachineId, core: &Core, env: &Env) -> bool {
        let Some((_, since)) = self.granted else { return true };
        let mate = core.mates.live(witness, env).filter(|mate| mate.keeps_up());
        mate.is_some_and(|mate| mate.ability > RejoinPhase::Asking || env.now - since < TIMEOUT)
    }
}
