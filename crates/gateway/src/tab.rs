//! What a connection's requests and responses hold in memory is charged to its caller, as in the native protocol.
//!
//! HTTP/2 lets one connection leave hundreds of large requests half sent, or responses unread.

use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use rightlink_server::Share;
use tokio::sync::Notify;

/// The number of streams bounds what smaller pieces of a response can add up to.
const PETTY_BYTES: usize = 1024;

pub struct Tab {
    held: Mutex<(Share, usize)>,
    pub overdrawn: Notify,
}

/// So many bytes are on the tab until this is dropped.
struct Charge(Arc<Tab>, usize);

pub struct RequestCharge(Arc<Mutex<Charge>>);

struct Charged {
    data: Bytes,
    _charge: Charge,
}

impl Tab {
    pub fn new(share: Share) -> Arc<Tab> {
        Arc::new(Tab { held: Mutex::new((share, 0)), overdrawn: Notify::new() })
    }

    /// What arrives of the request counts until it is answered.
    pub fn charge_request(self: &Arc<Tab>, request: Request<Incoming>) -> (Request, RequestCharge) {
        let charge = Arc::new(Mutex::new(Charge(self.clone(), 0)));
        let so_far = charge.clone();
        let count = move |data: Bytes| {
            lock(&so_far).add(data.len());
            data
        };
        (request.map(|body| with_each_piece(Body::new(body), count)), RequestCharge(charge))
    }

    fn change(&self, by: isize) {
        let (share, bytes) = &mut *lock(&self.held);
        *bytes = bytes.wrapping_add_signed(by);
        if share.note_buffered(*bytes).is_err() {
            self.overdrawn.notify_one();
        }
    }
}

impl RequestCharge {
    /// Each piece of the response counts until the socket has taken it.
    pub fn pass_to(self, response: Response) -> Response {
        let tab = lock(&self.0).0.clone();
        response.map(|body| {
            with_each_piece(body, move |data| {
                if data.len() < PETTY_BYTES {
                    return data;
                }
                let mut charge = Charge(tab.clone(), 0);
                charge.add(data.len());
                Bytes::from_owner(Charged { data, _charge: charge })
            })
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

fn with_each_piece(body: Body, mut each: impl FnMut(Bytes) -> Bytes + Send + 'static) -> Body {
    Body::new(body.map_frame(move |frame| frame.map_data(&mut each)))
}

impl Charge {
    fn add(&mut self, bytes: usize) {
        self.1 += bytes;
        self.0.change(bytes as isize);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.change(-(self.1 as isize));
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
