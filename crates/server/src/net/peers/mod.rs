//! Connections to other machines: made when there is something to send, and closed when there has long been
//! nothing. They belong to the driver's thread, so a round of replication crosses no other.

mod checksum;
mod dialler;
mod link;
mod peer;
mod segments;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rightlink_protocol::{ClusterId, Format, MachineId, Start};
use rightlink_wire::{Address, Hello, MAX_PEER_FRAME, PeerHello, frame, node_address};
use slab::Slab;

pub use self::dialler::Dialler;
use self::link::{GIVE_UP_AFTER, Link, LinkError, Stage};
use self::peer::Peer;
use crate::net::format::StatedFormat;
use crate::net::listener;
use crate::net::stream::Stream;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::{Caller, Notice};

const READ_BYTES: usize = 256 * 1024;
/// More than a socket holds. Envelopes finish work that was already admitted, and heartbeats queue behind
/// them, so a turn that left some unread while taking new requests would fall further behind each time.
const READS_PER_TURN: usize = 64;
/// Envelopes for a peer that is this far behind are dropped. The protocol sends again what matters.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// Long before that, the machine builds no more answers to that peer's reads.
const CONGESTED_BYTES: usize = 1 << 20;

/// Beyond this many links, those that have been quiet for [`QUIET`] are closed, the longest quiet first.
const WANTED_LINKS: usize = 128;
/// Beyond this many, no link is made, however busy the others are.
const MAX_LINKS: usize = 2048;
const QUIET: Duration = Duration::from_secs(2);
const IDLE: Duration = Duration::from_secs(30);
const SWEEP_EVERY: Duration = Duration::from_millis(500);

/// How this machine introduces itself.
pub struct Me {
    pub cluster: ClusterId,
    pub machine: MachineId,
    pub start: Start,
    /// That of its node.
    pub address: Address,
    /// Where the node's other shards are dialled, whatever has become of the way to that address.
    pub socket: Option<SocketAddr>,
    pub format: StatedFormat,
}

impl Me {
    fn hello_to(&self, peer: MachineId, offers_checksums: bool) -> Hello {
        let hello = self.format.hello(Some(self.cluster));
        let mut peer = PeerHello {
            from: self.machine.0,
            to: peer.0,
            address: self.address.clone(),
            start: self.start.0,
            checksum: None,
        };
        peer.checksum = offers_checksums.then(|| checksum::of_greeting(&peer, hello.format));
        Hello { peer: Some(peer), ..hello }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum PeerEvent {
    /// An envelope, still encoded.
    Frame(MachineId, Bytes),
    /// With the process that was at its other end, if that had introduced itself.
    LinkClosed(MachineId, Option<Start>),
}

pub struct Peers {
    me: Me,
    registry: Registry,
    driver: Mailbox<Notice>,
    /// Only with TLS.
    dialler: Option<Dialler>,
    peers: BTreeMap<MachineId, Peer>,
    links: Slab<Link>,
    /// Peers for which frames are queued, because they have no link.
    wanted: BTreeSet<MachineId>,
    to_read: BTreeSet<usize>,
    to_write: BTreeSet<usize>,
    events: VecDeque<PeerEvent>,
    newest_format_heard: Format,
    next_sweep_at: Instant,
    scratch: Vec<u8>,
}

impl Peers {
    pub fn new(
        now: Instant,
        me: Me,
        registry: Registry,
        driver: Mailbox<Notice>,
        dialler: Option<Dialler>,
    ) -> Peers {
        Peers {
            me,
            registry,
            driver,
            dialler,
            peers: BTreeMap::new(),
            links: Slab::new(),
            wanted: BTreeSet::new(),
            to_read: BTreeSet::new(),
            to_write: BTreeSet::new(),
            events: VecDeque::new(),
            newest_format_heard: Format::OLDEST,
            next_sweep_at: now,
            scratch: vec![0; READ_BYTES],
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        let slot = event.token().0;
        if let Some(link) = self.links.get_mut(slot) {
            link.stream.handle_event(event);
            self.to_read.insert(slot);
            if link.stream.unsent_bytes() > 0 {
                self.to_write.insert(slot);
            }
        }
    }

    /// Returns the newest format that was stated on a link which has brought an envelope.
    pub fn newest_format_heard(&self) -> Format {
        self.newest_format_heard
    }

    /// States at least `format` from now on. Nothing more is sent on the links that were made under an older one, since their
    /// peers may be unable to read it.
    pub fn raise_format(&mut self, now: Instant, format: Format) {
        if self.me.format.get() < format {
            self.me.format.raise(format);
            self.part_all(now);
        }
    }

    /// The listener has checked the format, which may have risen since, and the cluster, if it knew ours by then.
    pub fn handle_caller(&mut self, now: Instant, Caller { stream, cluster, hello, format }: Caller) {
        if let Err(reason) = self.me.format.on_wire().check(format) {
            return listener::refuse(stream, reason);
        }
        let has_checksums = match checksum::is_offered(&hello, format) {
            Ok(is_offered) => is_offered,
            Err(damage) => return listener::refuse(stream, damage.to_string()),
        };
        let (id, wanted) = (MachineId(hello.from), MachineId(hello.to));
        let Me { cluster: ours, machine, .. } = self.me;
        if (cluster, wanted) != (ours, machine) {
            let reason = format!("this is {machine} of cluster {ours}, not {wanted} of cluster {cluster}");
            return listener::refuse(stream, reason);
        }
        let Ok(slot) = Link::answer(now, &self.me, id, Start(hello.start), has_checksums, stream)
            .and_then(|link| self.add(link))
        else {
            return;
        };
        self.links[slot].note_format(format);
        self.peers.entry(id).or_insert_with(|| Peer::new(now, hello.address)).note_success();
        self.to_read.insert(slot);
        self.take_into_use(slot);
    }

    pub fn handle_resolved(&mut self, now: Instant, id: MachineId, found: Option<SocketAddr>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.is_resolving = false;
        peer.socket_address = found.or(peer.socket_address);
        if peer.socket_address.is_none() && peer.links.is_empty() {
            self.lose(now, id, None, io::Error::other("its name does not resolve").into());
        }
    }

    pub fn handle_dialled(&mut self, now: Instant, id: MachineId, result: io::Result<Stream>) {
        let peer = self.peer(id);
        peer.is_with_dialler = false;
        // Its own call may have overtaken ours, which has not greeted and so can be dropped unnoticed.
        if peer.links.is_empty() {
            let link = result.and_then(|stream| Link::dialled(now, id, stream));
            self.begin_link(now, id, link);
            let slot = self.peer(id).dial;
            self.to_read.extend(slot);
        }
    }

    /// Gives each link that has something to say one turn, and hands over what has happened. It does so after each read,
    /// or all that every link has brought would be in memory at once.
    pub fn receive(&mut self, now: Instant, mut handle: impl FnMut(PeerEvent)) {
        for slot in mem::take(&mut self.to_read) {
            let mut result = Ok(());
            for _ in 0..READS_PER_TURN {
                result = self.read(now, slot);
                self.events.drain(..).for_each(&mut handle);
                if result.is_err() || !self.links.get(slot).is_some_and(|link| link.stream.is_readable()) {
                    break;
                }
            }
            self.settle(now, slot, result);
        }
        self.events.drain(..).for_each(handle);
    }

    /// Queues an envelope on the newest link to the process `start` of that machine, or else on the newest of all. A
    /// second process that calls under the machine's number therefore does not take over its traffic.
    pub fn send(
        &mut self,
        now: Instant,
        (to, start): (MachineId, Option<Start>),
        address: Address,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        let peer = self.peers.entry(to).or_insert_with(|| Peer::new(now, address.clone()));
        peer.note_address(address);
        let to_start = peer.links.iter().rfind(|&&slot| self.links[slot].may_reach(start));
        let encode = |out: &mut Vec<u8>| {
            let start = out.len();
            encode(out);
            let bytes = out.len() - start + checksum::BYTES;
            assert!(bytes <= MAX_PEER_FRAME, "an envelope of {bytes} bytes was not sent in pieces");
        };
        if let Some(&slot) = to_start.or(peer.links.last()) {
            self.to_write.insert(slot);
            let link = &mut self.links[slot];
            link.last_used = now;
            if link.unsent_bytes() < MAX_UNSENT_BYTES {
                link.send(encode);
            }
        } else {
            self.wanted.insert(to);
            if peer.queue.len() < MAX_UNSENT_BYTES {
                frame::write(&mut peer.queue, encode);
            }
        }
    }

    /// Writes what the sockets have room for again, and returns the peers that are still far behind.
    pub fn congested(&mut self) -> impl Iterator<Item = MachineId> {
        self.links.iter_mut().filter_map(|(_, link)| {
            let is_behind = |link: &Link| link.unsent_bytes() > CONGESTED_BYTES;
            if is_behind(link) {
                // The next flush meets any error again, and acts on it.
                let _ = link.stream.flush();
            }
            is_behind(link).then_some(link.peer)
        })
    }

    /// Tells `count` what each link has sent and lost since the last sweep, if the next is due. Call it before [`Peers::flush`].
    pub fn count_segments(&mut self, now: Instant, mut count: impl FnMut(MachineId, u32, u32)) {
        if now >= self.next_sweep_at {
            for (_, link) in &mut self.links {
                let (sent, lost) = link.segments.read(link.stream.socket());
                count(link.peer, sent, lost);
            }
        }
    }

    /// Whether the computer of `peer` has stopped acknowledging what is sent to it.
    pub fn is_unacknowledged(&self, peer: MachineId) -> bool {
        self.links
            .iter()
            .any(|(_, link)| link.peer == peer && segments::is_unacknowledged(link.stream.socket()))
    }

    /// Writes and dials, and returns when it next has something to do that no event will announce.
    pub fn flush(&mut self, now: Instant) -> Option<Instant> {
        // This needs no timer of its own: a machine that has links has heartbeats to send.
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_EVERY;
            self.close_unanswered_links(now);
            self.close_idle_links(now);
            // Links that rest on the old certificate would be cut when it expires, and that starts elections.
            if self.dialler.as_mut().is_some_and(Dialler::has_new_credentials) {
                self.part_all(now);
            }
        }
        while let Some(slot) = self.to_write.pop_first() {
            let result = self.links[slot].stream.flush();
            self.settle(now, slot, result.map_err(LinkError::from));
        }
        let wanted: Vec<_> = self.wanted.iter().copied().collect();
        let due = wanted.into_iter().filter_map(|id| self.dial(now, id)).min();
        if self.to_read.is_empty() && self.events.is_empty() { due } else { Some(now) }
    }

    /// Takes the next step towards a link, and returns when the one after is due.
    fn dial(&mut self, now: Instant, id: MachineId) -> Option<Instant> {
        let peer = self.peers.get_mut(&id)?;
        if let Some(slot) = peer.dial {
            let deadline = self.links[slot].born + GIVE_UP_AFTER;
            if now >= deadline {
                self.settle(now, slot, Err(io::Error::from(ErrorKind::TimedOut).into()));
            }
            return Some(deadline);
        }
        if now < peer.next_dial_at {
            return Some(peer.next_dial_at);
        }
        let node = node_address(&peer.address);
        let Some(address) = self.me.socket.filter(|_| *node == *self.me.address).or(peer.socket_address)
        else {
            peer.resolve(id, &self.driver);
            return None;
        };
        if let Some(dialler) = &self.dialler {
            if !mem::replace(&mut peer.is_with_dialler, true) {
                dialler.dial(id, node.into(), address);
            }
            return None;
        }
        let link = TcpStream::connect(address).and_then(|socket| Link::dialled(now, id, Stream::new(socket)));
        self.begin_link(now, id, link);
        Some(now + GIVE_UP_AFTER)
    }

    fn begin_link(&mut self, now: Instant, id: MachineId, link: io::Result<Link>) {
        match link.and_then(|link| self.add(link)) {
            Ok(slot) => self.peer(id).dial = Some(slot),
            Err(error) => self.lose(now, id, None, error.into()),
        }
    }

    fn read(&mut self, now: Instant, slot: usize) -> Result<(), LinkError> {
        let Some(link) = self.links.get_mut(slot) else { return Ok(()) };
        let (id, stage) = (link.peer, link.stage);
        if stage == Stage::Connecting {
            if link.finish_dialling(now, &self.me)? {
                self.peer(id).dial = None;
                self.take_into_use(slot);
            }
            return Ok(());
        }
        link.read(now, &self.me, &mut self.scratch, |frame, format| {
            self.newest_format_heard = self.newest_format_heard.max(format);
            self.events.push_back(PeerEvent::Frame(id, frame))
        })?;
        if link.stage != stage {
            self.to_write.insert(slot);
        }
        if link.is_parting() {
            self.part(now, slot);
        } else if link.stage != stage {
            self.peer(id).note_success();
        }
        Ok(())
    }

    /// Both sides should send on the same link, so that TCP's acknowledgments ride with the answers. That is
    /// the newest, as the older may be dead. But if both dialled at once, each would take the other's, so
    /// then the machine with the lower id keeps its own.
    fn take_into_use(&mut self, slot: usize) {
        let id = self.links[slot].peer;
        if let Some(overtaken) = self.peer(id).dial {
            self.remove(overtaken);
        }
        let peer = self.peers.get_mut(&id).expect("every link has its peer");
        let crossed = peer.links.last().is_some_and(|&ours| self.links[ours].stage == Stage::Greeted);
        let place = if crossed && self.me.machine < id { 0 } else { peer.links.len() };
        peer.links.insert(place, slot);
        self.links[slot].send_all(mem::take(&mut peer.queue));
        self.wanted.remove(&id);
        self.to_write.insert(slot);
    }

    /// Decides what becomes of a link after it was read or written.
    fn settle(&mut self, now: Instant, slot: usize, result: Result<(), LinkError>) {
        let Some(link) = self.links.get(slot) else { return };
        match result {
            Ok(()) if link.has_parted() => drop(self.remove(slot)),
            Ok(()) if link.stream.is_readable() => drop(self.to_read.insert(slot)),
            Ok(()) => {}
            Err(error) => {
                let link = self.remove(slot);
                let others = &self.peers[&link.peer].links;
                let supersedes = |other: &Link| other.born >= link.born && other.may_reach(link.start);
                let is_superseded = others.iter().any(|&other| supersedes(&self.links[other]));
                if !link.is_parting() && !is_superseded {
                    self.lose(now, link.peer, link.start, error);
                }
            }
        }
    }

    /// The newest word on this peer is that it is gone, or with `start`, that this process of it is.
    fn lose(&mut self, now: Instant, id: MachineId, start: Option<Start>, error: LinkError) {
        // If it lives after all, it should not take our closing its older links for our death.
        for slot in self.peer(id).links.clone() {
            if self.links[slot].may_reach(start) {
                self.part(now, slot);
            }
        }
        let peer = self.peers.get_mut(&id).expect("every link has its peer");
        if error.is_ordinary() || mem::replace(&mut peer.is_complained_of, true) {
            tracing::debug!("no link to {id} at {}: {error}", peer.address);
        } else {
            tracing::warn!(event = "no_link", peer = %peer.address, %error, "no link to {id}");
        }
        peer.note_failure(now);
        if peer.socket_address.is_some() {
            // It may have come back under the same name somewhere else.
            peer.resolve(id, &self.driver);
        }
        self.wanted.remove(&id);
        self.events.push_back(PeerEvent::LinkClosed(id, start));
    }

    /// Envelopes may wait for the answer to our greeting. TCP then has nothing to send, and would never notice that the link is dead.
    fn close_unanswered_links(&mut self, now: Instant) {
        let is_overdue = |link: &Link| link.stage == Stage::Greeted && now >= link.greeted_at + GIVE_UP_AFTER;
        let overdue: Vec<_> =
            self.links.iter().filter(|(_, link)| is_overdue(link)).map(|(slot, _)| slot).collect();
        for slot in overdue {
            self.settle(now, slot, Err(io::Error::from(ErrorKind::TimedOut).into()));
        }
    }

    fn close_idle_links(&mut self, now: Instant) {
        let open = self.links.iter().filter(|(_, link)| link.stage != Stage::Connecting);
        let mut by_age: Vec<_> = open.map(|(slot, link)| (link.last_used, slot)).collect();
        by_age.sort_unstable();
        let excess = by_age.len().saturating_sub(WANTED_LINKS);
        for (rank, (last_used, slot)) in by_age.into_iter().enumerate() {
            let patience = if rank < excess { QUIET } else { IDLE };
            if now - last_used < patience {
                break;
            } else if self.links[slot].is_parting() {
                self.remove(slot);
            } else {
                self.part(now, slot);
            }
        }
    }

    fn part_all(&mut self, now: Instant) {
        let slots: Vec<_> = self.peers.values().flat_map(|peer| peer.links.clone()).collect();
        slots.into_iter().for_each(|slot| self.part(now, slot));
    }

    fn part(&mut self, now: Instant, slot: usize) {
        self.links[slot].say_goodbye(now);
        self.peer(self.links[slot].peer).links.retain(|&other| other != slot);
        self.to_write.insert(slot);
    }

    fn add(&mut self, mut link: Link) -> io::Result<usize> {
        if self.links.len() >= MAX_LINKS {
            return Err(io::Error::other("this machine has too many links"));
        }
        link.stream.watch(&self.registry, Token(self.links.vacant_key()))?;
        Ok(self.links.insert(link))
    }

    fn remove(&mut self, slot: usize) -> Link {
        let link = self.links.remove(slot);
        let peer = self.peer(link.peer);
        peer.links.retain(|&other| other != slot);
        peer.dial.take_if(|dial| *dial == slot);
        self.to_read.remove(&slot);
        self.to_write.remove(&slot);
        link
    }

    fn peer(&mut self, id: MachineId) -> &mut Peer {
        self.peers.get_mut(&id).expect("every link has its peer")
    }
}
