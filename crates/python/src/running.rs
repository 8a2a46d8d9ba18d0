//! One process's Rust client, with the thread that serves its sockets and timers.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use futures_util::future::{Either, FutureExt, TryFutureExt, select};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use rightlink_client::order::too_late_for_its_turn;
use rightlink_client::{Bulk, Client, ClusterAddress, Credentials, Error, Heritage, Options};
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::watch;

use crate::order::{Order, Place, Writes};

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

/// The thread ends when this is dropped. Nothing waits for that.
pub struct Thread(Option<Runtime>);

impl Drop for Thread {
    fn drop(&mut self) {
        self.0.take().expect("it is dropped once").shutdown_background();
    }
}

/// Every call and iterator shares it, so the thread outlasts all that need it unless the client is closed.
pub struct Running {
    pub client: Client,
    pub bulk: Bulk,
    pub settings: Arc<Settings>,
    is_closed: watch::Sender<bool>,
    pub order: Order,
    runtime: Handle,
    thread: Mutex<Option<Arc<Thread>>>,
    /// If this is a view of another, which then has the thread.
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
        let (runtime, thread) = (runtime.handle().clone(), Mutex::new(Some(Arc::new(Thread(Some(runtime))))));
        Ok(Running {
            client,
            bulk,
            settings,
            is_closed,
            order: Order::default(),
            runtime,
            thread,
            origin: None,
        })
    }

    /// Notes what a child that is forked now is to know.
    pub fn bequeath(&self) {
        *self.settings.heritage() = Some(self.client.heritage());
    }

    /// Returns a view, whose `client` is a clone of this one's with another table or snapshot.
    pub fn narrowed(self: Arc<Running>, client: Client) -> Running {
        let (bulk, settings, is_closed) =
            (Bulk::new(client.clone()), self.settings.clone(), self.is_closed.clone());
        let (order, runtime, thread) = (self.order.clone(), self.runtime.clone(), Mutex::default());
        Running { client, bulk, settings, is_closed, order, runtime, thread, origin: Some(self) }
    }

    /// Lets the caller poll the client's futures. A timer would panic if the client's thread ended meanwhile. Later polls find the
    /// client closed, and look at no timer.
    pub fn enter(&self) -> (EnterGuard<'_>, Option<Arc<Thread>>) {
        match &self.origin {
            Some(origin) => origin.enter(),
            None => (self.runtime.enter(), self.own_thread().clone()),
        }
    }

    fn own_thread(&self) -> MutexGuard<'_, Option<Arc<Thread>>> {
        self.thread.lock().expect("nothing panics under this lock")
    }

    /// Takes a write's place and waits for its turn. Returns the client with the time that the write then has left.
    pub async fn in_turn(self: Arc<Running>, place: &Place, writes: Writes) -> Result<Arc<Running>, Error> {
        let Some(turn) = place.take() else { return Ok(self) };
        if writes == Writes::Several {
            self.unless_closed(turn.map(Ok)).await?;
            return Ok(self);
        }
        let (began, timeout) = (Instant::now(), self.settings.timeout);
        self.unless_closed(tokio::time::timeout(timeout, turn).map_err(|_| too_late_for_its_turn())).await?;
        let client = self.client.with_timeout(timeout.saturating_sub(began.elapsed()));
        Ok(Arc::new(self.narrowed(client)))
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
            self.own_thread().take();
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.own_thread().is_some() {
            self.client.leases().end_all();
        }
    }
}

pub fn closed() -> Error {
    Error::Refused { reason: "the client is closed".into(), kind: None }
}
