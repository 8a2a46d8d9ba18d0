//! Removing one key's record.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

/// Even the delete of a key that has no record can destroy one: the feed reports it, so a backup or a mirror drops what it has kept.
#[inline(always)]
pub(super) fn declaration(key: &Bytes) -> Declaration<'_> {
    Declaration {
        name: "a delete",
        keys: Keys::One(key),
        access: Access::Replace,
        cost: Cost::Slight,
        is_load: true,
        server: Server::Leader,
        format: 7,
    }
}
