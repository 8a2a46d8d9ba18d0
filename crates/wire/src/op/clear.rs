//! One step of a range delete.

use bytes::Bytes;

use super::{Access, Cost, Declaration, Keys, Server};

#[inline(always)]
pub(super) fn declaration<'a>(from: &'a Bytes, to: &'a Option<Bytes>) -> Declaration<'a> {
    Declaration {
        name: "a range delete",
        keys: Keys::ascending(from, to),
        access: Access::Erase,
        cost: Cost::Slight,
        is_load: true,
        server: Server::Leader,
        format: 7,
    }
}
