//! Telling HTTP and gRPC from the native protocol, since they share a port.

use std::fmt;
use std::net::TcpStream;
use std::sync::Arc;

/// Who serves the connections that speak HTTP or gRPC.
#[derive(Clone)]
pub struct Web(Arc<dyn Fn(TcpStream) + Send + Sync>);

impl Web {
    /// `serve` is given each such socket, non-blocking and unread. The door waits until it returns.
    pub fn new(serve: impl Fn(TcpStream) + Send + Sync + 'static) -> Web {
        Web(Arc::new(serve))
    }

    pub(crate) fn serve(&self, socket: mio::net::TcpStream) {
        self.0(socket.into());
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
