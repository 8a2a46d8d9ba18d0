//! Finding the way to a key's leaf.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

#[inline(always)]
pub(super) fn declaration(key: &Bytes) -> Declaration<'_> {
    Declaration {
        name: "locating a key",
        keys: Keys::Near(key),
        access: Access::Read,
        cost: Cost::Slight,
        is_load: true,
        server: Server::Search,
        format: 7,
    }
}
