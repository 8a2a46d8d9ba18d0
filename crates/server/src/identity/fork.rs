//! What a node does for `rightlink fork`, beyond what its [`Machine`](rightlink_protocol::Machine) decides.
//!
//! A member changes cluster by saving a new identity, in one atomic write, and starting again. That start renames the data
//! folder. The mark and the watermark are named after the cluster, so it begins new ones.

use std::time::UNIX_EPOCH;

use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::recovery::{Candidate, ForkRequest, RecoveryReply, RecoveryRequest};
use rightlink_protocol::{TimeOfDay, codec};
use rightlink_wire::{FailureKind, Op, Outcome};

use crate::identity::directory::Contents;
use crate::identity::file::Identity;
use crate::identity::waiting::Answer;
use crate::runtime::driver::Host;
use crate::{Options, ServerError};

/// Checks `--leave-cluster` against the directory, and drops the options that lead to a cluster which the node leaves or has left.
pub fn settle_options(options: &mut Options, contents: &Contents) -> Result<(), ServerError> {
    let (ours, left) = match contents {
        Contents::Member(identity) => (identity.roster.cluster, identity.roster.forked_from()),
        Contents::Orphaned(owner) | Contents::Drained(owner) => (owner.cluster, None),
        Contents::Empty => {
            if options.leave_cluster.is_some() {
                (options.cluster, options.join) = (None, Vec::new());
            }
            return Ok(());
        }
    };
    if let Some(given) = options.leave_cluster.filter(|&given| given != ours && Some(given) != left) {
        return Err(ServerError::NotTheClusterToLeave { ours, given });
    }
    // The node must start with the options that it had before the fork, although its seeds may have stayed behind.
    if left.is_some() && (options.cluster.is_none() || options.cluster == left) {
        options.cluster = Some(ours);
    }
    // A survivor's seeds may have entered the new cluster without it.
    if options.leave_cluster == Some(ours) && matches!(contents, Contents::Member(_)) {
        options.cluster.get_or_insert(ours);
    }
    Ok(())
}

/// Answers a request of `fork` to a node whose directory is empty. It returns `None` for any other request.
pub fn answer_as_spare(op: &Op, host: &Host) -> Option<Answer> {
    let Op::Admin(request) = op else { return None };
    let Ok(AdminRequest::Recover(RecoveryRequest::Fork(request))) = codec::decode(request) else {
        return None;
    };
    let refusal = |reason: &str| Answer::Reply(Outcome::failed(FailureKind::Invalid, reason));
    Some(match request {
        ForkRequest::Inspect => {
            let own = Candidate {
                applicant: host.me.clone(),
                may_leave: host.node.may_leave,
                member: None,
                edition: 0,
            };
            Answer::Reply(AdminReply::Recovery(RecoveryReply::Candidate(Box::new(own))).into())
        }
        ForkRequest::ReadClock => {
            let now = TimeOfDay(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
            Answer::Reply(AdminReply::Recovery(RecoveryReply::Clock(now)).into())
        }
        ForkRequest::Enter(claim) if host.node.may_leave.is_some_and(|old| claim.begins_fork_of(old)) => {
            match Identity::within(*claim, &host.me.address) {
                Some(identity) => Answer::Found(Box::new(identity)),
                None => refusal("the new cluster does not list this machine"),
            }
        }
        _ => refusal("this machine's directory is empty, and its --leave-cluster does not name that cluster"),
    })
}
