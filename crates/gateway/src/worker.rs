//! One of the gateway's threads, with a runtime and a client of its own.
//!
//! All the calls of an HTTP/2 connection share its state behind one lock. Threads that steal each other's tasks would pass
//! that state from core to core, so a connection and its calls stay on one thread. See journal/speed-through-grpc.md.

use std::error::Error;
use std::thread;

use rightlink_client::{Client, Options};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::lanes::Lanes;

pub struct Worker {
    pub runtime: Handle,
    pub client: Client,
    pub lanes: Lanes,
    /// The thread ends when this is dropped.
    _stop: oneshot::Sender<()>,
}

impl Worker {
    pub fn start(address: &str, options: Options) -> Result<Worker, Box<dyn Error>> {
        let runtime = Builder::new_current_thread().thread_name("gateway").enable_all().build()?;
        // Given one address, a client dials nobody until its first call. So this does not wait on the door.
        let client = runtime.block_on(Client::connect(&[address], options))?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("gateway".into()).spawn(move || runtime.block_on(stopped))?;
        Ok(Worker { runtime: handle, lanes: Lanes::new(client.clone()), client, _stop: stop })
    }

    /// Returns about how many connections and calls it has.
    pub fn tasks(&self) -> usize {
        self.runtime.metrics().num_alive_tasks()
    }
}
