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
        let lists = self.0.iter().map(latest).filter(|list| !list.authorities.is_disjoint(&trusted));
        lists.flat_map(|list| list.names).collect()
    }
}

/// An earlier point can be restored although later links are lost, and an earlier release may have added the last.
fn latest(chain: &Chain) -> Revocations {
    let last = (chain.base.number..=chain.last).rev().find_map(|number| chain.link(number).ok());
    last.map(|link| link.revocations)
        .filter(|list| !list.authorities.is_empty())
        .unwrap_or_else(|| chain.base.revocations.clone())
}
