//! What a connection's requests and responses hold in memory is charged to its caller, as in the native protocol.
//!
//! HTTP/2 lets one connection leave hundreds of requests half sent, or responses unread. A request can also take far more
//! in memory than on the wire: one byte repeats a header, and ten are an operation of a batch.

use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use rightlink_server::{Charge, Share};
use tokio::sync::Notify;

/// A request's task and stream, and the buffers that gRPC gives it.
const REQUEST_BYTES: usize = 24 * 1024;
/// What it takes to keep one header or one piece of a body, besides its bytes.
const ENTRY_BYTES: usize = 128;
/// Smaller pieces of a response are left to [`REQUEST_BYTES`].
const PETTY_BYTES: usize = 1024;

/// One connection's.
pub struct Tab {
    share: Share,
    pub overdrawn: Notify,
}

/// All that one request holds. It counts until the response has ended, and the request's operations too.
pub struct Bill {
    tab: Arc<Tab>,
    charge: Mutex<Charge>,
}

impl Tab {
    pub fn new(share: Share) -> Arc<Tab> {
        Arc::new(Tab { share, overdrawn: Notify::new() })
    }

    /// Charges for the request's head now, and for its body as that arrives.
    pub fn charge_request(self: &Arc<Tab>, request: Request<Incoming>) -> (Request, Arc<Bill>) {
        let bill = Arc::new(Bill { tab: self.clone(), charge: Mutex::new(self.share.open_charge()) });
        let headers =
            request.headers().iter().map(|(name, value)| ENTRY_BYTES + name.as_str().len() + value.len());
        let path = request.uri().path_and_query().map_or(0, |path| path.as_str().len());
        self.add(&mut bill.charge(), REQUEST_BYTES + path + headers.sum::<usize>());
        let so_far = bill.clone();
        let count = move |data: Bytes| {
            so_far.tab.add(&mut so_far.charge(), ENTRY_BYTES + data.len());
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
                if data.len() < PETTY_BYTES {
                    return data;
                }
                let mut charge = self.tab.share.open_charge();
                self.tab.add(&mut charge, data.len());
                charge.attach_to(data)
            })
        })
    }

    fn charge(&self) -> MutexGuard<'_, Charge> {
        self.charge.lock().expect("a panic stops the process")
    }
}

fn with_each_piece(body: Body, mut each: impl FnMut(Bytes) -> Bytes + Send + 'static) -> Body {
    Body::new(body.map_frame(move |frame| frame.map_data(&mut each)))
}
