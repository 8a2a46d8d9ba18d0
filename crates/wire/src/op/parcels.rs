//! Looking a parcel up in the index that the cluster keeps.

use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{MAX_KEY_BYTES, Rows};
use serde::{Deserialize, Serialize};

use super::declaration::fits;
use super::{Access, Cost, Declaration, Keys, Server};
use crate::{PREFIX_BYTES, Receipt};

/// Asks any machine for a parcel's scans at all depots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Where {
    /// If it is empty, only the state of the index is asked for.
    pub parcel: Bytes,
    /// From the page before. It is empty for the first.
    pub cursor: Bytes,
    /// The page has no more bytes of values, unless its first value has. Zero leaves it to the machine, which tells no other.
    #[serde(skip)]
    pub max_bytes: u32,
    /// The answer may lack the scans of so long before the request, in whole milliseconds. It then needs only the parcel's own groups.
    #[serde(skip)]
    pub max_staleness: Duration,
    /// From the page before. With it, this page is as complete as that one, and no more.
    #[serde(skip)]
    pub proof: Bytes,
    /// The [`Whereabouts::terms`] of an earlier answer whose receipts the caller has accepted, or zero.
    #[serde(skip)]
    pub known_terms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// Ordered by time, and then by depot. Each was read from its own leaf.
    pub scans: Rows,
    /// Where to go on, if there may be more.
    pub cursor: Option<Bytes>,
    /// Why scans may be missing. Without it, all that were acknowledged before the request are there, but for its `max_staleness`.
    pub gap: Option<Gap>,
    /// If the request allowed any: no scan is missing that was acknowledged longer than this before it. With a gap, that is more than
    /// was allowed, or is not known.
    #[serde(skip)]
    pub staleness: Option<Duration>,
    /// Spares the request for the next page the wait for every group. It may be empty.
    #[serde(skip)]
    pub proof: Bytes,
    /// Stands for the receipts of all groups, which are left out if the request has named it. It may be zero.
    #[serde(skip)]
    pub terms: u64,
    /// One for each group that has answered. A client checks and keeps them itself. No machine sends them to another.
    #[serde(skip)]
    pub receipts: Vec<Receipt>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// For a person to read.
    pub reason: String,
    /// No scan is missing that was written before this time by the machines' clocks, in microseconds since 1970.
    pub complete_until: Option<u64>,
    /// About how many records have yet to be indexed for the first time. It is counted only if no parcel was named.
    pub records_left: u64,
    /// The index cannot start, since users have keys in its range.
    pub is_blocked: bool,
}

impl Where {
    pub const MAX_PROOF_BYTES: usize = 1024;

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "lookup by parcel",
            keys: Keys::Any,
            access: Access::Read,
            cost: Cost::Walk,
            is_load: false,
            server: Server::Machine,
            format: 8,
        }
    }

    /// Says why no scan can have this parcel, if none can.
    pub fn check_parcel(parcel: &[u8]) -> Result<(), String> {
        if parcel.is_empty() {
            Err("the parcel is empty".into())
        } else {
            fits("parcel", parcel, MAX_KEY_BYTES - PREFIX_BYTES)
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        fits("parcel", &self.parcel, MAX_KEY_BYTES - PREFIX_BYTES)
            .and_then(|()| fits("cursor", &self.cursor, PREFIX_BYTES))
            .and_then(|()| fits("proof", &self.proof, Where::MAX_PROOF_BYTES))
    }
}

impl Whereabouts {
    /// Returns the staleness in milliseconds, rounded up.
    pub fn staleness_ms(&self) -> Option<u64> {
        self.staleness
            .map(|staleness| staleness.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX))
    }
}
