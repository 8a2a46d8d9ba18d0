//! How a command fails: an exit code for scripts, and a message for people.

use std::fmt::Display;

use rightlink_census::fleet::NoRoster;
use rightlink_client::Reason;
use rightlink_local::LocalError;

pub type Result<T = ()> = std::result::Result<T, Failure>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The key was not found, or a check failed.
    Negative = 1,
    BadInput = 2,
    /// Refused or unreachable. Nothing was changed.
    Refused = 3,
    /// Something may have been changed.
    Unknown = 4,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub exit: Exit,
    pub message: String,
    /// Why the cluster failed the request behind it, if it did.
    pub why: Reason,
}

impl Exit {
    pub fn because(self, message: impl Display) -> Failure {
        Failure { exit: self, message: message.to_string(), why: Reason::Other }
    }
}

impl Failure {
    /// Returns why one request failed, without its claim that nothing was changed. Other requests may have changed much.
    pub fn reason(&self) -> &str {
        self.message.split_once("\nNothing was changed.").map_or(&self.message, |(reason, _)| reason)
    }

    /// Adds a line on what was changed, or what to do next.
    pub fn and(self, line: &str) -> Failure {
        Failure { message: format!("{}\n{line}", self.message), ..self }
    }
}

/// The failure of one of several requests that are safe to repeat, after `done` of them have succeeded.
pub fn partway(done: usize, error: rightlink_client::Error) -> Failure {
    match done {
        0 => error.into(),
        _ => Exit::Unknown.because(format!("{}. Run the same command again.", error.reason())),
    }
}

impl From<rightlink_client::Error> for Failure {
    fn from(error: rightlink_client::Error) -> Failure {
        use rightlink_client::Error;
        if error.is_expired() || error.is_beyond_snapshot() {
            let refusal =
                Exit::Refused.because(format!("refused: {}.\nNothing was changed.", error.reason()));
            return Failure { why: error.why(), ..refusal };
        }
        let exit = match error {
            Error::Invalid { .. } => Exit::BadInput,
            Error::Refused { .. } => Exit::Refused,
            Error::Unknown { .. } => Exit::Unknown,
        };
        Failure { why: error.why(), ..exit.because(error) }
    }
}

impl From<rightlink_access::AccessError> for Failure {
    fn from(error: rightlink_access::AccessError) -> Failure {
        Exit::BadInput.because(error)
    }
}

/// The failure of a node or a proxy to load its certificates. The service manager never restarts it after bad input.
pub fn at_start(error: rightlink_access::AccessError) -> Failure {
    match error {
        rightlink_access::AccessError::NotNow { .. } => Exit::Negative.because(error),
        error => error.into(),
    }
}

impl From<LocalError> for Failure {
    fn from(error: LocalError) -> Failure {
        let exit = match error {
            LocalError::Exited { .. } | LocalError::NoFreePorts(_) => Exit::Refused,
            LocalError::Undying { .. } => Exit::Unknown,
            _ => Exit::BadInput,
        };
        exit.because(error)
    }
}

impl From<NoRoster> for Failure {
    fn from(error: NoRoster) -> Failure {
        match error {
            NoRoster::NoAddress => Exit::BadInput.because(error),
            NoRoster::NoCluster(_) | NoRoster::TooOld(..) => Exit::Refused.because(error),
            NoRoster::Unanswered(error) => error.into(),
        }
    }
}

pub fn unexpected(address: &str) -> Failure {
    Exit::Refused.because(format!("{address} gave an answer that does not fit. Is it another version?"))
}
