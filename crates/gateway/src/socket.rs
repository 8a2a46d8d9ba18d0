//! A connection's socket, as HTTP sees it.
//!
//! HTTP/2 reads for as long as anything comes, and queues each frame for its request. Nothing is charged until the request
//! takes the frame, and the queue keeps the memory that it once needed. So reading pauses often, to let requests take theirs.
//! HTTP/2 hands over one new request for each read that has to wait, so a pause lasts until it has none left.
//!
//! Reading also pauses after the answer to a [ping](crate::echo), which thereby parts the requests before it from those after.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::grpc::undated::Dating;
use crate::tab::{BYTES_PER_TURN, Tab};

pub struct Socket<S> {
    inner: S,
    tab: Arc<Tab>,
    read_this_turn: usize,
    /// During a pause, how many requests had been taken up when a read was last put off.
    requests_at_pause: Option<usize>,
    dating: Arc<Dating>,
    /// What was read beyond a ping's answer.
    unread: Bytes,
    /// The rest of a ping.
    unsent: Bytes,
    /// HTTP/2 flushes only after a whole frame, and nothing has been written since it did.
    is_between_frames: bool,
}

impl<S> Socket<S> {
    pub fn new(inner: S, tab: Arc<Tab>, dating: Arc<Dating>) -> Socket<S> {
        let (unread, unsent) = Default::default();
        Socket {
            inner,
            tab,
            read_this_turn: 0,
            requests_at_pause: None,
            dating,
            unread,
            unsent,
            is_between_frames: false,
        }
    }
}

impl<S: AsyncWrite + Unpin> Socket<S> {
    /// Writes a ping, if one is wanted and may go here. Call this before each other write.
    fn poll_ping(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.is_between_frames) && self.unsent.is_empty() {
            self.unsent = self.dating.echo.take_ping().unwrap_or_default();
        }
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.inner).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent.advance(written),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.read_this_turn == BYTES_PER_TURN {
            let requests = self.tab.requests();
            if self.requests_at_pause.replace(requests) != Some(requests) {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            // A runtime with one thread would run this task again long before those that it has just spawned.
            ready!(self.tab.poll_started(cx));
            (self.read_this_turn, self.requests_at_pause) = (0, None);
            self.dating.echo.note_taken_up();
        }
        let room = buf.remaining().min(BYTES_PER_TURN - self.read_this_turn);
        let mut part = ReadBuf::new(buf.initialize_unfilled_to(room));
        match self.unread.len() {
            0 => {
                ready!(Pin::new(&mut self.inner).poll_read(cx, &mut part))?;
                self.dating.preface.note(part.filled());
            }
            unread => part.put_slice(&self.unread.split_to(unread.min(room))),
        }
        let mut bytes = part.filled().len();
        self.read_this_turn += bytes;
        if let Some(end) = self.dating.echo.find_answer(part.filled()) {
            self.unread = [&part.filled()[end..], &self.unread].concat().into();
            (bytes, self.read_this_turn) = (end, BYTES_PER_TURN);
        }
        buf.advance(bytes);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_ping(cx))?;
        Pin::new(&mut self.inner).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_ping(cx))?;
        Pin::new(&mut self.inner).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.is_between_frames = true;
        Pin::new(&mut self.inner).poll_flush(cx).map_ok(|()| self.tab.note_flushed())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}
