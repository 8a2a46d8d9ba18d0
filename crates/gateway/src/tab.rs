//! What a connection's requests and responses hold in memory is charged to its caller, as in the native protocol.
//!
//! HTTP/2 lets one connection leave hundreds of requests half sent, or responses unread. A request can also take far more
//! in memory than on the wire: one byte repeats a header, and ten are an operation of a batch.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use rightlink_server::{Charge, Share};
use tokio::sync::Notify;

/// A request's task and stream, and the buffers that gRPC gives it.
const REQUEST_BYTES: usize = 24 * 1024;
/// What it takes to keep one header or one piece of a body, besides its bytes.
const ENTRY_BYTES: usize = 128;
/// A piece of a response, however small, keeps the buffer in which gRPC encoded it.
const BUFFER_BYTES: usize = 8 * 1024;
/// The most streams that one connection may have open.
pub const MAX_STREAMS: u32 = 200;
/// The most that is read from a connection before its requests are taken up.
pub const BYTES_PER_TURN: usize = 16 * 1024;
/// The most cancelled streams that can wait to be taken up, since the frame that cancels one has 13 bytes. They do not count
/// as open, so a caller within [`MAX_STREAMS`] can send any number during a stall.
pub const MAX_CANCELLED: usize = BYTES_PER_TURN.div_ceil(13);
/// A stream's place in HTTP/2's tables, with the headers and trailers that may wait there.
const STREAM_BYTES: usize = 2048;
/// The same for a piece of a request or of a response.
const FRAME_BYTES: usize = 512;

/// One connection's.
pub struct Tab {
    share: Share,
    tables: Mutex<Tables>,
    requests: AtomicUsize,
    /// How many of the requests' tasks have yet to run.
    unstarted: AtomicUsize,
    reader: AtomicWaker,
    pub overdrawn: Notify,
}

/// Counts a request as not started, until it is dropped.
pub struct Unstarted(Arc<Tab>);

/// HTTP/2 keeps a connection's streams and queued frames in tables that grow and never shrink. So the most that they have
/// held counts for as long as the connection lasts.
struct Tables {
    streams: usize,
    /// Those among `streams` whose requests have ended. Their last frames wait until the socket has taken them.
    ended: usize,
    frames: usize,
    most_bytes: usize,
    charge: Charge,
}

/// A piece of a response that the socket has yet to take.
struct Piece {
    data: Bytes,
    tab: Arc<Tab>,
    _charge: Charge,
}

/// All that one request holds. It counts until the response has ended, and the request's operations too.
pub struct Bill {
    tab: Arc<Tab>,
    charge: Mutex<Charge>,
    /// The pieces of its body so far. They may all have been queued at once.
    frames: AtomicUsize,
}

impl Tab {
    pub fn new(share: Share) -> Arc<Tab> {
        let tables = Tables { streams: 0, ended: 0, frames: 0, most_bytes: 0, charge: share.open_charge() };
        Arc::new(Tab {
            share,
            tables: Mutex::new(tables),
            requests: AtomicUsize::new(0),
            unstarted: AtomicUsize::new(0),
            reader: AtomicWaker::new(),
            overdrawn: Notify::new(),
        })
    }

    /// Returns how many requests have been taken up so far.
    pub fn requests(&self) -> usize {
        self.requests.load(Relaxed)
    }

    pub fn count_unstarted(self: &Arc<Tab>) -> Unstarted {
        self.unstarted.fetch_add(1, Relaxed);
        Unstarted(self.clone())
    }

    /// Waits until no more requests have yet to start than may be open. Only cancelled ones can make them more.
    pub fn poll_started(&self, cx: &mut Context) -> Poll<()> {
        self.reader.register(cx.waker());
        if self.unstarted.load(Relaxed) > MAX_STREAMS as usize { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Says that the socket has taken everything that could be sent.
    pub fn note_flushed(&self) {
        self.change_tables(|tables| tables.streams -= std::mem::take(&mut tables.ended));
    }

    fn change_tables(&self, change: impl FnOnce(&mut Tables)) {
        let tables = &mut *self.tables.lock().expect("a panic stops the process");
        change(tables);
        let bytes = tables.streams.min(MAX_STREAMS as usize + MAX_CANCELLED) * STREAM_BYTES
            + tables.frames * FRAME_BYTES;
        if bytes > tables.most_bytes {
            self.add(&mut tables.charge, bytes - tables.most_bytes);
            tables.most_bytes = bytes;
        }
    }

    /// Charges for the request's head now, and for its body as that arrives.
    pub fn charge_request(self: &Arc<Tab>, request: Request<Incoming>) -> (Request, Arc<Bill>) {
        let charge = Mutex::new(self.share.open_charge());
        let bill = Arc::new(Bill { tab: self.clone(), charge, frames: AtomicUsize::new(0) });
        self.requests.fetch_add(1, Relaxed);
        self.change_tables(|tables| tables.streams += 1);
        let headers =
            request.headers().iter().map(|(name, value)| ENTRY_BYTES + name.as_str().len() + value.len());
        let path = request.uri().path_and_query().map_or(0, |path| path.as_str().len());
        self.add(&mut bill.charge(), REQUEST_BYTES + path + headers.sum::<usize>());
        let so_far = bill.clone();
        let count = move |data: Bytes| {
            so_far.tab.add(&mut so_far.charge(), ENTRY_BYTES + data.len());
            so_far.frames.fetch_add(1, Relaxed);
            so_far.tab.change_tables(|tables| tables.frames += 1);
            // A slice would keep the connection's whole read buffer.
            Bytes::copy_from_slice(&data)
        };
        (request.map(|body| with_each_piece(Body::new(body), count)), bill)
    }

    fn add(&self, charge: &mut Charge, bytes: usize) {
        if !charge.add(bytes) {
            self.overdrawn.notify_one();
        }
    }
}

impl Bill {
    /// Charges for work that can still be refused, and returns whether the caller has room for it.
    pub fn admit(&self, bytes: usize) -> bool {
        self.charge().admit(bytes)
    }

    /// Each piece of the response counts too, until the socket has taken it.
    pub fn pass_to(self: Arc<Bill>, response: Response) -> Response {
        response.map(|body| {
            with_each_piece(body, move |data| {
                let (tab, mut charge) = (self.tab.clone(), self.tab.share.open_charge());
                tab.add(&mut charge, BUFFER_BYTES + data.len());
                tab.change_tables(|tables| tables.frames += 1);
                Bytes::from_owner(Piece { data, tab, _charge: charge })
            })
        })
    }

    fn charge(&self) -> MutexGuard<'_, Charge> {
        self.charge.lock().expect("a panic stops the process")
    }
}

impl Drop for Bill {
    fn drop(&mut self) {
        self.tab.change_tables(|tables| {
            tables.ended += 1;
            tables.frames -= self.frames.load(Relaxed);
        });
    }
}

impl Drop for Unstarted {
    fn drop(&mut self) {
        if self.0.unstarted.fetch_sub(1, Relaxed) == MAX_STREAMS as usize + 1 {
            self.0.reader.wake();
        }
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.tab.change_tables(|tables| tables.frames -= 1);
    }
}

fn with_each_piece(body: Body, mut each: impl FnMut(Bytes) -> Bytes + Send + 'static) -> Body {
    Body::new(body.map_frame(move |frame| frame.map_data(&mut each)))
}
