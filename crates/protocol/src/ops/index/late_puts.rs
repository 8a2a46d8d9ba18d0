//! What stands in for the [reservation](crate::roster::IndexBuild::reservation) in format 8, which cannot log one.
//!
//! A leader takes a put in the index's range only if the roster's leader has said that the index is off, and was asked after both
//! the put and the latest [vacancy check](super::vacancy) had arrived. A check waits for the puts that were taken before it. So a
//! part that was found vacant stays so, whoever leads its group next.

use rightlink_wire::{Op, Write};

use super::{hide, vacancy};
use crate::Time;
use crate::env::Env;
use crate::message::query::{Ask, Query};

#[derive(Default)]
pub struct LatePuts {
    checked_at: Time,
}

impl LatePuts {
    /// Whether `query` must wait. The writes that are `under_way` have been taken, and are not applied yet. A check also
    /// lets the earlier puts among the `parked` go first, or a stream of checks would keep them waiting for good.
    pub fn holds_up<'a>(
        &mut self,
        query: &Query,
        mut under_way: impl Iterator<Item = &'a Query>,
        parked: &[Query],
        env: &mut Env,
    ) -> bool {
        if matches!(&query.ask, Ask::Op(Op::Scan(scan)) if vacancy::is_check(scan)) {
            let must_wait = under_way.any(is_put_in_range)
                || parked.iter().any(|other| other.arrived <= query.arrived && is_put_in_range(other));
            if !must_wait {
                self.checked_at = self.checked_at.max(query.arrived);
            }
            return must_wait;
        }
        let since = query.arrived.max(self.checked_at);
        is_put_in_range(query) && !env.identity.roster_lease.confirm_after(since, env.roster.edition)
    }
}

fn is_put_in_range(query: &Query) -> bool {
    let Ask::Op(Op::Write { write, .. }) = &query.ask else { return false };
    (write.value().is_some() || matches!(write, Write::Fill(_))) && hide::is_for_range(write)
}
