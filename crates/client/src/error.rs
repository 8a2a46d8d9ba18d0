//! Errors that say what happened, whether anything was changed, and what to do next.

use std::collections::BTreeMap;

use rightlink_core::client::{self as routing, Cause};
use rightlink_wire::{Explanation, Failure, FailureKind, Reason};

use crate::ScanKey;
use crate::tables::{has_bound_in_table, show_in_tables};

/// Why a call failed. Its variant says whether anything was changed, and [`Error::why`] tells a program more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request is at fault, and sending it again will not help. Nothing was changed.
    #[error("invalid: {reason}.\nNothing was changed.")]
    Invalid { reason: Explanation },
    /// Nothing was changed, and nothing will be. `kind` is what a machine said, if one answered.
    #[error("refused: {reason}.\nNothing was changed. {}", advice(*.kind, .reason.reason))]
    Refused { reason: Explanation, kind: Option<FailureKind> },
    /// The change may have been made, or may yet be. A read never ends so.
    #[error(
        "outcome unknown: {reason}.\nThe change may have been made, or may yet be. \
         See `rightlink status`, then read it back or make it again."
    )]
    Unknown { reason: Explanation },
}

fn advice(kind: Option<FailureKind>, reason: Reason) -> &'static str {
    match kind {
        Some(FailureKind::Unavailable) => "See `rightlink status` for the ranges that are refused.",
        Some(FailureKind::Overloaded) => "Send less at once, or add machines.",
        Some(FailureKind::DiskFull) => "Reads still work. Free some space, or add machines.",
        Some(FailureKind::Denied) if reason == Reason::NamesNoCluster => {
            "`rightlink status` shows which cluster answers there. Take its id only if its machines and records are yours."
        }
        Some(FailureKind::Denied) => "Use a certificate that allows this. See `rightlink cert`.",
        Some(FailureKind::Forgotten) => {
            "Get a new stamp. If no earlier call can have made this write, give it a new id."
        }
        Some(FailureKind::RolledBack) => {
            "Confirmed writes may be lost. See `rightlink status`. Only a new client will use that group again."
        }
        Some(FailureKind::Invalid) => "See `rightlink upgrade status`.",
        Some(_) => "Try again, and see `rightlink status` if this lasts.",
        None => {
            "Check the addresses, any certificate, and that the machines are running. If they are only slow, allow a longer timeout."
        }
    }
}

impl Error {
    /// What happened, for a person to read, without the sentences that follow it.
    pub fn reason(&self) -> &str {
        self.explanation()
    }

    /// What happened, for a program to go by. For a write whose outcome is unknown, it is why an attempt failed.
    pub fn why(&self) -> Reason {
        self.explanation().reason
    }

    fn explanation(&self) -> &Explanation {
        let (Error::Invalid { reason } | Error::Refused { reason, .. } | Error::Unknown { reason }) = self;
        reason
    }

    /// Whether a put was refused, as [`Error::Invalid`], because its key is older than its depot's retention.
    pub fn is_expired(&self) -> bool {
        matches!(self, Error::Invalid { .. }) && self.why() == Reason::Expired
    }

    /// Whether a snapshot is too old for the keys, or never had them. Asking again will not help.
    pub fn is_beyond_snapshot(&self) -> bool {
        matches!(self.why(), Reason::SnapshotTooOld | Reason::SnapshotGap)
    }

    /// Whether the machine that called the keys unavailable may be cut off itself, so that another might serve them.
    pub fn may_be_cut_off(&self) -> bool {
        matches!(self, Error::Refused { reason, .. } if reason.may_be_cut_off)
    }

    pub(crate) fn invalid(problem: String) -> Error {
        Error::Invalid { reason: problem.into() }
    }

    pub(crate) fn unanswered(reason: impl Into<Explanation>) -> Error {
        Error::Refused { reason: reason.into(), kind: None }
    }

    /// The request may have been carried out, which matters only if it `writes`.
    pub(crate) fn lost(writes: bool, reason: impl Into<Explanation>) -> Error {
        if writes { Error::Unknown { reason: reason.into() } } else { Error::unanswered(reason) }
    }

    /// `trouble` is why a connection last failed.
    pub(crate) fn from_routing(error: routing::Error, trouble: Option<&str>) -> Error {
        let explain = |cause: Cause| match (&cause, trouble) {
            // "Busy" only says to try again. Why that did not help may be that the next connection was refused.
            (Cause::Failed(failure), Some(trouble)) if failure.kind == FailureKind::Busy => (
                describe(failure).reworded(|text| format!("{text} (a connection also failed: {trouble})")),
                Some(failure.kind),
            ),
            (Cause::Failed(failure), _) => (describe(failure), Some(failure.kind)),
            (_, Some(trouble)) => (format!("{cause} ({trouble})").into(), None),
            (_, None) => (cause.to_string().into(), None),
        };
        match error {
            routing::Error::Invalid(reason) => {
                Error::Invalid { reason: reason.reworded(|text| without_ending(&text).into()) }
            }
            routing::Error::Unknown(cause) => Error::Unknown {
                reason: explain(cause)
                    .0
                    .reworded(|text| format!("the write was sent but not confirmed; {text}")),
            },
            routing::Error::Refused(cause) => {
                let (reason, kind) = explain(cause);
                Error::Refused { reason, kind }
            }
        }
    }

    /// For a request that was sent exactly once.
    pub(crate) fn from_failure(writes: bool, failure: &Failure) -> Error {
        let reason = describe(failure);
        match failure.kind {
            FailureKind::Invalid => Error::Invalid { reason },
            FailureKind::Unknown | FailureKind::Forgotten if writes => Error::Unknown { reason },
            kind => Error::Refused { reason, kind: Some(kind) },
        }
    }
}

/// Machines take keys for plain bytes, so it falls to the client to show the range as a person writes it.
fn describe(failure: &Failure) -> Explanation {
    let message = without_ending(&failure.message);
    let may_be_cut_off = failure.kind == FailureKind::Unavailable && failure.may_be_cut_off;
    let caveat = if may_be_cut_off { ", says a machine that may be cut off itself" } else { "" };
    let text = match &failure.range {
        Some(range) if has_bound_in_table(range) => {
            format!("{}: {message}{caveat}", show_in_tables(range, &BTreeMap::new()))
        }
        Some(range) => format!("{}: {message}{caveat}", ScanKey::show_range(range)),
        None => format!("{message}{caveat}"),
    };
    Explanation { text, reason: failure.reason, may_be_cut_off }
}

/// A machine speaks of one attempt. Whether anything was changed by any of them is for the client to say.
fn without_ending(message: &str) -> &str {
    message.trim_end_matches(" Nothing was changed.").trim_end_matches('.')
}
