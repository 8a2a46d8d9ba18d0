//! A connection's socket, as HTTP sees it.
//!
//! HTTP/2 reads for as long as anything comes, and queues each frame for its request. Nothing is charged until the request
//! takes the frame, and the queue keeps the memory that it once needed. So reading pauses often, to let requests take theirs.
//! HTTP/2 hands over one new request for each read that has to wait, so a pause lasts until it has none left.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::tab::{BYTES_PER_TURN, Tab};

pub struct Socket<S> {
    inner: S,
    tab: Arc<Tab>,
    read_this_turn: usize,
    /// During a pause, how many requests had been taken up when a read was last put off.
    requests_at_pause: Option<usize>,
}

impl<S> Socket<S> {
    pub fn new(inner: S, tab: Arc<Tab>) -> Socket<S> {
        Socket { inner, tab, read_this_turn: 0, requests_at_pause: None }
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
        }
        let room = buf.remaining().min(BYTES_PER_TURN - self.read_this_turn);
        let mut part = ReadBuf::new(buf.initialize_unfilled_to(room));
        ready!(Pin::new(&mut self.inner).poll_read(cx, &mut part))?;
        let bytes = part.filled().len();
        buf.advance(bytes);
        self.read_this_turn += bytes;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx).map_ok(|()| self.tab.note_flushed())
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}
