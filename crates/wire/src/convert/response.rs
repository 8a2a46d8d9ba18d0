//! Responses to and from the wire.

use bytes::Bytes;
use rightlink_tree::{Fact, Fences, GroupId, Level, Version};

use super::op::{outcome_from_proto, outcome_to_proto};
use super::{receipt, shortcut};
use crate::proto::failure::{Kind, Reason as ProtoReason};
use crate::{Failure, FailureKind, Reason, Response, Route, Run, Stamp, WireError, frame, proto, words};

impl Response {
    /// Takes the response, since sharing its bytes would cost more than copying them.
    #[inline]
    pub fn encode_frame(mut self, out: &mut Vec<u8>) {
        self.encode_in_place(out)
    }

    /// Does as [`Response::encode_frame`] without moving a usual response. What is left of it is of no use.
    pub fn encode_in_place(&mut self, out: &mut Vec<u8>) {
        if shortcut::write_response(self, out) {
            // Its rows are freed now, or a batch of large replies would be in memory twice.
            self.outcome = crate::Outcome::Pong;
        } else {
            std::mem::replace(self, Response::progress()).encode_generally(out);
        }
    }

    #[inline(never)]
    pub(super) fn encode_generally(self, out: &mut Vec<u8>) {
        let message = proto::Response {
            id: self.id,
            stamp: self.stamp.map(|stamp| stamp.0),
            forwards: self.forwards,
            root_restarts: self.root_restarts,
            route: self.route.as_deref().map(route_to_proto),
            offload_percent: self.offload_percent.into(),
            on_probation: self.on_probation,
            queue_is_full: self.queue_is_full,
            queue_millis: self.queue_millis.into(),
            receipt: self.receipt.map(receipt::to_proto),
            ticket: self.ticket,
            run: self.run.0,
            outcome: Some(outcome_to_proto(self.outcome)),
        };
        frame::write_message(out, &message);
    }

    pub fn decode(payload: Bytes) -> Result<Response, WireError> {
        match shortcut::read_response(&payload) {
            Some(response) => Ok(response),
            None => Response::decode_generally(payload),
        }
    }

    #[inline(never)]
    pub(super) fn decode_generally(payload: Bytes) -> Result<Response, WireError> {
        let message: proto::Response = frame::read_message(payload)?;
        Ok(Response {
            id: message.id,
            stamp: message.stamp.map(Stamp),
            forwards: message.forwards,
            root_restarts: message.root_restarts,
            route: message.route.map(route_from_proto).transpose()?.map(Box::new),
            offload_percent: message.offload_percent.min(100) as u8,
            on_probation: message.on_probation,
            queue_is_full: message.queue_is_full,
            queue_millis: message.queue_millis.try_into().unwrap_or(u16::MAX),
            receipt: message.receipt.map(receipt::from_proto),
            ticket: message.ticket,
            run: Run(message.run),
            outcome: outcome_from_proto(required(message.outcome, "the response's outcome")?)?,
        })
    }
}

fn required<T>(field: Option<T>, name: &str) -> Result<T, WireError> {
    field.ok_or_else(|| WireError::malformed(format_args!("{name} is missing")))
}

pub(super) fn failure_to_proto(
    Failure { kind, message, range, may_be_cut_off, reason }: Failure,
) -> proto::Failure {
    proto::Failure {
        kind: kind_to_proto(kind).into(),
        message,
        range: range.as_ref().map(fences_to_proto),
        may_be_cut_off,
        reason: reason_to_proto(reason).into(),
    }
}

pub(super) fn failure_from_proto(failure: proto::Failure) -> Failure {
    Failure {
        // `kind()` reads a number from a later version as `Unknown`, the one kind that promises nothing.
        kind: kind_from_proto(failure.kind()),
        reason: reason_from_proto(&failure),
        message: failure.message,
        range: failure.range.map(fences_from_proto),
        may_be_cut_off: failure.may_be_cut_off,
    }
}

fn kind_to_proto(kind: FailureKind) -> Kind {
    match kind {
        FailureKind::Invalid => Kind::Invalid,
        FailureKind::Unavailable => Kind::Unavailable,
        FailureKind::Busy => Kind::Busy,
        FailureKind::Overloaded => Kind::Overloaded,
        FailureKind::DiskFull => Kind::DiskFull,
        FailureKind::Forgotten => Kind::Forgotten,
        FailureKind::Unknown => Kind::Unknown,
        FailureKind::Denied => Kind::Denied,
        FailureKind::RolledBack => Kind::RolledBack,
    }
}

fn kind_from_proto(kind: Kind) -> FailureKind {
    match kind {
        Kind::Invalid => FailureKind::Invalid,
        Kind::Unavailable => FailureKind::Unavailable,
        Kind::Busy => FailureKind::Busy,
        Kind::Overloaded => FailureKind::Overloaded,
        Kind::DiskFull => FailureKind::DiskFull,
        Kind::Forgotten => FailureKind::Forgotten,
        Kind::Unknown => FailureKind::Unknown,
        Kind::Denied => FailureKind::Denied,
        Kind::RolledBack => FailureKind::RolledBack,
    }
}

fn reason_to_proto(reason: Reason) -> ProtoReason {
    match reason {
        Reason::Other => ProtoReason::Other,
        Reason::Lapsed => ProtoReason::Lapsed,
        Reason::Expired => ProtoReason::Expired,
        Reason::NamesNoCluster => ProtoReason::NamesNoCluster,
        Reason::TooNew => ProtoReason::TooNew,
        Reason::IdTooOld => ProtoReason::IdTooOld,
        Reason::IdUsedByProxy => ProtoReason::IdUsedByProxy,
        Reason::NoRoomForSessions => ProtoReason::NoRoomForSessions,
        Reason::OverAllowance => ProtoReason::OverAllowance,
        Reason::Shed => ProtoReason::Shed,
        Reason::StaleCursor => ProtoReason::StaleCursor,
        Reason::Unchecked => ProtoReason::Unchecked,
        Reason::SnapshotTooOld => ProtoReason::SnapshotTooOld,
        Reason::SnapshotGap => ProtoReason::SnapshotGap,
        Reason::NoSuchTable => ProtoReason::NoSuchTable,
        Reason::EntriesUnread => ProtoReason::EntriesUnread,
        Reason::Overtaken => ProtoReason::Overtaken,
    }
}

fn reason_from_proto(failure: &proto::Failure) -> Reason {
    match failure.reason.try_into().unwrap_or(ProtoReason::Other) {
        ProtoReason::Unstated => words::reason_in(&failure.message),
        ProtoReason::Other => Reason::Other,
        ProtoReason::Lapsed => Reason::Lapsed,
        ProtoReason::Expired => Reason::Expired,
        ProtoReason::NamesNoCluster => Reason::NamesNoCluster,
        ProtoReason::TooNew => Reason::TooNew,
        ProtoReason::IdTooOld => Reason::IdTooOld,
        ProtoReason::IdUsedByProxy => Reason::IdUsedByProxy,
        ProtoReason::NoRoomForSessions => Reason::NoRoomForSessions,
        ProtoReason::OverAllowance => Reason::OverAllowance,
        ProtoReason::Shed => Reason::Shed,
        ProtoReason::StaleCursor => Reason::StaleCursor,
        ProtoReason::Unchecked => Reason::Unchecked,
        ProtoReason::SnapshotTooOld => Reason::SnapshotTooOld,
        ProtoReason::SnapshotGap => Reason::SnapshotGap,
        ProtoReason::NoSuchTable => Reason::NoSuchTable,
        ProtoReason::EntriesUnread => Reason::EntriesUnread,
        ProtoReason::Overtaken => Reason::Overtaken,
    }
}

fn route_to_proto(route: &Route) -> proto::Route {
    let neighbour = |(fences, group): &(Fences, GroupId)| proto::Route {
        range: Some(fences_to_proto(fences)),
        group: group.0,
        ..proto::Route::default()
    };
    proto::Route {
        range: Some(fences_to_proto(&route.fences)),
        group: route.group.0,
        leader: route.leader.to_string(),
        replicas: route.replicas.iter().map(ToString::to_string).collect(),
        neighbours: route.neighbours.iter().map(neighbour).collect(),
    }
}

fn route_from_proto(route: proto::Route) -> Result<Route, WireError> {
    let fences = |range| required(range, "a route's range").map(fences_from_proto);
    let neighbour = |route: proto::Route| Ok((fences(route.range)?, GroupId(route.group)));
    Ok(Route {
        fences: fences(route.range)?,
        neighbours: route.neighbours.into_iter().map(neighbour).collect::<Result<_, WireError>>()?,
        group: GroupId(route.group),
        leader: route.leader.into(),
        replicas: route.replicas.into_iter().map(Into::into).collect(),
    })
}

pub(super) fn fact_to_proto(fact: &Fact) -> proto::Fact {
    proto::Fact {
        level: fact.level.0.into(),
        range: Some(fences_to_proto(&fact.fences)),
        version: fact.version.0,
        group: fact.group.0,
    }
}

pub(super) fn fact_from_proto(fact: proto::Fact) -> Result<Fact, WireError> {
    Ok(Fact {
        level: Level(fact.level.try_into().map_err(|_| WireError::malformed("a level is beyond 255"))?),
        fences: fences_from_proto(required(fact.range, "a fact's range")?),
        version: Version(fact.version),
        group: GroupId(fact.group),
    })
}

pub(super) fn fences_to_proto(fences: &Fences) -> proto::Range {
    proto::Range {
        from: Bytes::copy_from_slice(&fences.low),
        to: fences.high.key().map(|high| Bytes::copy_from_slice(high)),
    }
}

pub(super) fn fences_from_proto(range: proto::Range) -> Fences {
    Fences::new(&range.from, range.to.as_deref())
}
