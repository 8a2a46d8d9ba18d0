//! The ways in which bytes from the network can be wrong.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("a frame claims {len} bytes, and the limit is {limit}; the other side may not speak Rightlink")]
    FrameTooLong { len: usize, limit: usize },
    #[error("a message is malformed: {0}")]
    Malformed(String),
    /// The request was well formed, so it can be answered and the connection can stay open.
    #[error("request {id} {}", crate::words::UNKNOWN_OPERATION)]
    UnknownOp { id: u64 },
    #[error(transparent)]
    Damaged(#[from] crate::checksum::Damaged),
}

impl WireError {
    pub(crate) fn malformed(reason: impl ToString) -> WireError {
        WireError::Malformed(reason.to_string())
    }
}
