//! A call that has yet to end, and the two ways to wait for it: on the caller's thread, or on asyncio's event loop.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt, TryFutureExt, poll_immediate};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rightlink_client::Error;
use rightlink_client::order::Written;

use crate::convert::{raise, without_collecting};
use crate::fork::Own;
use crate::order::{Place, Writes, beneath_a_call};
use crate::running::Running;

/// A blocked call lets Python run the handlers of signals this often.
const SIGNALS_EVERY: Duration = Duration::from_millis(20);

/// Makes a call's result into a Python object.
type Answer = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// Nothing is sent until it is waited for or polled.
#[pyclass(generic, module = "rightlink._native")]
pub struct Call {
    /// The lock is never taken. It only makes the class `Sync`.
    work: Mutex<Option<Own<Work>>>,
}

struct Work {
    future: BoxFuture<'static, Result<Answer, Error>>,
    /// The future has it for as long as it may begin a write.
    place: Weak<Place>,
    running: Arc<Running>,
}

/// Later writes of a call's keys wait for as long as this exists, even if the call has ended.
#[pyclass(frozen, module = "rightlink._native")]
pub struct Hold {
    _place: Own<Arc<Place>>,
}

/// What a call can return to Python.
pub trait Output: for<'py> IntoPyObject<'py> + Send + 'static {}

impl<T: for<'py> IntoPyObject<'py> + Send + 'static> Output for T {}

impl Call {
    /// Makes a call that changes nothing.
    pub fn read<T: Output>(
        running: Arc<Running>,
        read: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Call {
        Call::new(running.clone(), Weak::new(), async move {
            running.bind().await?;
            running.unless_closed(read).await
        })
    }

    /// Makes a call that writes after the client's earlier ones that share a key with it.
    pub fn write<T: Output, F: Future<Output = Result<T, Error>> + Send>(
        running: Arc<Running>,
        written: Written,
        writes: Writes,
        write: impl FnOnce(Arc<Running>) -> F + Send + 'static,
    ) -> Call {
        let place = Arc::new(running.order.place_for(&running.client, written));
        Call::new(running.clone(), Arc::downgrade(&place), async move {
            let running = running.in_turn(&place, writes).await?;
            running.bind().await?;
            let mut write = pin!(write(running));
            if writes == Writes::One {
                if let Some(ending) = poll_immediate(&mut write).await {
                    return ending;
                }
                drop(place);
            }
            write.await
        })
    }

    fn new<T: Output>(
        running: Arc<Running>,
        place: Weak<Place>,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Call {
        let future =
            work.map_ok(|output| Box::new(|py: Python<'_>| output.into_py_any(py)) as Answer).boxed();
        Call { work: Mutex::new(Some(Own::new(Work { future, place, running }))) }
    }

    fn work(&mut self) -> &mut Option<Own<Work>> {
        self.work.get_mut().expect("the lock is never taken")
    }

    fn take_work(&mut self) -> PyResult<Own<Work>> {
        self.work().take().ok_or_else(|| PyRuntimeError::new_err("the call has ended"))
    }
}

#[pymethods]
impl Call {
    /// Blocks until the call ends, and lets other threads run. If a signal's handler raises, the call is given up.
    pub fn wait(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut own = self.take_work()?;
        loop {
            let work = own.get_mut()?;
            if let Poll::Ready(ending) = py.detach(|| work.block_for(SIGNALS_EVERY)) {
                return without_collecting(py, || ending.map_err(raise)?(py));
            }
            beneath_a_call(|| py.check_signals())?;
        }
    }

    /// Returns a tuple of the result if the call has ended. Otherwise `bell` will ring with `token` when it can get on.
    fn poll(&mut self, py: Python<'_>, bell: &Bell, token: u64) -> PyResult<Option<Py<PyAny>>> {
        let (mut own, rope) = (self.take_work()?, Rope { bell: bell.0.get()?.clone(), token });
        let Poll::Ready(ending) = own.get_mut()?.poll(&Arc::new(rope).into()) else {
            *self.work() = Some(own);
            return Ok(None);
        };
        without_collecting(py, || (ending.map_err(raise)?(py)?,).into_py_any(py).map(Some))
    }

    /// Returns `None` unless it is a write that has not begun.
    fn hold(&mut self) -> PyResult<Option<Hold>> {
        let place = self.work().as_ref().map(Own::get).transpose()?.and_then(|work| work.place.upgrade());
        Ok(place.map(|place| Hold { _place: Own::new(place) }))
    }

    /// Gives the call up, unless it has ended.
    fn cancel(&mut self) {
        *self.work() = None;
    }
}

impl Work {
    fn poll(&mut self, waker: &Waker) -> Poll<Result<Answer, Error>> {
        let _entered = self.running.enter();
        self.future.as_mut().poll(&mut Context::from_waker(waker))
    }

    fn block_for(&mut self, patience: Duration) -> Poll<Result<Answer, Error>> {
        let (waker, began) = (Arc::new(Sleeper(thread::current())).into(), Instant::now());
        loop {
            match (self.poll(&waker), patience.checked_sub(began.elapsed())) {
                (Poll::Pending, Some(left)) => thread::park_timeout(left),
                (ending, _) => return ending,
            }
        }
    }
}

struct Sleeper(Thread);

impl Wake for Sleeper {
    fn wake(self: Arc<Sleeper>) {
        self.0.unpark();
    }
}

/// Tells an event loop which calls to poll again, by a socket that becomes readable.
#[pyclass(frozen, module = "rightlink._native")]
pub struct Bell(Own<Arc<Ringing>>);

struct Ringing {
    tokens: Mutex<Vec<u64>>,
    /// It has one byte to read exactly while there are tokens.
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Bell> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Bell(Own::new(Arc::new(Ringing { tokens: Mutex::default(), reader, writer }))))
    }

    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.reader.as_raw_fd())
    }

    /// Returns the tokens with which it has rung since this was last called.
    fn take(&self) -> PyResult<Vec<u64>> {
        let bell = self.0.get()?;
        let mut tokens = bell.tokens();
        if !tokens.is_empty() {
            (&bell.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

impl Ringing {
    fn tokens(&self) -> MutexGuard<'_, Vec<u64>> {
        self.tokens.lock().expect("nothing panics under this lock")
    }
}

struct Rope {
    bell: Arc<Ringing>,
    token: u64,
}

impl Wake for Rope {
    fn wake(self: Arc<Rope>) {
        let mut tokens = self.bell.tokens();
        if tokens.is_empty() {
            (&self.bell.writer).write_all(&[0]).expect("an empty socket takes a byte");
        }
        tokens.push(self.token);
    }
}
