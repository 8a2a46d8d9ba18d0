//! Who is at the other end of a connection. The gateway calls the store under the machine's own name, so it is the
//! gateway that must stop when they lose their rights.

use std::sync::Arc;

use rightlink_access::{Denied, Pass};
use rightlink_client::{Client, Principal};
use rightlink_server::Readings;
use rightlink_tree::Fences;
use rightlink_wire::{CallerNumber, FailureKind, Via};

use crate::tab::Bill;
use crate::tables::KnownTables;

/// The caller of one request. The request's operations hold this until they end.
pub struct Visitor {
    /// Only with TLS.
    pub pass: Option<Arc<Pass>>,
    pub bill: Arc<Bill>,
    /// Its party's. A party that hangs up and calls again finds its earlier operations still in it.
    pub lane: Arc<Client>,
    /// Its party's.
    pub number: Option<CallerNumber>,
    pub readings: Readings,
    /// Its connection's.
    pub tables: Arc<KnownTables>,
}

impl Visitor {
    /// Passes on a verdict on the visitor's rights, and logs and counts it if it is a denial.
    pub fn record(&self, verdict: Result<(), Denied>) -> Result<(), Denied> {
        verdict.inspect_err(|denied| {
            denied.log(None);
            self.readings.note_failure(FailureKind::Denied)
        })
    }

    /// Returns the client with which to do what the visitor asks.
    pub fn client(self: &Arc<Visitor>) -> Client {
        Client::clone(&self.lane).on_behalf_of(self.clone())
    }
}

impl Principal for Visitor {
    fn has_rights(&self) -> bool {
        self.pass.as_ref().is_none_or(|pass| !pass.is_provisional() && pass.check().is_ok())
    }

    fn number(&self) -> Option<CallerNumber> {
        self.number
    }

    fn narrow(&self, keys: Fences) -> Option<Fences> {
        match &self.pass {
            Some(pass) => pass.narrow(keys),
            None => Some(keys),
        }
    }

    fn requester(&self) -> rightlink_wire::Requester {
        self.pass.as_ref().map(|pass| pass.identity().requester(Default::default())).unwrap_or_default()
    }

    fn via(&self) -> Via {
        self.pass.as_ref().and_then(|pass| pass.identity().origin_of_write(None)).unwrap_or_default().via
    }
}
