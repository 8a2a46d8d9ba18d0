//! Who a caller is, and what it may do.
//!
//! ```text
//! Authority ──issues──► Credentials ──► Session ──shown to the Guard──► Pass ──► Identity::admit
//!                       (three files)   (TLS)                           (until revoked or expired)
//! ```
//!
//! Every way into a machine passes each operation through [`Identity::admit`]. Without TLS, every caller is
//! [`Identity::anyone`]. `docs/security.md` says what this protects against, and what it does not.

mod authority;
mod certificate;
mod concealment;
mod credentials;
mod denials;
mod error;
mod expiry;
mod grants;
mod guard;
mod identity;
mod issued;
mod queue_notice;
mod rehearsal;
mod role;
mod session;
mod short_chains;
#[cfg(test)]
mod tests;

pub use authority::Authority;
pub use certificate::{Certificate, check_name};
pub use credentials::{Credentials, Tickets};
pub use error::AccessError;
pub use expiry::Expiry;
pub use grants::{Addressing, Grants};
pub use guard::{Guard, Pass, UNINFORMED};
pub use identity::{Denied, Identity};
pub use queue_notice::queue_notice_for;
pub use role::{Grant, Role, WriteRights};
pub use session::Session;
