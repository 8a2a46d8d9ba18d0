//! Running async work to its end, from a thread that is not async.

use tokio::runtime::Builder;

use crate::failure::{Exit, Result};

/// The work runs on this thread and the client's sockets on one other, so a command may block on its output.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    block_on_threads(1, work)
}

/// With no `others`, the sockets are served by this thread too.
pub fn block_on_threads<T>(others: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = match others {
        0 => Builder::new_current_thread().enable_all().build(),
        _ => Builder::new_multi_thread().worker_threads(others).enable_all().build(),
    };
    let runtime =
        runtime.map_err(|error| Exit::Refused.because(format!("cannot start a thread: {error}")))?;
    let result = runtime.block_on(work);
    // Dropping it would wait for a name lookup that has hung.
    runtime.shutdown_background();
    result
}
