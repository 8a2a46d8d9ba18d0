//! Who asks for an act that goes into the audit trail.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// What a request says for the sake of the audit trail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attribution {
    /// Whoever takes a request from a connection sets this. It believes only what a proxy or a machine has set.
    pub author: Option<Author>,
    /// A random number that is the same for every attempt at one operator's command.
    pub command: Option<u64>,
}

/// Whoever asked for an act.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The name in its certificate. It is empty without TLS.
    pub name: String,
    pub address: Option<IpAddr>,
    /// The proxy that handed the request to a machine. The other fields rest on its word.
    pub via: Option<String>,
}

impl Author {
    /// The limit of X.509 for a common name. A longer name is cut, so that an entry has a bounded size.
    const MAX_NAME_CHARS: usize = 64;

    /// Returns the author of a request that came through no proxy.
    pub fn new(name: &str, address: Option<IpAddr>) -> Author {
        Author { name: name.chars().take(Author::MAX_NAME_CHARS).collect(), address, via: None }
    }

    /// Returns the name that the machine itself has verified.
    pub fn verified_name(&self) -> &str {
        self.via.as_deref().unwrap_or(&self.name)
    }
}
