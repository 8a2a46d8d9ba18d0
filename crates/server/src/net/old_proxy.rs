//! Listing the proxies of earlier releases, and refusing them once the upgrade is finalized.
//!
//! Such a proxy cannot connect to a finalized cluster. It would serve over the connections that it has, and fail at some
//! later restart. It is known by its poll for revocations, after a greeting that does not state the newest format. A proxy whose polls
//! are refused passes nothing on.

use std::sync::Arc;
use std::time::Instant;

use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::{Format, codec};
use rightlink_wire::{Failure, FailureKind, Hello, Op};

use crate::net::format::StatedFormat;
use crate::net::listener::Party;
use crate::net::naming::Naming;

/// Watches one connection that may be that of an old proxy.
pub struct OldProxyWatch {
    naming: Arc<Naming>,
    format: StatedFormat,
    party: Party,
    /// The newest format that its greeting says that it reads.
    reads: u32,
}

impl OldProxyWatch {
    /// Returns `None` if the greeting is that of a proxy of this release.
    pub fn new(
        hello: &Hello,
        naming: &Arc<Naming>,
        format: &StatedFormat,
        party: &Party,
    ) -> Option<Box<Self>> {
        let reads = hello.format.map_or(0, |format| format.reads.newest);
        (reads < Format::NEWEST.number()).then(|| {
            Box::new(Self { naming: naming.clone(), format: format.clone(), party: party.clone(), reads })
        })
    }

    pub fn admit(&self, op: &Op) -> Result<(), Failure> {
        let Op::Admin(request) = op else { return Ok(()) };
        let Ok(AdminRequest::Revocations { .. }) = codec::decode(request) else { return Ok(()) };
        if self.format.get().number() > self.reads.max(Format::OLDEST_SERVED.number()) {
            return Err(Failure::new(
                FailureKind::Denied,
                "this proxy runs an earlier release, and must be upgraded",
            ));
        }
        self.naming.note_old_proxy(Instant::now(), &self.party);
        Ok(())
    }
}
