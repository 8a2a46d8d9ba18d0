//! Who is at the other end of a connection. The gateway calls the store under the machine's own name, so it is the
//! gateway that must stop when they lose their rights.

use std::sync::Arc;

use rightlink_access::Pass;
use rightlink_client::{Client, Principal};

use crate::tab::Bill;

/// The caller of one request. The request's operations hold this until they end.
pub struct Visitor {
    /// Only with TLS.
    pub pass: Option<Arc<Pass>>,
    pub bill: Arc<Bill>,
    /// Its party's. A party that hangs up and calls again finds its earlier operations still in it.
    pub lane: Arc<Client>,
}

impl Visitor {
    /// Returns the client with which to do what the visitor asks.
    pub fn client(self: &Arc<Visitor>) -> Client {
        Client::clone(&self.lane).on_behalf_of(self.clone())
    }
}

impl Principal for Visitor {
    fn has_rights(&self) -> bool {
        self.pass.as_ref().is_none_or(|pass| !pass.is_provisional() && pass.check().is_ok())
    }
}
