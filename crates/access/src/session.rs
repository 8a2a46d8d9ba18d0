//! TLS on one connection. Whoever has the socket keeps its own buffers and its own way of waiting, and only
//! passes the bytes through here.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::BytesMut;
use rustls::pki_types::CertificateDer;
use rustls::{Connection, HandshakeKind, InvalidMessage, ServerConnection};

use crate::certificate::is_in_date;
use crate::queue_notice::QueueNotice;

/// As it is named in the handshake.
pub(crate) const NATIVE_PROTOCOL: &[u8] = b"rightlink";
/// The most that the other side may send before it has proved who it is. This bounds the memory and the time that
/// a handshake can take, whatever it holds. An honest one needs 1 KiB, or 8 with the longest chain of RSA keys.
const MAX_HANDSHAKE_BYTES: usize = 16 * 1024;

pub struct Session {
    pub(crate) connection: Connection,
    /// That of the [`Credentials`](crate::Credentials) by which the other side's certificate is judged.
    pub(crate) edition: u64,
    /// Those that were trusted when it was dialled.
    pub(crate) authorities: Arc<[CertificateDer<'static>]>,
    /// How much of the owner's outbox is encrypted already.
    sealed: usize,
    /// How much more [`Session::shake_hands`] may read.
    handshake_budget: usize,
    pub(crate) queue_notice: QueueNotice,
}

impl Session {
    /// The first byte of a handshake.
    pub const OPENING: u8 = 0x16;

    pub(crate) fn new(mut connection: Connection, edition: u64) -> Session {
        // The owner bounds its outbox, and all that is sealed goes straight back there.
        connection.set_buffer_limit(None);
        Session {
            connection,
            edition,
            authorities: Arc::default(),
            sealed: 0,
            handshake_budget: MAX_HANDSHAKE_BYTES,
            queue_notice: QueueNotice::Absent,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the machine has said that this handshake must wait for others.
    pub fn was_queued(&self) -> bool {
        self.queue_notice == QueueNotice::Received
    }

    /// Whether the session was resumed on a chain of which some certificate is out of date. Resuming verifies no chain.
    pub(crate) fn has_outlived_chain(&self, now: SystemTime) -> bool {
        let mut chain = self.connection.peer_certificates().unwrap_or_default().iter();
        self.connection.handshake_kind() == Some(HandshakeKind::Resumed)
            && !chain.all(|der| is_in_date(der, now))
    }

    /// Takes the handshake as far as the socket lets it go, and says whether it is over.
    pub fn shake_hands(&mut self, socket: &mut (impl Read + Write)) -> io::Result<bool> {
        while self.is_handshaking() {
            match self.connection.complete_io(&mut Budgeted { socket, budget: &mut self.handshake_budget }) {
                Ok((0, 0)) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.downcast().map_or_else(|error| error, explain)),
            }
        }
        Ok(true)
    }

    /// Decrypts what has arrived, onto the end of `inbox`.
    pub fn open(&mut self, mut arrived: &[u8], inbox: &mut BytesMut) -> io::Result<()> {
        arrived = self.queue_notice.strip(arrived);
        loop {
            self.take_opened(inbox);
            // It takes nothing once the other side has said goodbye.
            if arrived.is_empty() || self.connection.read_tls(&mut arrived)? == 0 {
                return Ok(());
            }
            let was_dialing = self.is_handshaking() && !self.is_answered();
            self.connection.process_new_packets().map_err(explain)?;
            // The ticket is used up, so the next dial verifies the chain. The guard judges the chains of callers.
            if was_dialing && !self.is_handshaking() && self.has_outlived_chain(SystemTime::now()) {
                return Err(explain(rustls::CertificateError::Expired.into()));
            }
        }
    }

    /// Appends what is decrypted already, as the first words may be by the end of the handshake.
    pub fn take_opened(&mut self, inbox: &mut BytesMut) {
        let mut reader = self.connection.reader();
        while let Ok(plain @ [_, ..]) = reader.fill_buf() {
            let len = plain.len();
            inbox.extend_from_slice(plain);
            reader.consume(len);
        }
    }

    /// Encrypts what was appended to `outbox` since the last call, and adds what TLS itself has to say.
    /// It fails once the session has, as after a record that could not be decrypted, and then drops what was appended.
    pub fn seal(&mut self, outbox: &mut Vec<u8>) -> io::Result<()> {
        if outbox.len() > self.sealed {
            let written = self.connection.writer().write_all(&outbox[self.sealed..]);
            outbox.truncate(self.sealed);
            written?;
        }
        while self.connection.wants_write() {
            self.connection.write_tls(outbox).expect("a Vec grows as needed");
        }
        self.sealed = outbox.len();
        Ok(())
    }

    /// The owner has removed so many bytes from the front of its outbox.
    pub fn note_sent(&mut self, bytes: usize) {
        self.sealed -= bytes;
    }

    /// Whether the caller asked for the native protocol, rather than HTTP or gRPC.
    pub fn is_native(&self) -> bool {
        self.connection.alpn_protocol() == Some(NATIVE_PROTOCOL)
    }

    /// Whether the other side is the one that dialled.
    pub(crate) fn is_answered(&self) -> bool {
        matches!(self.connection, Connection::Server(_))
    }

    /// For a library that does its own reading and writing from here on. `None` on the side that dialled.
    pub fn into_answered(self) -> Option<ServerConnection> {
        match self.connection {
            Connection::Server(connection) => Some(connection),
            Connection::Client(_) => None,
        }
    }
}

/// A socket that fails once `budget` bytes have been read from it.
struct Budgeted<'a, S> {
    socket: &'a mut S,
    budget: &'a mut usize,
}

impl<S: Read> Read for Budgeted<'_, S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if *self.budget == 0 {
            let reason = format!("its handshake is longer than {MAX_HANDSHAKE_BYTES} bytes");
            return Err(io::Error::new(ErrorKind::InvalidData, reason));
        }
        let room = buffer.len().min(*self.budget);
        self.socket.read(&mut buffer[..room]).inspect(|len| *self.budget -= len)
    }
}

impl<S: Write> Write for Budgeted<'_, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.socket.write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

fn explain(error: rustls::Error) -> io::Error {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    let reason = match error {
        rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType) => "it does not speak TLS".into(),
        AlertReceived(alert) => format!("it does not accept our certificate or our TLS ({alert:?})"),
        InvalidCertificate(problem) => format!("its certificate cannot be trusted ({problem})"),
        error => error.to_string(),
    };
    io::Error::new(ErrorKind::InvalidData, reason)
}
