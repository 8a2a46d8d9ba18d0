//! Storing one record, in any case or only if its key has none.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

#[inline(always)]
pub(super) fn declaration(key: &Bytes, access: Access) -> Declaration<'_> {
    Declaration {
        name: "a put",
        keys: Keys::One(key),
        access,
        cost: Cost::Slight,
        is_load: true,
        server: Server::Leader,
        format: 7,
    }
}
