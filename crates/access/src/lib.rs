//! Who a caller is, and what it may do.
//!
//! Every way into a machine passes each operation through [`Identity::admit`]. Without TLS, every caller is
//! [`Identity::anyone`].

mod identity;
mod role;

pub use identity::{Denied, Identity};
pub use role::{Depots, Role};
