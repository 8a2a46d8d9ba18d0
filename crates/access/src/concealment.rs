//! Keeps other depots' keys out of the answers to a caller whose role names depots.
//!
//! Its requests stay within those depots, and so do their rows and cursors. But a route, a path through the tree and a refusal
//! speak of whole leaves, whose fences may be a neighbour's keys.

use rightlink_core::Depots;
use rightlink_wire::{Outcome, Response};

use crate::Role;

impl Role {
    /// Returns the depots to which the role is confined, if it is.
    pub fn depots(&self) -> Option<&Depots> {
        match self {
            Role::Scanner(grant) | Role::Proxy(grant) => grant.depots.as_ref(),
            Role::Machine | Role::Admin | Role::Reader | Role::Backup => None,
        }
    }

    /// Narrows every range of the response to the role's depots. A narrower route is as good a hint for its keys.
    #[inline]
    pub fn conceal(&self, response: &mut Response) {
        let Some(depots) = self.depots() else { return };
        response.route = response.route.take().and_then(|mut route| {
            route.fences = depots.narrow(&route.fences)?;
            Some(route)
        });
        match &mut response.outcome {
            Outcome::Located { path } => {
                path.retain_mut(|fact| depots.narrow(&fact.fences).map(|own| fact.fences = own).is_some())
            }
            Outcome::Failed(failure) => {
                failure.range = failure.range.take().and_then(|keys| depots.narrow(&keys))
            }
            _ => {}
        }
    }
}
