//! A plan for a load that has yet to come.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, High};

use super::{Reports, Totals, search};
use crate::Limits;
use crate::message::load::{Demand, Load, MachineLoad, Order, SpotDemand};
use crate::roster::Roster;

/// The load is taken to be so many batch rates, which is the most that one layout serves. If it proves light, its edges are
/// gathered at leisure, while too few leaders would be swamped at once.
const EXPECTED_BATCH_RATES: f32 = 30.0;

/// Returns a group for the end of each depot, which will have that share of the requests.
///
/// The search begins with all in one group, since it would leave depots that a load has scattered on more leaders than need be.
/// The busiest stays there, so that group is `first` if it can be.
///
/// A client that waits for its answer asks other machines too. So the plan rests on nothing that a bulk load changes, and each
/// of them makes the same one.
pub fn plan(
    shares: Vec<(High, f64)>,
    first: Option<GroupId>,
    loads: impl Iterator<Item = Load>,
    roster: &Roster,
    limits: &Limits,
) -> BTreeMap<High, GroupId> {
    // What the reports say of work is the bulk load's, and their bytes are from different moments of it.
    let at_rest = |load: Load| {
        let burden = MachineLoad { cores: load.burden.cores, ..MachineLoad::default() };
        Load { rate: 0.0, has_edges: false, fullness: 0.0, fullest: 0.0, burden, ..load }
    };
    let mut idle = Vec::from_iter(loads.map(at_rest));
    let open = (0..idle.len()).filter(|&at| idle[at].takes_edges && roster.is_open(idle[at].group));
    let Some(at) = open.min_by_key(|&at| Some(idle[at].group) != first) else {
        return BTreeMap::new();
    };
    let (first, rate) = (idle.swap_remove(at), EXPECTED_BATCH_RATES * limits.batch_rate);
    let spot = |(high, share): &(High, f64)| SpotDemand {
        high: high.clone(),
        rate: rate * *share as f32,
        is_edge: true,
        may_move: true,
    };
    let demand = Demand {
        load: Load { rate, has_edges: true, ..first },
        spots: shares.iter().map(spot).collect(),
        unchanged_for: Duration::ZERO,
        is_giving: false,
        has_backlog: false,
        is_strained: false,
        lacks_member: false,
        is_short_of_room: false,
    };
    let (demands, peak) = (vec![&demand], Totals::of(&[&demand]));
    let mut homes: BTreeMap<High, GroupId> =
        shares.into_iter().map(|(high, _)| (high, first.group)).collect();
    for order in search::plan(&Reports { roster, limits, demands, idle, peak, allowance: 0.0 })
        .orders
        .into_values()
        .flatten()
    {
        if let Order::Spot { high, to } = order {
            homes.insert(high, to);
        }
    }
    homes
}
