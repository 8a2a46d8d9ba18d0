//! The encoding of [`Sessions`] in checkpoints, snapshots and handoffs.
//!
//! Format 7 has a map from scopes to sessions, and the floor. It names no proxies. Sessions that hold no more than that, as
//! those of a group of format 7 always do, are encoded so. All others begin with an empty map and a floor that no clock
//! reaches, and [`Format8`] follows.

use std::borrow::Cow;
use std::fmt;

use indexmap::IndexMap;
use rightlink_wire::{Stamp, Via};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::smallvec;

use super::{Parts, Revoked, Scope, SecretHasher, Session, Sessions};

const FORMAT_8_FOLLOWS: Stamp = Stamp(u64::MAX);

#[derive(Serialize, Deserialize)]
struct Format7<S> {
    /// A map is encoded like a list of pairs. `S` is a [`Session`], or a reference to one.
    by_id: Vec<(Scope, S)>,
    floor: Stamp,
}

#[derive(Serialize, Deserialize)]
struct Format8<'a> {
    by_id: Cow<'a, IndexMap<Scope, Parts, SecretHasher>>,
    floor: Stamp,
    revoked: Cow<'a, Revoked>,
}

impl Sessions {
    /// Returns the map of format 7, unless that would lose something.
    fn in_format_7(&self) -> Option<Vec<(Scope, &Session)>> {
        let sessions = self.by_id.iter().map(|(scope, parts)| match &parts.by_chain[..] {
            [(chain, session)] if *chain == Via::UNKNOWN.proxies && parts.charged_to == scope.depot => {
                Some((*scope, session))
            }
            _ => None,
        });
        if self.revoked == Revoked::default() { sessions.collect() } else { None }
    }
}

impl Serialize for Sessions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(by_id) = self.in_format_7() {
            return Format7 { by_id, floor: self.floor }.serialize(serializer);
        }
        let (by_id, revoked) = (Cow::Borrowed(&self.by_id), Cow::Borrowed(&self.revoked));
        let marker = Format7::<Session> { by_id: Vec::new(), floor: FORMAT_8_FOLLOWS };
        (marker, Format8 { by_id, floor: self.floor, revoked }).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sessions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Sessions, D::Error> {
        deserializer.deserialize_tuple(2, SessionsVisitor)
    }
}

struct SessionsVisitor;

impl<'de> Visitor<'de> for SessionsVisitor {
    type Value = Sessions;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a group's sessions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Sessions, A::Error> {
        let Format7::<Session> { by_id: old, floor } = next(&mut fields)?;
        let mut sessions = if floor == FORMAT_8_FOLLOWS {
            let Format8 { by_id, floor, revoked } = next(&mut fields)?;
            Sessions {
                by_id: by_id.into_owned(),
                floor,
                revoked: revoked.into_owned(),
                ..Sessions::default()
            }
        } else {
            let convert = |(scope, session): (Scope, _)| {
                (
                    scope,
                    Parts { charged_to: scope.depot, by_chain: smallvec![(Via::UNKNOWN.proxies, session)] },
                )
            };
            Sessions { by_id: old.into_iter().map(convert).collect(), floor, ..Sessions::default() }
        };
        sessions.recount();
        Ok(sessions)
    }
}

/// Decodes the next field of a tuple.
#[inline]
pub fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}
