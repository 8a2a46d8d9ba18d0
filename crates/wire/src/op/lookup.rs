//! Reading one key's record, with its revision or without.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

#[inline(always)]
pub(super) fn declaration(key: &Bytes) -> Declaration<'_> {
    Declaration {
        name: "a lookup",
        keys: Keys::One(key),
        access: Access::Read,
        cost: Cost::Record,
        is_load: true,
        server: Server::Replica,
        format: 7,
    }
}
