//! What a client has learnt, for the client of a forked child.

use std::sync::{Arc, Mutex, MutexGuard};

use rightlink_access::Credentials;
use rightlink_core::ClusterId;
use rightlink_core::client::SharedReceipts;
use rightlink_wire::Address;

use crate::Client;

/// It shares no lock with that client, since a thread that the child lacks may hold one at the fork.
pub struct Heritage {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) machines: Vec<Address>,
    pub(crate) receipts: SharedReceipts,
    pub tls: Option<Credentials>,
}

/// What a client's driver lets its handles see.
#[derive(Debug)]
pub(crate) struct Learnt {
    machines: Mutex<Vec<Address>>,
    receipts: SharedReceipts,
}

impl Learnt {
    pub fn new(receipts: SharedReceipts) -> Arc<Learnt> {
        Arc::new(Learnt { machines: Mutex::default(), receipts })
    }

    pub fn machines(&self) -> MutexGuard<'_, Vec<Address>> {
        self.machines.lock().expect("nothing panics under this lock")
    }
}

impl Client {
    /// Call this just before a fork, and give the result to [`Client::start_with`] in the child. It exists for the Python package.
    #[doc(hidden)]
    pub fn heritage(&self) -> Heritage {
        Heritage {
            cluster: self.binding().cluster(),
            machines: self.learnt.machines().clone(),
            receipts: self.learnt.receipts.detached(),
            tls: self.credentials().map(Credentials::detached),
        }
    }
}
