//! Using up a write's id in a key's group.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

#[inline(always)]
pub(super) fn declaration(key: &Bytes) -> Declaration<'_> {
    Declaration {
        name: "reserving a write id",
        keys: Keys::One(key),
        access: Access::Add,
        cost: Cost::Slight,
        is_load: true,
        server: Server::Leader,
        format: 8,
    }
}
