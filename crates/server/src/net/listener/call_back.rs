//! Checking a peer's call by dialling back, for as long as this machine does not know who is revoked.
//!
//! Peers believe each other, so one with a stolen key could give this machine a roster in which its name is not revoked.
//! A machine's certificate is good only for the hosts that it names, and only the side that dials checks that. So a caller
//! counts as a peer once its own name has answered at the address that it gives. The roster need not list that address:
//! an old disk must hear from machines that it has never known (Rules 9 and 11).

use std::collections::HashMap;
use std::sync::Arc;
use std::{io, thread};

use rightlink_access::Guard;

use super::refuse;
use crate::net::call::Call;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::{Caller, Notice};

/// Each takes a thread. The bound is for each name, so that a thief's calls keep no other machine waiting.
const MAX_UNDER_WAY: usize = 128;

pub struct CallBacks {
    guard: Arc<Guard>,
    driver: Mailbox<Notice>,
    /// Each call that is under way holds a clone of its name's entry, which is how they are counted.
    under_way: HashMap<String, Arc<()>>,
}

impl CallBacks {
    pub fn new(guard: Arc<Guard>, driver: Mailbox<Notice>) -> CallBacks {
        CallBacks { guard, driver, under_way: HashMap::new() }
    }

    /// Passes the caller on to the driver, at once if its pass is sure, and otherwise if it passes the check.
    pub fn admit(&mut self, caller: Caller) {
        let Some(pass) = caller.stream.pass().filter(|pass| pass.is_provisional()) else {
            return self.driver.post(Notice::Caller(caller));
        };
        let name = pass.identity().name.clone();
        let place = self.under_way.entry(name.clone()).or_default().clone();
        if Arc::strong_count(&place) > MAX_UNDER_WAY {
            return refuse(caller.stream, format!("too many calls of `{name}` are being checked"));
        }
        let (guard, driver) = (self.guard.clone(), self.driver.clone());
        let check = move || {
            let _place = place;
            let address = &caller.hello.address;
            match find(&name, address, &guard) {
                Ok(()) => driver.post(Notice::Caller(caller)),
                Err(error) => {
                    let reason = format!(
                        "this machine has yet to hear which certificates are revoked, and did not find `{name}` at \
                         {address}: {error}"
                    );
                    refuse(caller.stream, reason)
                }
            }
        };
        // Without a thread, the connection is closed, and the caller dials again.
        let _ = thread::Builder::new().name("call-back".to_owned()).spawn(check);
    }
}

/// Fails unless the holder of a certificate with this name answers at this address.
fn find(name: &str, address: &str, guard: &Guard) -> io::Result<()> {
    let found = Call::open(address, Some(guard.credentials()))?.name(guard)?;
    (found.as_deref() == Some(name))
        .then_some(())
        .ok_or_else(|| io::Error::other("another name answers there"))
}
