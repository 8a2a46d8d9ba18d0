//! Moving a group to the cluster's format.
//!
//! Replicas hear of a new roster at different times, and must all give an entry the same effect. So a group has a format
//! of its own, which changes at one place in its log.

use super::{Applied, Command, Probe, Proposals};
use crate::Format;
use crate::base::planted::planted;
use crate::env::Context;
use crate::state::GroupState;

/// The leader's half, which proposes the change once the roster has made it.
#[derive(Default)]
pub struct Activator {
    proposed: Option<Probe>,
}

impl Activator {
    pub fn poll(&mut self, state: &GroupState, proposals: &mut Proposals, env: &Context) {
        let format = if planted!(ActivateEarly) { Format::NEWEST } else { env.format() };
        if state.ledger.format() < format && self.proposed.is_none_or(|probe| proposals.has_applied(probe)) {
            proposals.push(&Command::Activate(format));
            self.proposed = Some(proposals.probe());
        }
    }
}

pub fn apply(format: Format, state: &mut GroupState) -> Applied {
    state.ledger.ext.activate(format);
    Applied::Nothing
}
