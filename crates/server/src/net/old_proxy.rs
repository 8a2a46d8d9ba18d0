//! Listing the proxies of earlier releases, and refusing them once the upgrade is finalized.
//!
//! Such a proxy cannot connect to a finalized cluster. It would serve over the connections that it has, and fail at some
//! later restart. It is known by its poll for revocations, after a greeting that does not state the newest format. A proxy whose polls
//! are refused passes nothing on.
//!
//! It may also call through a newer proxy, which does not know the cluster's format. That one appends to the poll which format its caller
//! reads, so that the machine can judge it. Earlier releases pass over those bytes.

use std::sync::Arc;
use std::time::Instant;

use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::{Format, codec};
use rightlink_wire::{Failure, FailureKind, Hello, Op};

use crate::net::format::StatedFormat;
use crate::net::listener::Party;
use crate::net::naming::Naming;

/// Watches one connection for the polls of old proxies.
pub struct OldProxyWatch {
    naming: Arc<Naming>,
    format: StatedFormat,
    party: Party,
    /// The newest format that its greeting says that it reads.
    reads: u32,
}

impl OldProxyWatch {
    pub fn new(hello: &Hello, naming: &Arc<Naming>, format: &StatedFormat, party: &Party) -> Box<Self> {
        let reads = hello.format.map_or(0, |format| format.reads.newest);
        Box::new(Self { naming: naming.clone(), format: format.clone(), party: party.clone(), reads })
    }

    pub fn admit(&self, op: &mut Op) -> Result<(), Failure> {
        let Op::Admin(request) = op else { return Ok(()) };
        let mut rest = &request[..];
        let Ok(poll @ AdminRequest::Revocations { .. }) = codec::decode_next(&mut rest) else {
            return Ok(());
        };
        let behind = codec::decode::<u32>(rest).ok();
        let reads = behind.map_or(self.reads, |behind| behind.min(self.reads));
        if reads >= Format::NEWEST.number() {
            return Ok(());
        }
        if self.format.get().number() > reads.max(Format::OLDEST_SERVED.number()) {
            return Err(Failure::new(
                FailureKind::Denied,
                "this proxy runs an earlier release, and must be upgraded",
            ));
        }
        self.naming.note_old_proxy(Instant::now(), &self.party, behind.is_some());
        *request = codec::encode(&(poll, reads)).into();
        Ok(())
    }
}
