//! Failure domains: the sets of machines that may be lost together.

use std::collections::BTreeMap;

use rightlink_tree::GroupId;
use rightlink_wire::host_of;

use super::{MachineEntry, Roster};

/// A zone that the operator has named, the host of some nodes' addresses, or one node with all its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Domain<'a> {
    Zone(&'a str),
    Host(&'a str),
    Node(&'a str),
}

impl<'a> Domain<'a> {
    /// Returns the words by which an operator knows it.
    pub fn kind_and_name(self) -> (&'static str, &'a str) {
        match self {
            Domain::Zone(name) => ("zone", name),
            Domain::Host(name) => ("host", name),
            Domain::Node(address) => ("node", address),
        }
    }
}

/// Finds the domains of one cluster's machines.
#[derive(Clone, Copy)]
pub struct Domains {
    /// Otherwise each node stands for a host, as in a cluster on one computer.
    has_hosts: bool,
}

impl Domains {
    /// Takes no notice of hosts, as the planner does before format 10.
    pub(super) const WITHOUT_HOSTS: Domains = Domains { has_hosts: false };

    /// Returns the machine's host.
    pub fn host(self, machine: &MachineEntry) -> Domain<'_> {
        if self.has_hosts { Domain::Host(host_of(machine.node())) } else { Domain::Node(machine.node()) }
    }

    /// Returns the machine's zone. If it names none, its host is a zone of its own.
    pub fn zone(self, machine: &MachineEntry) -> Domain<'_> {
        if machine.zone.is_empty() { self.host(machine) } else { Domain::Zone(&machine.zone) }
    }
}

impl Roster {
    /// Returns the means to find the domains of this cluster's machines.
    pub fn domains(&self) -> Domains {
        let mut hosts = self.machines.values().map(|machine| host_of(machine.node()));
        let first = hosts.next();
        Domains { has_hosts: hosts.any(|host| Some(host) != first) }
    }

    /// Returns each zone or host that holds a majority of some groups, with those groups. One that holds every machine is left out.
    pub fn groups_at_risk(&self) -> BTreeMap<Domain<'_>, Vec<GroupId>> {
        let (domains, mut at_risk) = (self.domains(), BTreeMap::<_, Vec<_>>::new());
        for level in [Domains::zone, Domains::host] {
            for (&group, entry) in &self.groups {
                let places = || entry.members.iter().map(|member| level(domains, &self.machines[member]));
                let has_majority =
                    |&one: &Domain| 2 * places().filter(|&other| other == one).count() > places().len();
                if let Some(domain) = places().find(has_majority) {
                    at_risk.entry(domain).or_default().push(group);
                }
            }
        }
        at_risk.retain(|&domain, groups| {
            // A host that stands for a zone was found twice.
            groups.sort();
            groups.dedup();
            let is_outside = |machine| domains.zone(machine) != domain && domains.host(machine) != domain;
            !matches!(domain, Domain::Node(_)) && self.machines.values().any(is_outside)
        });
        at_risk
    }
}
