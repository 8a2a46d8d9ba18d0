//! Telling a caller that its handshake waits in a queue.
//!
//! The kernel accepts connections for a frozen process too, so only a word from the process tells a dial that is worth
//! waiting for from one that is not. That word must cost no cryptography. It is a `change_cipher_spec` record, which
//! has no meaning in TLS 1.3. Libraries may reject one before the `ServerHello`, so a caller has to ask for it.

/// A caller asks for the notice by offering this among its protocols. It is never chosen.
pub(crate) const REQUEST: &[u8] = b"rightlink-queue";
const NOTICE: &[u8] = &[0x14, 3, 3, 0, 1, 1];

/// Returns the notice for a caller whose first bytes are these, if it has asked for one.
pub fn queue_notice_for(client_hello: &[u8]) -> Option<&'static [u8]> {
    let is_request = |bytes: &[u8]| usize::from(bytes[0]) == REQUEST.len() && bytes[1..] == *REQUEST;
    // The native protocol's name comes just before it, which tells it from a host of the same name.
    let native = crate::session::NATIVE_PROTOCOL;
    let mut places = client_hello.windows(native.len() + 1 + REQUEST.len());
    places.any(|bytes| bytes.strip_prefix(native).is_some_and(is_request)).then_some(NOTICE)
}

/// What a caller has read of the notice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueueNotice {
    /// It was not asked for, or something else came first.
    Absent,
    Expected {
        bytes_read: usize,
    },
    Received,
}

impl QueueNotice {
    /// Returns what has `arrived` without the notice.
    pub fn strip<'a>(&mut self, mut arrived: &'a [u8]) -> &'a [u8] {
        while let (QueueNotice::Expected { bytes_read }, [byte, rest @ ..]) = (*self, arrived) {
            (*self, arrived) = match bytes_read + 1 {
                _ if *byte != NOTICE[bytes_read] => (QueueNotice::Absent, arrived),
                bytes_read if bytes_read < NOTICE.len() => (QueueNotice::Expected { bytes_read }, rest),
                _ => (QueueNotice::Received, rest),
            };
        }
        arrived
    }
}
