//! Dialling peers with TLS. It has a thread of its own, so that handshakes delay no request, and no flood of
//! callers delays them.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rightlink_access::{Guard, Role, Session};
use rightlink_protocol::MachineId;
use rightlink_wire::Address;

use super::link::GIVE_UP_AFTER;
use crate::net::stream::Stream;
use crate::runtime::mailbox::{EventLoop, Mailbox, Worker};
use crate::runtime::notice::Notice;

pub struct Dialler {
    guard: Arc<Guard>,
    /// It holds at most one for each peer.
    orders: Mailbox<Order>,
    credentials_edition: u64,
    _worker: Worker,
}

type Order = (MachineId, Address, SocketAddr);

struct Dials {
    guard: Arc<Guard>,
    registry: Registry,
    orders: Mailbox<Order>,
    driver: Mailbox<Notice>,
    /// Tokens ascend, so the first is the oldest.
    under_way: BTreeMap<Token, Dial>,
    last_token: Token,
}

struct Dial {
    peer: MachineId,
    socket: TcpStream,
    session: Session,
    deadline: Instant,
}

impl Dialler {
    pub fn start(guard: Arc<Guard>, driver: Mailbox<Notice>) -> io::Result<Dialler> {
        let events = EventLoop::new()?;
        let orders = events.mailbox();
        let mut dials = Dials {
            guard: guard.clone(),
            registry: events.registry()?,
            orders: orders.clone(),
            driver,
            under_way: BTreeMap::new(),
            last_token: Token(0),
        };
        let worker = events.spawn("dialler".to_owned(), move |events| dials.turn(events))?;
        Ok(Dialler { credentials_edition: guard.credentials().edition(), guard, orders, _worker: worker })
    }

    /// A [`Notice::Dialled`] follows. The peer's certificate must be for the host in `address`.
    pub fn dial(&self, peer: MachineId, address: Address, found: SocketAddr) {
        self.orders.post((peer, address, found));
    }

    /// Since this was last asked.
    pub fn has_new_credentials(&mut self) -> bool {
        let edition = self.guard.credentials().edition();
        std::mem::replace(&mut self.credentials_edition, edition) != edition
    }
}

impl Dials {
    fn turn(&mut self, events: &mut EventLoop) {
        let due = self.under_way.values().next().map(|dial| dial.deadline);
        for event in events.wait(due.map(|due| due.saturating_duration_since(Instant::now()))) {
            let Some(mut dial) = self.under_way.remove(&event.token()) else { continue };
            match dial.session.shake_hands(&mut dial.socket) {
                Ok(false) => drop(self.under_way.insert(event.token(), dial)),
                Ok(true) => self.driver.post(Notice::Dialled(dial.peer, self.finish(dial))),
                Err(error) => self.driver.post(Notice::Dialled(dial.peer, Err(error))),
            }
        }
        let (now, mut orders) = (Instant::now(), VecDeque::new());
        self.orders.take_all(&mut orders);
        for (peer, address, found) in orders {
            if let Err(error) = self.begin(now, peer, &address, found) {
                self.driver.post(Notice::Dialled(peer, Err(error)));
            }
        }
        while let Some(oldest) = self.under_way.first_entry().filter(|dial| dial.get().deadline <= now) {
            self.driver.post(Notice::Dialled(oldest.remove().peer, Err(ErrorKind::TimedOut.into())));
        }
    }

    fn begin(&mut self, now: Instant, peer: MachineId, address: &str, found: SocketAddr) -> io::Result<()> {
        let (mut socket, session) = (TcpStream::connect(found)?, self.guard.credentials().dial(address)?);
        socket.set_nodelay(true)?;
        self.last_token.0 += 1;
        self.registry.register(&mut socket, self.last_token, Interest::READABLE | Interest::WRITABLE)?;
        self.under_way.insert(self.last_token, Dial { peer, socket, session, deadline: now + GIVE_UP_AFTER });
        Ok(())
    }

    fn finish(&self, Dial { mut socket, session, .. }: Dial) -> io::Result<Stream> {
        let unfit = |reason| io::Error::new(ErrorKind::InvalidData, reason);
        let pass = self.guard.issue_pass(&session).map_err(|denied| unfit(denied.0))?;
        let pass = pass.filter(|pass| pass.identity().role == Role::Machine);
        let pass = pass.ok_or_else(|| unfit("its certificate is not a machine's".to_owned()))?;
        self.registry.deregister(&mut socket)?;
        Ok(Stream::secure(socket, session, pass))
    }
}
