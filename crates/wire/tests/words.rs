//! What the release 49cb1986 and this one make of each other's failures.

use bytes::Bytes;
use rightlink_wire::{Outcome, Reason, Response, words};

/// Each constant, and the words that the release sends, and that its clients, proxies or machines look for. Never edit one.
const RELEASED: [(&str, &str, Reason); 16] = [
    (words::ENTRIES_UNREAD, "the parcel's entries cannot be read", Reason::EntriesUnread),
    (words::LAPSED, "the request's time ran out on its way", Reason::Lapsed),
    (
        words::OVERTAKEN,
        "the request was overtaken by another operator's, or by an election",
        Reason::Overtaken,
    ),
    (words::EXPIRED, "the key has expired", Reason::Expired),
    (words::NAMES_NO_CLUSTER, "the request names no cluster", Reason::NamesNoCluster),
    (words::UNKNOWN_OPERATION, "names no operation that this version knows", Reason::TooNew),
    (words::UNKNOWN_BATCH_OPERATION, "the operation is none that this machine knows", Reason::TooNew),
    (words::UNKNOWN_OPERATORS_REQUEST, "the operator's request is malformed", Reason::TooNew),
    (words::OLD_FORMAT, "the cluster is still in format", Reason::TooNew),
    (words::ID_TOO_OLD, "the write's id is older than its group remembers", Reason::IdTooOld),
    (
        words::ID_USED_BY_PROXY,
        "a proxy has used the write's id, and the records do not show the write",
        Reason::IdUsedByProxy,
    ),
    (
        words::NO_ROOM_FOR_SESSIONS,
        "this depot's writers have more sessions than the key's group can remember",
        Reason::NoRoomForSessions,
    ),
    (
        words::OVER_ALLOWANCE,
        "this caller has more under way on this machine than its share of the memory allows",
        Reason::OverAllowance,
    ),
    (words::BATCH_IS_FULL, "the batch's response is full", Reason::OverAllowance),
    (
        words::SHED,
        "the cluster answers more slowly than this client is asking, so this was not sent",
        Reason::Shed,
    ),
    (words::STALE_CURSOR, "the cursor is stale", Reason::StaleCursor),
];

/// Decodes a response whose failure has this message and this number for its reason. The release sends no such field.
fn reason_of(message: &str, number: Option<u8>) -> Reason {
    let field = |tag: u8, bytes: &[u8]| [&[tag << 3 | 2, u8::try_from(bytes.len()).unwrap()], bytes].concat();
    let mut failure = field(2, message.as_bytes());
    failure.extend(number.iter().flat_map(|&number| [5 << 3, number]));
    match Response::decode(Bytes::from(field(12, &failure))).unwrap().outcome {
        Outcome::Failed(failure) => failure.reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_words_that_the_release_goes_by_are_frozen_and_give_its_failures_their_reasons() {
    for (ours, released, reason) in RELEASED {
        assert_eq!(ours, released);
        assert_eq!(reason_of(&format!("behind this proxy, {released}. Nothing was changed."), None), reason);
    }
    assert_eq!(reason_of("the key's group is confirming its leader", None), Reason::Other);
}

#[test]
fn words_count_for_nothing_once_a_reason_is_stated() {
    let (other, lapsed, of_a_later_release) = (1, 2, 100);
    assert_eq!(reason_of(words::EXPIRED, Some(other)), Reason::Other);
    assert_eq!(reason_of(words::EXPIRED, Some(lapsed)), Reason::Lapsed);
    assert_eq!(reason_of(words::EXPIRED, Some(of_a_later_release)), Reason::Other);
}
