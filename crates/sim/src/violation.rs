//! What a simulation can find.

use std::cell::RefCell;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

#[derive(Clone, PartialEq, Eq)]
pub struct Violation {
    pub broken: Broken,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    Panic,
    /// A machine asked its disk for something that the contract forbids.
    Storage,
    OneLeaderATerm,
    /// A machine passed its restart check without a recovery, a revocation or an electorate that a quorum had synced.
    RestartCheck,
    /// Two replicas of a group are in one node.
    Placement,
    Tree,
    /// Clients were told things that cannot all be true.
    History,
    /// The cluster did not recover, though nothing stood in its way.
    Progress,
    /// A range with a majority did not serve, or one without was not refused.
    Availability,
    /// `rightlink status` hid a key that cannot be served, raised a false alarm, or gave no advice that helps.
    Status,
    /// A request was refused for its receipt or its recovery number, although its group had lost nothing.
    FalseAlarm,
    /// A machine sent or stored something that its directory's format does not have.
    Format,
    /// An act succeeded that the audit trail lacks.
    Audit,
}

impl Broken {
    pub fn by(self, detail: impl ToString) -> Violation {
        Violation { broken: self, detail: detail.to_string() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.broken, self.detail)
    }
}

/// The same as `Display`, so that `unwrap` in a test tells the story.
impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Violation {}

thread_local! {
    /// Set while this thread's panics are being caught, and then to the message of one.
    static CAUGHT: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Turns a panic in `work` into a violation. It is printed too only if `RUST_BACKTRACE` is set.
pub fn catch_panic<T>(work: impl FnOnce() -> Result<T, Violation>) -> Result<T, Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let caught = CAUGHT.with_borrow_mut(|slot| slot.as_mut().map(|slot| *slot = info.to_string()));
            if caught.is_none() || std::env::var_os("RUST_BACKTRACE").is_some() {
                print(info);
            }
        }));
    });
    let outer = CAUGHT.replace(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    let message = CAUGHT.replace(outer).unwrap_or_default();
    result.unwrap_or_else(|_| Err(Broken::Panic.by(message.replace('\n', " "))))
}
