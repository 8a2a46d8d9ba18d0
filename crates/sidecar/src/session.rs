//! One library's conversation with the sidecar: each call is a task, and answers that are ready together leave in one write.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Bytes, BytesMut};
use rightlink_client::{Bulk, Client, Credentials, Error, MAX_TIMEOUT, Options};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep_until};

use crate::VERSION;
use crate::calls::{self, Ending};
use crate::frame::{Body, Fields, MAX_BYTES, invalid};
use crate::pages::Source;

const READ_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
enum Kind {
    Answer,
    Page,
    Error,
}

struct Session {
    client: Client,
    bulk: Bulk,
    timeout: Duration,
    /// Until then, a write of the sidecar that this one replaces could still take effect.
    writes_wait_until: Instant,
    outbox: Rc<Outbox>,
    calls: RefCell<HashMap<u64, Call>>,
}

struct Call {
    task: JoinHandle<()>,
    writes: bool,
    /// It is told when the library wants another page.
    next: Rc<Notify>,
}

#[derive(Default)]
struct Outbox {
    frames: RefCell<Vec<u8>>,
    filled: Notify,
}

struct Inbox<R> {
    input: R,
    buffer: BytesMut,
}

/// Answers the calls in `input` until that ends.
pub async fn serve(
    input: impl AsyncRead + Unpin + 'static,
    output: impl AsyncWrite + Unpin + 'static,
) -> io::Result<()> {
    let (outbox, tasks) = (Rc::<Outbox>::default(), LocalSet::new());
    let writer = tasks.spawn_local(outbox.clone().write_to(output));
    let reader = tasks.spawn_local(take_calls(Inbox { input, buffer: BytesMut::new() }, outbox));
    tasks
        .run_until(async {
            tokio::select! {
                ended = reader => ended?,
                ended = writer => ended?,
            }
        })
        .await
}

async fn take_calls(mut inbox: Inbox<impl AsyncRead + Unpin>, outbox: Rc<Outbox>) -> io::Result<()> {
    let mut session = None::<Rc<Session>>;
    while let Some(mut fields) = inbox.next_frame().await? {
        let id = fields.number().map_err(io::Error::other)?;
        let name = fields.bytes().map_err(io::Error::other)?;
        match (&session, &name[..]) {
            (Some(session), b"next") => {
                session.calls.borrow().get(&id).iter().for_each(|call| call.next.notify_one())
            }
            (Some(_), b"ping") => outbox.send(id, Kind::Answer, Body::default()),
            (Some(session), b"cancel") => session.cancel(id).await,
            (Some(session), _) => session.begin(id, name, fields),
            (None, _) => match Session::open(fields, outbox.clone()).await {
                Ok(opened) => {
                    outbox.send(id, Kind::Answer, Body::default());
                    session = Some(Rc::new(opened));
                }
                Err(error) => outbox.send_error(id, &error),
            },
        }
    }
    Ok(())
}

impl Session {
    async fn open(mut fields: Fields, outbox: Rc<Outbox>) -> Result<Session, Error> {
        let version = fields.number()?;
        if version != VERSION {
            return Err(invalid(format!(
                "the library speaks version {version} of the sidecar's protocol, and the `rightlink` program speaks \
                 {VERSION}. Install both from one release"
            )));
        }
        let (address, timeout) = (fields.text()?, Duration::from_micros(fields.number()?).min(MAX_TIMEOUT));
        let tls = fields.optional_text()?.map(|dir| Credentials::load(Path::new(&dir))).transpose();
        let tls = tls.map_err(|error| invalid(error.to_string()))?;
        let writes_wait_until = Instant::now() + timeout * fields.flag()?.into();
        let client = Client::connect(&[address], Options { timeout, tls, ..Options::default() }).await?;
        let (bulk, calls) = (Bulk::new(client.clone()), RefCell::default());
        Ok(Session { client, bulk, timeout, writes_wait_until, outbox, calls })
    }

    fn begin(self: &Rc<Session>, id: u64, name: Bytes, fields: Fields) {
        let (session, next, writes) = (self.clone(), Rc::<Notify>::default(), calls::writes(&name));
        let is_wanted = next.clone();
        let task = spawn_local(async move {
            if writes && session.writes_wait_until > Instant::now() {
                sleep_until(session.writes_wait_until).await;
            }
            match session.make(&name, fields).await {
                Ok(Ending::Done(body)) if body.as_bytes().len() > MAX_BYTES => {
                    let reason = "the answer has over 1 GiB, so ask for less at once".into();
                    let error = if writes { Error::Unknown { reason } } else { Error::Invalid { reason } };
                    session.outbox.send_error(id, &error)
                }
                Ok(Ending::Done(body)) => session.outbox.send(id, Kind::Answer, body),
                Ok(Ending::Pages(source)) => Box::pin(session.send_pages(id, source, &is_wanted)).await,
                Ok(Ending::ConditionFailed { key, message }) => {
                    let body = Body::default().bytes("ConditionFailed").bytes(message).bytes(key);
                    session.outbox.send(id, Kind::Error, body)
                }
                Err(error) => session.outbox.send_error(id, &error),
            }
            session.calls.borrow_mut().remove(&id);
        });
        self.calls.borrow_mut().insert(id, Call { task, writes, next });
    }

    async fn make(&self, name: &[u8], mut fields: Fields) -> Result<Ending, Error> {
        // The call may have waited for a sidecar that was paused, and a write must not outlive its caller's patience.
        let deadline = Duration::from_micros(fields.number()?);
        let left = deadline.saturating_sub(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        if left.is_zero() {
            return Err(Error::Refused {
                reason: "the call's time ran out before it was sent".into(),
                kind: None,
            });
        }
        let client = calls::narrow(self.client.with_timeout(left.min(self.timeout)), &mut fields)?;
        calls::make(client, &self.bulk, name, fields).await
    }

    /// Reads one page ahead of the library.
    async fn send_pages(&self, id: u64, mut source: Box<Source>, is_wanted: &Notify) {
        is_wanted.notify_one();
        loop {
            let page = source.next_page().await;
            is_wanted.notified().await;
            match page {
                Ok(Some(page)) if source.is_exhausted() => return self.outbox.send(id, Kind::Answer, page),
                Ok(Some(page)) => self.outbox.send(id, Kind::Page, page),
                Ok(None) => return self.outbox.send(id, Kind::Answer, Body::default()),
                Err(error) => return self.outbox.send_error(id, &error),
            }
        }
    }

    /// Returns once the call cannot overtake any that is read after this.
    async fn cancel(&self, id: u64) {
        let Some(Call { task, writes, .. }) = self.calls.borrow_mut().remove(&id) else { return };
        task.abort();
        _ = task.await;
        if writes {
            self.client.shut_out_dropped_writes();
        }
    }
}

impl Outbox {
    fn send(&self, id: u64, kind: Kind, body: Body) {
        body.frame_into(&mut self.frames.borrow_mut(), id, kind as u64);
        self.filled.notify_one();
    }

    fn send_error(&self, id: u64, error: &Error) {
        self.send(id, Kind::Error, Body::default().error(error).optional_bytes(None::<Bytes>));
    }

    async fn write_to(self: Rc<Outbox>, mut output: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            self.filled.notified().await;
            output.write_all(&self.frames.take()).await?;
        }
    }
}

impl<R: AsyncRead + Unpin> Inbox<R> {
    async fn next_frame(&mut self) -> io::Result<Option<Fields>> {
        loop {
            if let Some(fields) = Fields::take_from(&mut self.buffer) {
                return Ok(Some(fields));
            }
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 4 {
                self.buffer.reserve(READ_BYTES);
            }
            if self.input.read_buf(&mut self.buffer).await? == 0 {
                return Ok(None);
            }
        }
    }
}
