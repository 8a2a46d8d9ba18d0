//! The names that a backup's cluster had revoked. Their certificates outlive the cluster, and must not read what is restored.

use std::collections::BTreeSet;

use rightlink_access::Credentials;
use rightlink_protocol::roster::Roster;
use serde::{Deserialize, Serialize};

use super::view::Backup;
use crate::failure::Result;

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

    /// Whether it says which names were revoked. A link that an earlier release has added does not.
    pub(super) fn is_known(&self) -> bool {
        !self.authorities.is_empty()
    }
}

/// What a backup says of revoked names at its latest point, to a holder of some credentials.
#[derive(Default)]
pub struct Revoked {
    /// Those of an authority that the holder trusts.
    pub names: BTreeSet<String>,
    pub of_other_authority: BTreeSet<String>,
    /// Whether it has a list at all.
    pub is_known: bool,
}

impl Backup {
    pub fn revoked(&self, credentials: &Credentials) -> Result<Revoked> {
        let (trusted, mut all) = (credentials.authority_digests(), Revoked::default());
        for chain in &self.0 {
            let list = chain.latest_link(|link| link.revocations.is_known())?.revocations;
            all.is_known |= list.is_known();
            match list.authorities.is_disjoint(&trusted) {
                true => all.of_other_authority.extend(list.names),
                false => all.names.extend(list.names),
            }
        }
        Ok(all)
    }
}
