//! Making sure that a chain has all its files, without reading its records.

use std::collections::BTreeSet;

use super::Listed;
use super::chain::{Chain, Link};
use super::names::Name;
use crate::crew::Crew;
use crate::failure::Result;

/// The files that one chain's links need. It is kept between checks, so that each link is read once.
#[derive(Default)]
pub struct Inventory {
    read_to: u64,
    needed: BTreeSet<Name>,
}

impl Inventory {
    /// Returns the chain's last link, or fails if a file that it needs is missing.
    pub fn check(&mut self, chain: &Chain, crew: &Crew) -> Result<Link> {
        for link in chain.links(self.read_to.max(chain.base.number) + 1, None, crew)? {
            self.needed.extend(link.parts.iter().map(Listed::name).chain([Name::Link(link.number)]));
            self.read_to = link.number;
        }
        self.needed.retain(|name| name.link() > chain.base.number);
        let needed = chain.base.parts.iter().map(Listed::name).chain(self.needed.iter().copied());
        let look_for = |name: Name| {
            chain.archive.read(&name.to_string()).map(drop).map_err(|flaw| chain.flawed(name, &flaw))
        };
        let found = needed.filter(|name| !chain.listing.contains(name)).try_for_each(look_for);
        // The place may have gone back to an older copy, whose links have been made anew since.
        found.inspect_err(|_| *self = Inventory::default())?;
        chain.link(chain.last)
    }
}
