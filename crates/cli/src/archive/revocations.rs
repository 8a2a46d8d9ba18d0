//! The names that a backup's cluster had revoked. Their certificates outlive the cluster, and must not read what is restored.

use std::collections::BTreeSet;

use rightlink_access::Credentials;
use rightlink_protocol::roster::Roster;
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::view::Backup;

/// It is empty in a backup of an earlier release, or of a cluster without TLS.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// The digests of the keys that the backup's maker trusted. Under any other authority, a name is somebody else's.
    authorities: BTreeSet<[u8; 32]>,
    names: BTreeSet<String>,
}

impl Revocations {
    /// Returns those of a cluster that was called with these credentials.
    pub fn of(roster: &Roster, credentials: Option<&Credentials>) -> Revocations {
        credentials.map_or_else(Revocations::default, |own| Revocations {
            authorities: own.authority_digests(),
            names: roster.settings.revoked.clone(),
        })
    }
}

impl Backup {
    /// Returns the names that were revoked at its latest point, if they are of an authority that `credentials` trusts.
    pub fn revoked_names(&self, credentials: &Credentials) -> BTreeSet<String> {
        let trusted = credentials.authority_digests();
        let lists = self.0.iter().map(|chain| chain.revocations_at(chain.last));
        lists.filter(|list| !list.authorities.is_disjoint(&trusted)).flat_map(|list| list.names).collect()
    }
}

impl Chain {
    /// Returns the latest list up to the link with this number. An earlier point can be restored although later links are
    /// lost, and those that an earlier release has added have no list.
    pub(super) fn revocations_at(&self, number: u64) -> Revocations {
        let links = (self.base.number..=number).rev().filter_map(|number| self.link(number).ok());
        links.map(|link| link.revocations).find(|list| !list.authorities.is_empty()).unwrap_or_default()
    }
}
