//! What a restore may have changed, so that one which fails says so truly.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::UNCHANGED;
use crate::failure::{Exit, Failure, Result};

#[derive(Default)]
pub struct Changes {
    pub has_written: AtomicBool,
    /// Whether it may have made a table or revoked a name.
    has_set: AtomicBool,
}

impl Changes {
    /// Notes whether a change of a setting with this result may have been made, and passes that on.
    pub fn note_setting<T>(&self, result: Result<T>) -> Result<T> {
        self.has_set
            .fetch_or(result.as_ref().err().is_none_or(|failure| failure.exit == Exit::Unknown), Relaxed);
        result
    }

    /// Adds to a restore's failure what it leaves behind.
    pub fn explain(&self, failure: Failure) -> Failure {
        let cause =
            failure.message.replace(&format!("\n{UNCHANGED}"), "").replace(&format!(" {UNCHANGED}"), "");
        let left = if self.has_written.load(Relaxed) {
            "Some records may have been restored. Run the same command again, and it writes the rest."
        } else if self.has_set.load(Relaxed) || failure.exit == Exit::Unknown {
            "No record was restored, but tables may have been made and names revoked. Run the same command again."
        } else {
            return if failure.message.contains(UNCHANGED) { failure } else { failure.and(UNCHANGED) };
        };
        Exit::Unknown.because(cause).and(left)
    }
}
