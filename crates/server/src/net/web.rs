//! Telling HTTP and gRPC from the native protocol, since they share a port.

use std::fmt;
use std::net::TcpStream;
use std::sync::{Arc, OnceLock};

use rightlink_access::{Pass, Session};
use rightlink_protocol::ClusterId;

use crate::meter::Readings;
use crate::net::listener::{InProcess, Share};
use crate::net::naming::Naming;

/// A connection that speaks HTTP or gRPC.
pub struct WebCaller {
    /// Non-blocking. Nothing has been read from it but the handshake.
    pub socket: TcpStream,
    pub tls: Option<(Session, Arc<Pass>)>,
    /// To be kept for as long as the socket.
    pub share: Share,
    /// The machine's cluster, which is filled in when it enters one.
    pub cluster: Arc<OnceLock<ClusterId>>,
    pub naming: Arc<Naming>,
    /// Connects to the machine or the proxy whose port this caller came to.
    pub in_process: InProcess,
    /// Where to count the requests that are denied, which never reach the machine.
    pub readings: Readings,
}

/// Who serves the connections that speak HTTP or gRPC.
#[derive(Clone)]
pub struct Web(Arc<dyn Fn(WebCaller) + Send + Sync>);

impl Web {
    /// The door waits until `serve` returns.
    pub fn new(serve: impl Fn(WebCaller) + Send + Sync + 'static) -> Web {
        Web(Arc::new(serve))
    }

    pub(crate) fn serve(&self, caller: WebCaller) {
        self.0(caller);
    }
}

impl fmt::Debug for Web {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Web")
    }
}

/// An HTTP method and the preface of HTTP/2 begin with a capital. A greeting begins with the top byte of its
/// length, which is zero.
pub(crate) fn is_web(first_byte: u8) -> bool {
    first_byte.is_ascii_uppercase()
}
