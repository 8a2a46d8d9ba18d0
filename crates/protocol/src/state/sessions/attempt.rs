//! What the log says of a write's origin, and its encoding, which every write pays for.

use std::fmt;

use rightlink_wire::{ProxyChain, SessionId, Via, WriteId};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Scope;
use super::encoding::next;

/// One sending of a write.
///
/// It is encoded as the session in eight bytes, the number, the stamp, one integer, and four bytes for each proxy. From its
/// lowest bit up, that integer holds whether the way is confined, the number of proxies in two bits, whether it wants its
/// revision, and how far `settled_below` is below the number. It usually takes one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub id: WriteId,
    /// An entry of format 7 has none, and has an encoding of its own.
    pub via: Option<Via>,
    /// Its answer has the write's revision, which must then be remembered.
    pub wants_revision: bool,
}

const MOST_FIELDS: usize = 4 + ProxyChain::MAX;
const _: () = assert!(ProxyChain::MAX < 4);

impl Attempt {
    /// Returns an attempt that does not ask for its revision.
    pub fn new(id: WriteId, via: Option<Via>) -> Attempt {
        Attempt { id, via, wants_revision: false }
    }

    /// Whether it is known to have come through a proxy that has a certificate.
    #[inline]
    pub fn is_proxied(&self) -> bool {
        self.via.is_some_and(|via| via.proxies.latest().is_some())
    }

    /// Returns the scope in which it is recorded, if it writes to `depot`.
    #[inline]
    pub(super) fn scope(&self, depot: Option<u32>) -> Scope {
        Scope {
            session: self.id.session,
            depot: depot.filter(|_| self.via.is_none_or(|via| via.is_confined)),
        }
    }
}

impl Serialize for Attempt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let WriteId { session, number, stamp, settled_below } = self.id;
        let Via { proxies, is_confined } =
            self.via.expect("a write of format 7 is logged as one of its commands");
        let lag = u128::from(number.wrapping_sub(settled_below));
        let mut fields = serializer.serialize_tuple(MOST_FIELDS)?;
        fields.serialize_element(&session.0.to_le_bytes())?;
        fields.serialize_element(&number)?;
        fields.serialize_element(&stamp)?;
        fields.serialize_element(
            &(lag << 4
                | u128::from(self.wants_revision) << 3
                | (proxies.iter().count() as u128) << 1
                | u128::from(is_confined)),
        )?;
        proxies.iter().try_for_each(|proxy| fields.serialize_element(&proxy))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Attempt {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Attempt, D::Error> {
        deserializer.deserialize_tuple(MOST_FIELDS, AttemptVisitor)
    }
}

struct AttemptVisitor;

impl<'de> Visitor<'de> for AttemptVisitor {
    type Value = Attempt;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a write's id and its proxies")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Attempt, A::Error> {
        let fields = &mut fields;
        let session = SessionId(u64::from_le_bytes(next(fields)?));
        let (number, stamp, packed): (u64, _, u128) = (next(fields)?, next(fields)?, next(fields)?);
        let mut via = Via { is_confined: packed & 1 == 1, ..Via::DIRECT };
        for _ in 0..packed >> 1 & 3 {
            via = via.through(next(fields)?, false);
        }
        let settled_below = number.wrapping_sub((packed >> 4) as u64);
        let id = WriteId { session, number, stamp, settled_below };
        Ok(Attempt { id, via: Some(via), wants_revision: packed >> 3 & 1 == 1 })
    }
}
