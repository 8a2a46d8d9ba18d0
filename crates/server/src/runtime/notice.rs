//! What other threads tell the driver, apart from clients' requests.

use std::io;
use std::net::SocketAddr;

use rightlink_protocol::roster::Roster;
use rightlink_protocol::storage::DiskEvent;
use rightlink_protocol::{ClusterId, MachineId};
use rightlink_wire::{Address, PeerHello};

use crate::ServerError;
use crate::net::stream::Stream;
use crate::runtime::shards::{Order, ShardState};

/// Each answers something that the driver asked for, or holds an open file, so they cannot pile up.
pub enum Notice {
    Disk(DiskEvent),
    Caller(Caller),
    /// A peer's name was looked up, with or without success.
    Resolved(MachineId, Option<SocketAddr>),
    /// A connection to a peer has come through its handshake, or has not.
    Dialled(MachineId, io::Result<Stream>),
    /// A member of a cluster answered this waiting machine with a roster that lists it.
    Admitted(Box<Roster>),
    /// The roster of a seed that a restarted machine has asked.
    SeedRoster(Box<Roster>),
    /// A seed has given its roster, or is in another cluster.
    SeedAnswered(Address),
    /// To the first shard: the further one with this number has changed its state.
    Shard(usize, ShardState),
    /// From the first shard to a further one.
    Order(Order),
    Failed(ServerError),
    Stop,
}

/// A machine that has connected, and whose greeting is still to be answered.
pub struct Caller {
    pub stream: Stream,
    pub cluster: ClusterId,
    pub hello: PeerHello,
    pub format: Option<rightlink_wire::Format>,
}

impl Caller {
    /// Whether the two calls are between the same two shards.
    pub fn is_repeated_by(&self, later: &Caller) -> bool {
        let (one, other) = (&self.hello, &later.hello);
        (&one.address, one.from, one.to) == (&other.address, other.from, other.to)
    }
}
