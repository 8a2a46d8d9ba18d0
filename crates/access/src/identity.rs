//! A caller's name and role, and the one check that its requests pass.

use std::fmt;
use std::net::IpAddr;

use rightlink_core::proxy_id;
use rightlink_wire::{Author, Caller, Op, Requester, SessionId, SnapshotOwner};
use ring::digest;

use crate::{Addressing, Role};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// It stays the same when a certificate is renewed. It is empty without TLS.
    pub name: String,
    pub role: Role,
}

/// Why an operation was not let in. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Denied(pub String);

impl Identity {
    /// Whoever reaches a machine that has no certificate.
    pub fn anyone() -> Identity {
        Identity { name: String::new(), role: Role::Admin }
    }

    /// Does as [`Identity::admit_at`], for the default table.
    pub fn admit(&self, op: &mut Op) -> Result<(), Denied> {
        self.admit_at(op, Addressing::DEFAULT)
    }

    /// Checks the operation against the role, and moves a write's id into a session that is this caller's own.
    pub fn admit_at(&self, op: &mut Op, addressing: Addressing<'_>) -> Result<(), Denied> {
        if self.name.is_empty() {
            return Ok(());
        }
        self.role.restrict(op, addressing);
        self.role.permits_at(op, addressing).map_err(|limit| Denied(format!("{self} {limit}")))?;
        // A machine or a proxy passes on writes that have been through here already. Moving their ids again would
        // make a retry that takes another way look like a second write.
        if let Op::Write { id: Some(id), .. } = op
            && self.owner_of_ids().is_some()
        {
            id.session = self.own_session(id.session);
        }
        if let Op::Snapshots(request) = op {
            request.requester = self.requester(request.requester);
        }
        Ok(())
    }

    /// Returns who asks about a snapshot in a request of this caller's. Only one that serves clients may have `claimed` to ask for
    /// another, and a proxy cannot make that one an admin.
    pub fn requester(&self, claimed: Requester) -> Requester {
        let is_admin = matches!(self.role, Role::Admin | Role::Machine);
        if self.name.is_empty() {
            Requester::default()
        } else if self.role.serves_clients() && claimed.owner != SnapshotOwner::NOBODY {
            Requester { is_admin: is_admin && claimed.is_admin, ..claimed }
        } else {
            let hash = digest::digest(&digest::SHA256, self.name.as_bytes());
            let owner = u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest has 32 bytes"));
            Requester { owner: SnapshotOwner(owner), is_admin }
        }
    }

    /// Returns the origin of a write that this caller has sent, with the origin that it has `claimed`. A proxy is added to the
    /// write's way. A client's claim is dropped, or it could pose as many callers, and use up the share of the proxy that it calls.
    pub fn origin_of_write(&self, claimed: Option<Caller>) -> Option<Caller> {
        let Caller { number, via, is_first_attempt, nonce } = claimed.unwrap_or_default();
        let Role::Proxy(grant) = &self.role else {
            let own = claimed
                .map(|_| Caller { is_first_attempt, nonce, ..Caller::default() })
                .filter(|own| *own != Caller::default());
            return if self.role.serves_clients() { claimed } else { own };
        };
        Some(Caller {
            number,
            is_first_attempt,
            nonce,
            via: via.through(proxy_id(&self.name), grant.depots.is_some()),
        })
    }

    /// Returns the author of a request that this caller has sent from `address`. Only one that serves clients may name
    /// another, and its own name is then kept beside that. Without TLS, anyone may be a proxy.
    pub fn author(&self, claimed: Option<Author>, address: Option<IpAddr>) -> Author {
        let own = Author::new(&self.name, address);
        match claimed.filter(|_| self.role.serves_clients() || self.name.is_empty()) {
            Some(claimed) => claimed.through(&own.name),
            None => own,
        }
    }

    /// Returns the name to which this caller's write ids belong. A retry is recognised only under the same one.
    pub fn owner_of_ids(&self) -> Option<&str> {
        Some(&self.name[..]).filter(|name| !name.is_empty() && !self.role.serves_clients())
    }

    /// Clients choose their sessions. One that could name another's could use up its write ids, and the
    /// other's writes would then be acknowledged as repeats without being made.
    fn own_session(&self, session: SessionId) -> SessionId {
        let mut hash = digest::Context::new(&digest::SHA256);
        hash.update(&session.0.to_be_bytes());
        hash.update(self.name.as_bytes());
        SessionId(u64::from_be_bytes(*hash.finish().as_ref().first_chunk().expect("a digest has 32 bytes")))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` ({})", self.name, self.role)
    }
}

#[cfg(test)]
mod tests {
    use rightlink_wire::{Stamp, Write, WriteId};

    use super::*;

    fn session_after_admission(name: &str, role: Role) -> SessionId {
        let id = WriteId { session: SessionId(7), number: 1, stamp: Stamp(0), settled_below: 0 };
        let mut op = Op::Write { id: Some(id), write: Write::Delete { key: "key".into() } };
        Identity { name: name.into(), role }.admit(&mut op).unwrap();
        let Op::Write { id: Some(id), .. } = op else { unreachable!() };
        id.session
    }

    #[test]
    fn a_session_is_the_same_for_one_name_and_differs_between_names() {
        let of_admin = |name| session_after_admission(name, Role::Admin);
        assert_eq!(of_admin("ann"), of_admin("ann"));
        assert_ne!(of_admin("ann"), of_admin("bob"));
        assert_eq!(session_after_admission("m1", Role::Machine), SessionId(7));
    }
}
