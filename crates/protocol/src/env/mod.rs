//! What the parts of a machine share. A function takes the narrowest of these that it needs, so its signature says what it may touch.
//!
//! | It takes | It may |
//! |---|---|
//! | [`Context`] | read the time, the roster and the limits |
//! | [`Network`] | also send, answer, set timers and measure the load. It cannot reach the disk |
//! | [`Storage`] | use the log, the pages and the cache. It cannot send or answer |
//! | [`Env`] | do all of that, and change the machine's [`Identity`] and its audit trail |
//!
//! `Env` dereferences to `Network`, and that to `Context`, so a caller passes on what it has. That borrows the whole, though. To hold
//! two parts at once, name them, as in `env.net.peers` and `env.net.cx.now`. A `Context` changes only by its name.

mod context;
mod network;

use std::ops::{Deref, DerefMut};

pub use self::context::Context;
pub use self::network::{Load, Network};
use crate::cluster::audit::AuditTrail;
use crate::cluster::identity::alarms::Alarms;
use crate::cluster::identity::elector::Elector;
use crate::cluster::identity::majority_lease::MajorityLease;
use crate::cluster::identity::receipt_tags::ReceiptTags;
use crate::cluster::identity::roster_check::RosterCheck;
use crate::cluster::identity::roster_lease::RosterLease;
use crate::cluster::identity::rounds::Rounds;
use crate::cluster::identity::twins::Twins;
use crate::cluster::identity::witness::Witness;
use crate::persist::{Cache, Log, Pages};
use crate::storage::LogSeq;

/// All that the parts of a machine share.
pub struct Env {
    pub net: Network,
    pub identity: Identity,
    pub storage: Storage,
    pub audit: AuditTrail,
}

/// What this machine has learnt since its start about its own standing and its roster's.
pub struct Identity {
    pub roster_lease: RosterLease,
    /// The batch with the last roster that removed a machine.
    pub removal_logged_in: LogSeq,
    /// The batch with the last roster that changed the tables or the parcel index.
    pub tables_logged_in: LogSeq,
    /// The tables of its earlier rosters that a recovery has overlooked. Only this can name the records that it has of them.
    pub lost_tables: Vec<crate::roster::Table>,
    /// The roster's group may have committed a change that this machine has not applied. Kept only in a cluster of two.
    pub may_lack_edition: bool,
    pub roster_check: RosterCheck,
    pub majority_lease: MajorityLease,
    pub elector: Elector,
    pub rounds: Rounds,
    pub twins: Twins,
    pub alarms: Alarms,
    pub receipt_tags: ReceiptTags,
    pub witness: Witness,
}

/// This machine's write-ahead log, pages and cache, which all its replicas share.
pub struct Storage {
    pub log: Log,
    pub pages: Pages,
    pub cache: Cache,
}

impl Deref for Env {
    type Target = Network;

    #[inline]
    fn deref(&self) -> &Network {
        &self.net
    }
}

impl DerefMut for Env {
    #[inline]
    fn deref_mut(&mut self) -> &mut Network {
        &mut self.net
    }
}

impl Env {
    /// Whether the roster has every change that was made before this start. A saved one may lack the latest.
    pub fn is_roster_confirmed(&self) -> bool {
        self.identity.roster_lease.has_confirmed(self.roster.edition)
    }

    /// Whether the roster has been confirmed so lately that records may be removed by its retention.
    pub fn has_roster_lease(&self) -> bool {
        self.identity.roster_lease.holds_for(self.roster.edition, self.clocks())
    }
}
