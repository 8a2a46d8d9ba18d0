//! Whose write a proxy or a gateway passes on, and which proxies it has come through.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

/// The number by which a proxy or a gateway tells one of its callers from the others.
pub type CallerNumber = NonZeroU16;

/// What is known of the origin of a write that was passed on. It is no part of the write's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    /// It only divides the sender's own share of what a leader reserves for sessions.
    pub number: Option<CallerNumber>,
    pub via: Via,
    /// Its author has sent it by no other way, so no honest proxy off this one can have made it yet. Only a group of
    /// format 9 goes by this.
    pub is_first_attempt: bool,
    pub nonce: Nonce,
}

/// Random bits that a write's author draws for it, and sends with each attempt. A proxy that has them has been sent the write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce([u8; 8]);

impl Nonce {
    pub const NONE: Nonce = Nonce([0; 8]);
}

impl From<u64> for Nonce {
    fn from(bits: u64) -> Nonce {
        Nonce(bits.to_le_bytes())
    }
}

impl From<Nonce> for u64 {
    fn from(nonce: Nonce) -> u64 {
        u64::from_le_bytes(nonce.0)
    }
}

/// Says who, besides its author, could have chosen a write's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Via {
    pub proxies: ProxyChain,
    /// Whether one of the proxies may write only to some depots.
    pub is_confined: bool,
}

impl Via {
    /// The way of a write that came through no proxy.
    pub const DIRECT: Via = Via { proxies: ProxyChain([None; ProxyChain::MAX]), is_confined: false };
    /// The way of a write that may have come through any proxy.
    pub const UNKNOWN: Via =
        Via { proxies: ProxyChain([Some(ProxyId::UNKNOWN), None, None]), is_confined: true };

    /// Returns the way of this write once `proxy` has passed it on too.
    pub fn through(self, proxy: ProxyId, is_confined: bool) -> Via {
        Via { proxies: self.proxies.then(proxy), is_confined: self.is_confined || is_confined }
    }
}

/// A hash of the name in a proxy's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProxyId(pub [u8; 4]);

impl ProxyId {
    /// Stands for proxies whose names were not kept.
    pub const UNKNOWN: ProxyId = ProxyId([0; 4]);
}

/// The proxies that have passed a write on. It holds the latest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyChain([Option<ProxyId>; ProxyChain::MAX]);

impl ProxyChain {
    /// In a chain that would be longer, [`ProxyId::UNKNOWN`] stands for the earliest.
    pub const MAX: usize = 3;

    fn then(self, proxy: ProxyId) -> ProxyChain {
        match self.0 {
            // A proxy's gateway calls that proxy under the same certificate.
            [Some(latest), ..] if latest == proxy => self,
            [latest, earlier, None] => ProxyChain([Some(proxy), latest, earlier]),
            [latest, ..] => ProxyChain([Some(proxy), latest, Some(ProxyId::UNKNOWN)]),
        }
    }

    /// Returns the proxy that handed the write to a machine. The others are known only by its word.
    pub fn latest(&self) -> Option<ProxyId> {
        self.0[0]
    }

    /// Lists the proxies in the order in which the write passed them.
    pub fn iter(&self) -> impl Iterator<Item = ProxyId> {
        self.0.into_iter().rev().flatten()
    }
}

impl FromIterator<ProxyId> for ProxyChain {
    fn from_iter<I: IntoIterator<Item = ProxyId>>(proxies: I) -> ProxyChain {
        proxies.into_iter().fold(ProxyChain::default(), ProxyChain::then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_that_is_too_long_says_that_it_has_left_proxies_out() {
        let kept = |proxies: &[u8]| -> Vec<u8> {
            let chain: ProxyChain = proxies.iter().map(|&proxy| ProxyId([proxy; 4])).collect();
            chain.iter().map(|proxy| proxy.0[0]).collect()
        };
        assert_eq!(kept(&[1, 1, 2, 3]), [1, 2, 3]);
        assert_eq!(kept(&[1, 2, 3, 4, 5]), [0, 4, 5]);
    }
}
