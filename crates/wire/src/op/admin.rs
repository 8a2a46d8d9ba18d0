//! An operator's request. The machines' own crates know its kinds.

use super::{Access, Cost, Declaration, Keys, Server};

pub(super) const DECLARATION: Declaration<'static> = Declaration {
    name: "an operator's request",
    keys: Keys::None,
    access: Access::Operate,
    cost: Cost::Slight,
    is_load: false,
    server: Server::Machine,
    format: 7,
};
