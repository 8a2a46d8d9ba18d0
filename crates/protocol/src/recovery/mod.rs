//! Recovery from a lost majority (Rule 11): what `rightlink vouch --accept-loss` does.
//!
//! A group that has lost a majority of its disks has lost the end of its log, and other groups may have acted on
//! that end: they took nodes that it gave, or dropped nodes that it took. So its history is never continued. The
//! group is removed from the roster for good, and a new group, its *successor*, takes the keys that are left with
//! no owner.
//!
//! | Step | What happens | Why |
//! |---|---|---|
//! | Plan | Every machine is asked what it holds, and tries the lost groups | A group that a sound majority still holds must not be given up, nor a survivor whose disk is away. Without a write quorum of electors, only a [`fork`] can help |
//! | Retire | The roster removes the lost groups and founds the successor. A write quorum of electors syncs that roster | A member that restarts, and any later recovery, will hear of it |
//! | Fence | Every other group logs that it refuses the lost groups' handoffs, and pauses its own | From here on no key changes its owner |
//! | Settle | The survivors apply the rest of their logs. Conditional writes among that wait for the operator's word | Their authors may have been told that they failed |
//! | Rebuild | The successor adopts a node for every range that no group serves, level by level from the leaves up | Ownership comes from the live groups alone. Survivors only supply records. A range whose latest leaf cannot be read stays without an owner, unless the operator waives it |
//! | Conclude | The roster closes the recovery | Handoffs resume. A replica is dropped only if it holds no more than was salvaged |
//!
//! [`Procedure`] drives these steps from outside the cluster, and keeps no state that matters. Each run has a new
//! [`RecoveryNumber`] and a successor of its own, and groups refuse the requests of older runs. So a run may be
//! interrupted at any point: the next one finds fewer keys without an owner. Of two runs that begin together, at most
//! one goes on, since the roster records the [`RunId`] of the one that came first.
//!
//! The machines' side is in `roster::loss`, `roster::era` and `ops::recover`. A smaller loss, of leaves that no current
//! replica can read, uses the same means: see `revert`.

mod doubts;
mod fork;
mod link;
pub mod merge;
mod plan;
mod procedure;
mod rebuild;
mod revert;
mod salvage;
mod sound_parts;
mod steps;

pub use self::fork::ForkPlan;
pub use self::plan::{LostGroup, Plan};
pub use self::procedure::{Action, Failure, Options, Procedure, Progress, Waivers};
pub use self::revert::Consent;
pub(crate) use crate::admin::recovery::overhead;
pub use crate::admin::recovery::{
    Adoption, Candidate, Contents, Delta, Doubt, Doubtful, Fence, Fenced, ForkRequest, GroupRequest, Listing,
    NewNode, RecoveryReply, RecoveryRequest, Remnant, Reversion, SoundPart,
};
pub use crate::roster::{RecoveryNumber, RunId};
