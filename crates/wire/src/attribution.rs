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
    /// The proxies that have passed the request on, as in `depot-17>hub`. Each name rests on the word of the next, and the other
    /// fields on that of the first.
    pub via: Option<String>,
}

impl Author {
    /// The limit of X.509 for a common name. A longer name is cut, so that an entry has a bounded size.
    const MAX_NAME_CHARS: usize = 64;
    /// A longer way loses its beginning, which is the part that a stolen proxy can invent.
    const MAX_VIA_CHARS: usize = 512;
    const HOP: &str = ">";

    /// Returns the author of a request that came through no proxy.
    pub fn new(name: &str, address: Option<IpAddr>) -> Author {
        Author { name: name.chars().take(Author::MAX_NAME_CHARS).collect(), address, via: None }
    }

    /// Returns this author once these `proxies` have passed its request on too.
    pub fn through(self, proxies: &str) -> Author {
        let via = match self.via.as_deref() {
            None | Some("") => proxies.to_owned(),
            Some(earlier) => [earlier, proxies].join(Author::HOP),
        };
        let start = via.char_indices().nth_back(Author::MAX_VIA_CHARS - 1).map_or(0, |(start, _)| start);
        Author { via: Some(via[start..].into()), ..self }
    }

    /// Lists the name that the machine itself has verified, and then each that the one before it vouches for.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.via.iter().flat_map(|via| via.rsplit(Author::HOP)).chain([&self.name[..]])
    }

    /// Returns the name that the machine itself has verified.
    pub fn verified_name(&self) -> &str {
        self.names().next().expect("it has a name of its own")
    }
}
