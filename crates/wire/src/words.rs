//! The words by which the release `49cb1986` tells one failure from another, since it has no [`Reason`].
//!
//! They are frozen for as long as its clients, proxies and machines are supported. This is also the only place where a program
//! decides by a message's words: [`reason_in`] reads a failure that has come from that release, or in its format.

use crate::Reason;

pub const ENTRIES_UNREAD: &str = "the parcel's entries cannot be read";
pub const LAPSED: &str = "the request's time ran out on its way";
pub const OVERTAKEN: &str = "the request was overtaken by another operator's, or by an election";
pub const EXPIRED: &str = "the key has expired";
pub const NAMES_NO_CLUSTER: &str = "the request names no cluster";
pub const UNKNOWN_OPERATION: &str = "names no operation that this version knows";
pub const UNKNOWN_BATCH_OPERATION: &str = "the operation is none that this machine knows";
pub const UNKNOWN_OPERATORS_REQUEST: &str = "the operator's request is malformed";
pub const OLD_FORMAT: &str = "the cluster is still in format";
pub const ID_TOO_OLD: &str = "the write's id is older than its group remembers";
pub const ID_USED_BY_PROXY: &str = "a proxy has used the write's id, and the records do not show the write";
pub const NO_ROOM_FOR_SESSIONS: &str =
    "this depot's writers have more sessions than the key's group can remember";
pub const OVER_ALLOWANCE: &str =
    "this caller has more under way on this machine than its share of the memory allows";
pub const BATCH_IS_FULL: &str = "the batch's response is full";
pub const SHED: &str = "the cluster answers more slowly than this client is asking, so this was not sent";
pub const STALE_CURSOR: &str = "the cursor is stale";

/// The first comes first because its message quotes that of another failure.
const FROZEN: [(&str, Reason); 16] = [
    (ENTRIES_UNREAD, Reason::EntriesUnread),
    (LAPSED, Reason::Lapsed),
    (OVERTAKEN, Reason::Overtaken),
    (EXPIRED, Reason::Expired),
    (NAMES_NO_CLUSTER, Reason::NamesNoCluster),
    (UNKNOWN_OPERATION, Reason::TooNew),
    (UNKNOWN_BATCH_OPERATION, Reason::TooNew),
    (UNKNOWN_OPERATORS_REQUEST, Reason::TooNew),
    (OLD_FORMAT, Reason::TooNew),
    (ID_TOO_OLD, Reason::IdTooOld),
    (ID_USED_BY_PROXY, Reason::IdUsedByProxy),
    (NO_ROOM_FOR_SESSIONS, Reason::NoRoomForSessions),
    (OVER_ALLOWANCE, Reason::OverAllowance),
    (BATCH_IS_FULL, Reason::OverAllowance),
    (SHED, Reason::Shed),
    (STALE_CURSOR, Reason::StaleCursor),
];

/// Returns the reason of a failure whose sender states none.
pub fn reason_in(message: &str) -> Reason {
    FROZEN.iter().find(|(words, _)| message.contains(words)).map_or(Reason::Other, |&(_, reason)| reason)
}

/// Whether that release would take this message for what the reason says, as far as it knows reasons.
pub(crate) fn agree(message: &str, reason: Reason) -> bool {
    match (reason, reason_in(message)) {
        // The roster gives its own refusals in words alone.
        (Reason::Other, Reason::TooNew) => true,
        (_, Reason::Other) => FROZEN.iter().all(|&(_, frozen)| frozen != reason),
        (_, found) => found == reason,
    }
}
