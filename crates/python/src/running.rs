//! One process's Rust client, with the thread that serves its sockets and timers.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::{Either, select};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use rightlink_client::{Bulk, Client, ClusterAddress, Credentials, Error, Heritage, Options};
use tokio::runtime::{Builder, EnterGuard, Runtime};
use tokio::sync::watch;

pub struct Settings {
    pub address: ClusterAddress,
    pub timeout: Duration,
    pub tls: Option<PathBuf>,
    /// What the client knew at the last fork. It is locked only by a thread that holds the interpreter's lock.
    pub heritage: Mutex<Option<Heritage>>,
}

impl Settings {
    fn heritage(&self) -> MutexGuard<'_, Option<Heritage>> {
        self.heritage.lock().expect("nothing panics under this lock")
    }
}

/// Every call and iterator shares it, so the runtime outlasts all that need it.
pub struct Running {
    pub client: Client,
    pub bulk: Bulk,
    pub settings: Arc<Settings>,
    is_closed: watch::Sender<bool>,
    runtime: Option<Runtime>,
    /// If this is a view of another, which then has the runtime.
    origin: Option<Arc<Running>>,
}

impl Running {
    /// Uses no network. The client has a session of its own.
    pub fn start(settings: Arc<Settings>) -> PyResult<Running> {
        let mut heritage = settings.heritage();
        // A child may no longer be allowed to read the files.
        let tls = match &*heritage {
            Some(heritage) => Ok(heritage.tls.clone()),
            None => settings.tls.as_deref().map(Credentials::load).transpose(),
        };
        let tls = tls.map_err(|error| PyOSError::new_err(error.to_string()))?;
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("rightlink").enable_all().build()?;
        let client = {
            let _entered = runtime.enter();
            Client::start_with(
                settings.address.clone(),
                Options { timeout: settings.timeout, tls, ..Options::default() },
                heritage.as_ref(),
            )
        };
        let client = client.map_err(|error| PyValueError::new_err(error.reason().to_owned()))?;
        // A fork that a C library makes is not announced.
        *heritage = Some(client.heritage());
        drop(heritage);
        let (bulk, is_closed) = (Bulk::new(client.clone()), watch::Sender::new(false));
        Ok(Running { client, bulk, settings, is_closed, runtime: Some(runtime), origin: None })
    }

    /// Notes what a child that is forked now is to know.
    pub fn bequeath(&self) {
        *self.settings.heritage() = Some(self.client.heritage());
    }

    /// Returns a view, whose `client` is a clone of this one's with another table or snapshot.
    pub fn narrowed(self: Arc<Running>, client: Client) -> Running {
        let (bulk, settings, is_closed) =
            (Bulk::new(client.clone()), self.settings.clone(), self.is_closed.clone());
        Running { client, bulk, settings, is_closed, runtime: None, origin: Some(self) }
    }

    /// Lets this thread poll the client's futures.
    pub fn enter(&self) -> Option<EnterGuard<'_>> {
        self.runtime.as_ref().map(Runtime::enter).or_else(|| self.origin.as_ref()?.enter())
    }

    /// Waits until it is clear which cluster is meant.
    pub async fn bind(&self) -> Result<(), Error> {
        let Settings { address, timeout, .. } = &*self.settings;
        self.unless_closed(self.client.binding().compare(&address.hosts, *timeout, self.client.credentials()))
            .await
    }

    /// Does work that changes nothing, and that might otherwise go on trying after the client has been closed.
    pub async fn unless_closed<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let mut is_closed = self.is_closed.subscribe();
        match select(pin!(is_closed.wait_for(|&is_closed| is_closed)), pin!(work)).await {
            Either::Left(_) => Err(closed()),
            Either::Right((result, _)) => result,
        }
    }

    /// A view leaves its origin open.
    pub fn close(&self) {
        if self.origin.is_none() {
            self.is_closed.send_replace(true);
            self.client.leases().end_all();
            self.client.close();
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            self.client.leases().end_all();
            runtime.shutdown_background();
        }
    }
}

pub fn closed() -> Error {
    Error::Refused { reason: "the client is closed".into(), kind: None }
}
