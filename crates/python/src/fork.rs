//! Keeping a forked child away from what its parent's threads were using.

use std::sync::atomic::{AtomicU64, Ordering};

use pyo3::prelude::*;
use rightlink_client::Error;

use crate::convert::raise;

static FORKS: AtomicU64 = AtomicU64::new(0);

/// The package gives these three to `os.register_at_fork`.
#[pyfunction]
pub fn before_fork() {
    rightlink_resolver::fork::before_fork();
}

#[pyfunction]
pub fn after_fork_in_parent() {
    rightlink_resolver::fork::after_fork_in_parent();
}

#[pyfunction]
pub fn after_fork_in_child() {
    rightlink_resolver::fork::after_fork_in_child();
    FORKS.fetch_add(1, Ordering::Relaxed);
}

/// A process id alone can come round again, and the count alone misses a fork that a C library makes.
fn this_process() -> (u32, u64) {
    (std::process::id(), FORKS.load(Ordering::Relaxed))
}

/// A value that only the process which made it can use. A child does not even drop it, since that could wait for a lock or a
/// thread that only the parent has, or take the parent's sockets out of the poller that both share.
pub struct Own<T> {
    process: (u32, u64),
    value: Option<T>,
}

impl<T> Own<T> {
    pub fn new(value: T) -> Own<T> {
        Own { process: this_process(), value: Some(value) }
    }

    pub fn is_inherited(&self) -> bool {
        self.process != this_process()
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.process == this_process()).ok_or_else(inherited)
    }

    pub fn get_mut(&mut self) -> PyResult<&mut T> {
        self.value.as_mut().filter(|_| self.process == this_process()).ok_or_else(inherited)
    }
}

impl<T> Drop for Own<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}

fn inherited() -> PyErr {
    raise(Error::Invalid {
        reason: "an iterator or an AsyncClient cannot be used across a fork, so make a new one in the child"
            .into(),
    })
}
