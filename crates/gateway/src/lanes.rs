//! Each party's operations queue in a lane of their own, so that one's flood keeps no other waiting.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use rightlink_client::Client;
use rightlink_server::Party;

/// On each thread. The client's window for a leader shrinks below this while requests queue there.
const IN_FLIGHT_PER_PARTY: usize = 2048;

pub struct Lanes {
    client: Client,
    open: HashMap<Party, Weak<Client>>,
}

impl Lanes {
    pub fn new(client: Client) -> Lanes {
        Lanes { client, open: HashMap::new() }
    }

    /// The lane lasts for as long as any of the party's connections holds it.
    pub fn of(&mut self, party: &Party) -> Arc<Client> {
        self.open.get(party).and_then(Weak::upgrade).unwrap_or_else(|| {
            if self.open.len() == self.open.capacity() {
                self.open.retain(|_, lane| lane.strong_count() > 0);
            }
            let lane = Arc::new(self.client.with_own_limit(IN_FLIGHT_PER_PARTY));
            self.open.insert(party.clone(), Arc::downgrade(&lane));
            lane
        })
    }
}
