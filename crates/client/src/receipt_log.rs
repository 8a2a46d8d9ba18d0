//! The receipts of many calls, which a gateway passes on with the one answer that it makes of them.

use std::sync::{Arc, Mutex, MutexGuard};

use rightlink_wire::Receipt;

use crate::Client;

#[derive(Clone, Debug, Default)]
pub struct ReceiptLog(Arc<Mutex<Vec<Receipt>>>);

impl Client {
    /// Returns a clone that notes the receipts of all its answers, and where it notes them.
    pub fn noting_receipts(&self) -> (Client, ReceiptLog) {
        let (mut client, log) = (self.clone(), ReceiptLog::default());
        client.receipt_log = Some(log.clone());
        (client, log)
    }
}

impl ReceiptLog {
    /// Removes and returns the latest receipt of each group that has answered.
    pub fn take(&self) -> Vec<Receipt> {
        std::mem::take(&mut self.lock())
    }

    /// The router has had the group accept its earlier receipts before it believed this one.
    pub(crate) fn note(&self, receipt: Receipt) {
        let mut all = self.lock();
        match all.iter_mut().find(|noted| noted.group == receipt.group) {
            Some(noted) if noted.index <= receipt.index => *noted = receipt,
            Some(_) => {}
            None => all.push(receipt),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Receipt>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}
