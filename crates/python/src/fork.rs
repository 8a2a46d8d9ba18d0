//! Keeping a forked child away from what its parent's threads were using.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use pyo3::prelude::*;
use rightlink_client::Error;

use crate::convert::raise;
use crate::running::Running;

static FORKS: AtomicU64 = AtomicU64::new(0);
/// It is locked only by a thread that holds the interpreter's lock.
static CLIENTS: Mutex<Vec<Own<Weak<Running>>>> = Mutex::new(Vec::new());

/// Returns this process's clients, after forgetting those that are gone.
fn clients() -> MutexGuard<'static, Vec<Own<Weak<Running>>>> {
    let mut clients = CLIENTS.lock().expect("nothing panics under this lock");
    clients.retain(|own| !own.is_inherited() && own.value.iter().any(|client| client.strong_count() > 0));
    clients
}

/// Has each child that is forked from now on know what this client knows.
pub fn register(running: &Arc<Running>) {
    clients().push(Own::new(Arc::downgrade(running)));
}

/// The package gives these three to `os.register_at_fork`.
#[pyfunction]
pub fn before_fork() {
    clients().iter().filter_map(|own| own.value.as_ref()?.upgrade()).for_each(|running| running.bequeath());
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
