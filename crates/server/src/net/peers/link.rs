//! One connection between two machines, which carries envelopes both ways.
//!
//! The protocol reads a closed connection as a dead process and starts an election. So a link that is closed
//! only because it is not needed ends differently: each side sends an empty frame, its goodbye, and reads on
//! until it has the other's. No envelope is lost that way, and nobody is alarmed.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use rightlink_protocol::{Format, MachineId, Start};
use rightlink_wire::{Hello, MAX_PEER_FRAME, WireError, frame};
use rustix::io::fcntl_dupfd_cloexec;
use socket2::SockRef;

use super::Me;
use super::checksum::{self, Damaged};
use super::segments::SegmentCounter;
use crate::net::stream::{Input, Stream};

/// TCP doubles its wait after each loss, so a connection that outlived a long partition would stay silent
/// long after it. We give up after this long and dial afresh, which keeps every wait to a second or less.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// Linux closes the sockets of a dead process from the highest number down, and takes 50 ms for 3,000. The links
/// are the oldest, so the election would begin only when every client had been cut off. A second number, above
/// those of the clients, puts a link first.
const ABOVE_CLIENTS: Range<i32> = 16_000..16_128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Connecting,
    /// We dialled and greeted. Under TLS, envelopes follow our greeting without waiting for the answer.
    Greeted,
    Open,
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Network(#[from] io::Error),
    #[error("it closed the connection")]
    Closed,
    #[error("it refused the connection: {0}")]
    Refused(String),
    #[error("another machine answered at its address")]
    Impostor,
    #[error("{0}")]
    Garbage(#[from] WireError),
    #[error("{0}")]
    Damaged(#[from] Damaged),
}

impl LinkError {
    /// Whether a machine that is down or cut off explains it. What TLS objects to comes as invalid data.
    pub fn is_ordinary(&self) -> bool {
        match self {
            LinkError::Network(error) => error.kind() != ErrorKind::InvalidData,
            other => matches!(other, LinkError::Closed),
        }
    }
}

/// Whether the frames that follow the greetings have [checksums](checksum).
enum Checksums {
    /// TLS has its own, or the peer's release knows none.
    Off,
    /// These frames wait for the answer to our offer.
    Offered(Vec<u8>),
    On,
}

impl Checksums {
    fn agreed(is_on: bool) -> Checksums {
        if is_on { Checksums::On } else { Checksums::Off }
    }
}

pub struct Link {
    pub peer: MachineId,
    /// The process at the other end, once it has greeted.
    pub start: Option<Start>,
    /// The format that it has stated.
    format: Format,
    pub stream: Stream,
    pub stage: Stage,
    checksums: Checksums,
    pub born: Instant,
    /// When our greeting was sent, if we dialled.
    pub greeted_at: Instant,
    pub last_used: Instant,
    pub segments: SegmentCounter,
    said_goodbye: bool,
    heard_goodbye: bool,
    /// Absent if those numbers are taken, or the process may not open that many files.
    _high_number: Option<OwnedFd>,
}

impl Link {
    pub fn dialled(now: Instant, peer: MachineId, stream: Stream) -> io::Result<Link> {
        let checksums = if stream.pass().is_some() { Checksums::Off } else { Checksums::Offered(Vec::new()) };
        Link::new(now, peer, stream, Stage::Connecting, checksums)
    }

    pub fn answer(
        now: Instant,
        me: &Me,
        peer: MachineId,
        start: Start,
        has_checksums: bool,
        mut stream: Stream,
    ) -> io::Result<Link> {
        me.hello_to(peer, has_checksums).encode_frame(stream.output());
        Ok(Link {
            start: Some(start),
            ..Link::new(now, peer, stream, Stage::Open, Checksums::agreed(has_checksums))?
        })
    }

    fn new(
        now: Instant,
        peer: MachineId,
        stream: Stream,
        stage: Stage,
        checksums: Checksums,
    ) -> io::Result<Link> {
        stream.socket().set_nodelay(true)?;
        SockRef::from(stream.socket()).set_tcp_user_timeout(Some(GIVE_UP_AFTER))?;
        let _high_number = fcntl_dupfd_cloexec(stream.socket(), ABOVE_CLIENTS.start)
            .ok()
            .filter(|number| ABOVE_CLIENTS.contains(&number.as_raw_fd()));
        Ok(Link {
            peer,
            start: None,
            format: Format::OLDEST,
            stream,
            stage,
            checksums,
            born: now,
            greeted_at: now,
            last_used: now,
            segments: SegmentCounter::default(),
            said_goodbye: false,
            heard_goodbye: false,
            _high_number,
        })
    }

    /// Sends our greeting if the dial has got through, and says whether it has.
    pub fn finish_dialling(&mut self, now: Instant, me: &Me) -> Result<bool, LinkError> {
        if let Some(error) = self.stream.socket().take_error()? {
            return Err(error.into());
        }
        match self.stream.socket().peer_addr() {
            Ok(_) => {
                let offers_checksums = matches!(self.checksums, Checksums::Offered(_));
                me.hello_to(self.peer, offers_checksums).encode_frame(self.stream.output());
                (self.stage, self.greeted_at) = (Stage::Greeted, now);
                Ok(true)
            }
            Err(error) if error.kind() == ErrorKind::NotConnected => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads once, and delivers every envelope that is whole, with its sender's format.
    pub fn read(
        &mut self,
        now: Instant,
        me: &Me,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Bytes, Format),
    ) -> Result<(), LinkError> {
        // What came with the greeting may have waited since before this machine knew who is revoked.
        if self.stream.pass().is_some_and(|pass| pass.check().is_err()) {
            return Err(LinkError::Closed);
        }
        let input = self.stream.fill(scratch);
        // Even after an error: frames may have come in with the greeting.
        while let Some(frame) = self.stream.next_frame(MAX_PEER_FRAME)? {
            self.last_used = now;
            let frame = if self.has_checksums() { checksum::open(frame)? } else { frame };
            if self.stage == Stage::Greeted {
                self.take_answer(me, frame)?;
            } else if frame.is_empty() {
                self.heard_goodbye = true;
                self.say_goodbye(now);
            } else {
                deliver(frame, self.format);
            }
        }
        if self.has_checksums() {
            checksum::check_length(self.stream.input())?;
        }
        if input? == Input::Ended { Err(LinkError::Closed) } else { Ok(()) }
    }

    fn take_answer(&mut self, me: &Me, frame: Bytes) -> Result<(), LinkError> {
        let hello = Hello::decode(frame)?;
        if let Some(reason) = hello.error {
            return Err(LinkError::Refused(reason));
        }
        me.format.on_wire().check(hello.format).map_err(LinkError::Refused)?;
        self.note_format(hello.format);
        let peer = hello.peer.filter(|peer| peer.from == self.peer.0 && hello.cluster == Some(me.cluster.0));
        let peer = peer.ok_or(LinkError::Impostor)?;
        let agreed = Checksums::agreed(checksum::is_offered(&peer, hello.format)?);
        self.start = Some(Start(peer.start));
        self.stage = Stage::Open;
        if let Checksums::Offered(frames) = std::mem::replace(&mut self.checksums, agreed) {
            self.send_all(frames);
        }
        Ok(())
    }

    fn has_checksums(&self) -> bool {
        matches!(self.checksums, Checksums::On)
    }

    /// Queues a frame whose payload is whatever `payload` appends.
    pub fn send(&mut self, payload: impl FnOnce(&mut Vec<u8>)) {
        match &mut self.checksums {
            Checksums::Off => frame::write(self.stream.output(), payload),
            Checksums::Offered(frames) => frame::write(frames, payload),
            Checksums::On => checksum::write_frame(self.stream.output(), payload),
        }
    }

    /// Queues frames that were written without checksums.
    pub fn send_all(&mut self, frames: Vec<u8>) {
        let mut frames = BytesMut::from(Bytes::from(frames));
        while let Some(payload) = frame::split(&mut frames, MAX_PEER_FRAME).expect("this machine wrote them")
        {
            self.send(|out| out.extend_from_slice(&payload));
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        let waiting = if let Checksums::Offered(frames) = &self.checksums { frames.len() } else { 0 };
        waiting + self.stream.unsent_bytes()
    }

    /// Takes the format from the peer's greeting, which has been checked.
    pub fn note_format(&mut self, stated: Option<rightlink_wire::Format>) {
        self.format =
            stated.and_then(|stated| Format::numbered(stated.writes)).expect("this release reads it");
    }

    /// Whether the process at the other end may be `start`. It may if either is unknown.
    pub fn may_reach(&self, start: Option<Start>) -> bool {
        self.start.zip(start).is_none_or(|(ours, wanted)| ours == wanted)
    }

    pub fn say_goodbye(&mut self, now: Instant) {
        if !self.said_goodbye {
            self.send(|_| {});
            self.said_goodbye = true;
            self.last_used = now;
        }
    }

    /// Nothing more may be sent on it.
    pub fn is_parting(&self) -> bool {
        self.said_goodbye
    }

    pub fn has_parted(&self) -> bool {
        self.heard_goodbye && self.stream.unsent_bytes() == 0
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::thread;

    use rightlink_access::{Authority, Credentials, Guard, Identity, Role};
    use rightlink_protocol::ClusterId;

    use super::*;

    #[test]
    fn envelopes_that_came_before_the_list_of_revoked_names_are_not_delivered() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let [own, stolen] = ["own", "stolen"].map(|name| {
            let identity = Identity { name: name.into(), role: Role::Machine };
            let files = authority.issue(&identity, &["127.0.0.1".into()], Authority::USUAL_LIFE).unwrap();
            Credentials::load(&files).unwrap()
        });
        let (guard, listener) = (Guard::new(own), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let me = Me {
            cluster: ClusterId(1),
            machine: MachineId(1),
            start: Start(1),
            address: (*address).into(),
            socket: None,
            format: Default::default(),
        };
        let thief = thread::spawn(move || {
            let (mut socket, mut session) =
                (TcpStream::connect(&address).unwrap(), stolen.dial(&address).unwrap());
            assert!(session.shake_hands(&mut socket).unwrap());
            let mut bytes = Vec::new();
            frame::write(&mut bytes, |out| out.extend(b"an envelope"));
            session.seal(&mut bytes).unwrap();
            socket.write_all(&bytes).and_then(|()| socket.shutdown(Shutdown::Write)).map(|()| socket).unwrap()
        });
        let (mut socket, mut session) = (listener.accept().unwrap().0, guard.credentials().answer().unwrap());
        assert!(session.shake_hands(&mut socket).unwrap());
        let _open = thief.join().unwrap();
        let pass = guard.issue_pass(&session).unwrap().unwrap();
        let mut stream = Stream::secure(mio::net::TcpStream::from_std(socket), session, pass);
        // The door reads the greeting, and with it whatever follows. This socket blocks until that has come.
        let (now, mut scratch) = (Instant::now(), [0; 4096]);
        stream.fill(&mut scratch).unwrap();

        guard.set_revoked(&["stolen".to_owned()].into());
        let mut link = Link::answer(now, &me, MachineId(2), Start(2), false, stream).unwrap();
        assert!(link.read(now, &me, &mut scratch, |frame, _| panic!("it delivered {frame:?}")).is_err());
    }
}
