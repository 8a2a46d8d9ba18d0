//! Keeps others' keys out of the answers to a caller whose role names depots or tables.
//!
//! Its requests stay within those, and so do their rows and cursors. But a route, a path through the tree and a refusal speak of
//! whole leaves, whose fences may be a neighbour's keys.

use rightlink_tree::Fences;
use rightlink_wire::{Outcome, Response, Route, ordinary_keys};

use crate::{Grant, Pass, Role};

impl Pass {
    /// Returns the least range that has all of its holder's own among these keys of the tree.
    pub fn narrow(&self, keys: Fences) -> Option<Fences> {
        match &self.identity().role {
            Role::Scanner(Grant { depots: Some(depots), .. })
            | Role::Proxy(Grant { depots: Some(depots), .. }) => {
                // The keys of the parcel index and of other tables begin as those of the last depot do.
                depots.narrow(&keys.intersect(&ordinary_keys())?)
            }
            Role::App(grants) => grants.narrow(&keys, |name| self.id_of_table(name)),
            Role::Machine | Role::Admin | Role::Reader | Role::Backup | Role::Scanner(_) | Role::Proxy(_) => {
                Some(keys)
            }
        }
    }

    /// Narrows every range of the response. A narrower route is as good a hint for its keys.
    #[inline]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn conceal(&self, response: &mut Response) {
        if let Some(route) = &mut response.route {
            narrow_route(route, |keys| self.narrow(keys));
        }
        match &mut response.outcome {
            Outcome::Located { path } => path
                .retain_mut(|fact| self.narrow(fact.fences.clone()).map(|own| fact.fences = own).is_some()),
            Outcome::Failed(failure) => {
                failure.range = failure.range.take().and_then(|keys| self.narrow(keys))
            }
            Outcome::Snapshots(all) => {
                all.iter_mut().for_each(|open| _ = open.snapshot.narrow(|keys| self.narrow(keys)))
            }
            // Their rows and cursors lie within the request's own keys, or its role has every key that they can name.
            Outcome::Written
            | Outcome::Cleared { .. }
            | Outcome::Value(_)
            | Outcome::Page(_)
            | Outcome::Admin(_)
            | Outcome::Pong
            | Outcome::Kept
            | Outcome::Revised(_)
            | Outcome::Found { .. }
            | Outcome::Changes(_)
            | Outcome::Summary(_)
            | Outcome::Whereabouts(_)
            | Outcome::Unmet(_)
            | Outcome::Swept(_) => {}
        }
    }
}

fn narrow_route(route: &mut Route, narrow: impl Fn(Fences) -> Option<Fences>) {
    let Route { fences, neighbours, group: _, leader: _, replicas: _ } = route;
    // A route for no keys still names machines to ask.
    *fences = narrow(fences.clone()).unwrap_or_else(|| Fences::new(&[], Some(&[])));
    neighbours.retain_mut(|(keys, _)| narrow(keys.clone()).map(|own| *keys = own).is_some());
}

/// Bug 803.
#[test]
fn a_route_keeps_only_its_callers_part_of_each_neighbour() {
    let (range, group) = (|low: u8, high: u8| Fences::new(&[low], Some(&[high])), rightlink_tree::GroupId(1));
    let neighbours = [range(0, 2), range(2, 4), range(5, 8), range(8, 9)].map(|keys| (keys, group)).into();
    let mut route =
        Route { fences: range(4, 5), group, leader: "a".into(), replicas: Vec::new(), neighbours };
    narrow_route(&mut route, |keys| keys.intersect(&range(3, 6)));
    assert_eq!(route.neighbours, [(range(3, 4), group), (range(5, 6), group)]);
}
