//! The format that a process states in its greetings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use rightlink_protocol::{ClusterId, Format};
use rightlink_wire::{FORMAT, Hello};

/// The format of the machine's directory, for all the threads that greet. Without a directory it is the oldest.
#[derive(Clone, Default)]
pub struct StatedFormat(Arc<AtomicU32>);

impl StatedFormat {
    pub fn get(&self) -> Format {
        Format::numbered(self.0.load(Ordering::Acquire)).unwrap_or(Format::OLDEST)
    }

    pub fn raise(&self, format: Format) {
        self.0.fetch_max(format.number(), Ordering::AcqRel);
    }

    /// Returns what the process writes and reads.
    pub fn on_wire(&self) -> rightlink_wire::Format {
        rightlink_wire::Format { writes: self.get().number(), ..FORMAT }
    }

    /// Returns the greeting of a machine of `cluster`.
    pub fn hello(&self, cluster: Option<ClusterId>) -> Hello {
        Hello { format: Some(self.on_wire()), ..Hello::of_machine(cluster.map(|cluster| cluster.0)) }
    }
}
