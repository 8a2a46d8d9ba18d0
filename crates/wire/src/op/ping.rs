//! Asking whether a connection works.

use super::{Access, Cost, Declaration, Keys, Server};

pub(super) const DECLARATION: Declaration<'static> = Declaration {
    name: "a ping",
    keys: Keys::None,
    access: Access::Free,
    cost: Cost::Slight,
    is_load: false,
    server: Server::Machine,
    format: 7,
};
