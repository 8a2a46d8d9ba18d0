//! Why a machine did not start, or stopped.

use std::io;
use std::path::PathBuf;

use rightlink_disk::DiskError;
use rightlink_protocol::{ClusterId, Unserved};
use rightlink_wire::{Address, FORMAT};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("`{address}` cannot be used for {flag}: {reason}. Nothing was changed.")]
    BadAddress { flag: &'static str, address: String, reason: String },

    #[error("{name} cannot be {value:?}: write {expected}. Nothing was changed.")]
    BadVariable { name: &'static str, value: String, expected: &'static str },

    #[error(
        "could not listen on `{address}`: {cause}. Nothing was changed. Check --listen, or start again once the \
         network is up."
    )]
    CannotListen { address: String, cause: io::Error },

    #[error(
        "other machines cannot reach this one at {0}. Nothing was changed. Add --advertise HOST:PORT, or \
         listen on one interface."
    )]
    NeedsAdvertise(String),

    #[error(
        "{0} can be reached from other machines, and without TLS whoever reaches it may read, change or erase \
         everything. Nothing was changed. Add --tls DIR (see `rightlink cert`), or --insecure if you trust \
         the whole network."
    )]
    Exposed(String),

    #[error("{0} is already in use. Nothing was changed. Stop what listens there, or choose another port.")]
    PortInUse(String),

    #[error("{path} cannot be the data directory: {cause}. Nothing was changed.")]
    BadDirectory { path: PathBuf, cause: io::Error },

    #[error("{path} cannot be the watermark's directory: {cause}. Nothing was changed.")]
    BadWatermarkDir { path: PathBuf, cause: io::Error },

    #[error(
        "the watermark cannot be kept ({0}), and a node does not run without one. If the error does not pass, name a \
         directory that outlives a reboot, outside the data directory, with --watermark-dir."
    )]
    NoWatermark(io::Error),

    #[error(
        "{0} is locked: it is in use by another running node. Nothing was changed. Stop that node, or \
         choose another --dir."
    )]
    Locked(PathBuf),

    #[error(
        "{path} is not empty and is not a Rightlink data directory (it holds `{entry}`). Nothing was \
         changed. Choose an empty --dir."
    )]
    NotOurs { path: PathBuf, entry: String },

    #[error(
        "the data directory belongs to the machine at {owner}, and this one is at {address}. Nothing was \
         changed. Start it with that address, or choose another --dir."
    )]
    OtherAddress { owner: Address, address: Address },

    #[error(
        "the data directory belongs to another cluster ({ours}) than the machine at {via} ({theirs}). The \
         data was left as it is. Correct --join, or choose an empty --dir to join that cluster."
    )]
    OtherCluster { ours: ClusterId, theirs: ClusterId, via: Address },

    #[error(
        "the data directory belongs to cluster {ours}, and --join or --cluster-id names {given}. Nothing was changed. \
         Correct that id, or choose an empty --dir to join that cluster."
    )]
    NotTheGivenCluster { ours: ClusterId, given: ClusterId },

    #[error(
        "the data directory belongs to cluster {ours}, and --leave-cluster names {given}. Nothing was changed. \
         Correct that flag, or leave it out."
    )]
    NotTheClusterToLeave { ours: ClusterId, given: ClusterId },

    #[error(
        "--join names machines of two clusters: {} is in {}, and {} is in {}. Nothing was changed. Correct \
         --join, or say with --cluster-id which is meant.", .first.0, .first.1, .second.0, .second.1
    )]
    SeedsDisagree { first: (Address, ClusterId), second: (Address, ClusterId) },

    #[error(
        "{path} holds data that is not this node's in cluster {ours}. Nothing was changed. Put the right folder \
         there, or move this one away so that the other replicas fill a new one."
    )]
    ForeignShard { path: PathBuf, ours: ClusterId },

    #[error("{0}")]
    NotAdmitted(String),

    #[error(
        "another process is running as the machine at {address}, and {witness} listens to that one, so this one has \
         stopped. The cluster's data is unharmed. If this is meant to be a further machine, give it an address of its \
         own (--advertise) and an empty --dir. If it is meant to replace the other, stop that one first."
    )]
    Twin { address: String, witness: String },

    #[error(
        "the machine at {address} was replaced while this process was away, as {witness} has recorded, so this one has \
         stopped. Its disk is out of date, and the cluster's data is unharmed. Leave it stopped. If the replacement is \
         gone for good, start this one again, and it will catch up."
    )]
    Replaced { address: String, witness: String },

    #[error(
        "{path} has format {version}, and this release reads formats {}. Nothing was changed. {}.",
        FORMAT.reads,
        FORMAT.remedy_for(*.version)
    )]
    UnknownFormat { path: PathBuf, version: u32 },

    #[error(
        "{path} is too old: {why} If the cluster has been upgraded already, this is an old copy of the disk: move it \
         away, and start the node on an empty directory."
    )]
    TooOld { path: PathBuf, why: Unserved },

    #[error(
        "the disk failed: {0}. The node stopped so as not to confirm what it has not saved. Repair or \
         replace the disk, then start the node again."
    )]
    Disk(#[source] DiskError),

    #[error("could not {action}: {cause}")]
    System { action: &'static str, cause: io::Error },
}

impl From<DiskError> for ServerError {
    fn from(error: DiskError) -> ServerError {
        match error {
            // Nothing is wrong with that disk, and nobody must be told to replace it.
            DiskError::Format { path, found } => ServerError::UnknownFormat { path, version: found },
            error => ServerError::Disk(error),
        }
    }
}

impl ServerError {
    /// Whether the fault lies in how the node was started, so that starting it the same way will fail again.
    pub fn is_bad_input(&self) -> bool {
        match self {
            ServerError::Disk(_) | ServerError::System { .. } | ServerError::CannotListen { .. } => false,
            ServerError::BadDirectory { cause, .. } | ServerError::BadWatermarkDir { cause, .. } => {
                is_wrong_path(cause)
            }
            ServerError::NoWatermark(cause) => rightlink_disk::shows_unfit_place(cause),
            _ => true,
        }
    }

    pub(crate) fn while_trying_to(action: &'static str) -> impl Fn(io::Error) -> ServerError {
        move |cause| ServerError::System { action, cause }
    }
}

/// Says whether an error shows that a path was badly chosen. Any other, such as a failure of the device or a lack of
/// space or of file descriptors, may have passed by the next start.
pub fn is_wrong_path(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | InvalidInput | InvalidFilename)
}
