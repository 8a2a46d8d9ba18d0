//! The first frame each way on every connection.

use bytes::Bytes;

use crate::{Address, WireError, frame, proto};

/// The version of the protocol that this build speaks.
pub const VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    pub version: u32,
    /// The sender's cluster, unless it does not know yet or is in none.
    pub cluster: Option<u64>,
    /// Present between machines, whose later frames are envelopes instead of requests.
    pub peer: Option<PeerHello>,
    /// Why the answering side refuses the connection, which it then closes.
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerHello {
    pub from: u32,
    pub to: u32,
    /// Where the sender listens.
    pub address: Address,
}

impl Hello {
    /// A client's greeting, or a machine's answer to one.
    pub fn new(cluster: Option<u64>) -> Hello {
        Hello { version: VERSION, cluster, peer: None, error: None }
    }

    pub fn encode_frame(&self, out: &mut Vec<u8>) {
        let Hello { version, cluster, peer, error } = self.clone();
        let peer = peer.map(|p| proto::Peer { from: p.from, to: p.to, address: p.address.to_string() });
        frame::write_message(out, &proto::Hello { version, cluster, peer, error });
    }

    /// Takes any version, so that the caller can say which two differ.
    pub fn decode(payload: Bytes) -> Result<Hello, WireError> {
        let proto::Hello { version, cluster, peer, error } = frame::read_message(payload)?;
        let peer = peer.map(|p| PeerHello { from: p.from, to: p.to, address: p.address.into() });
        Ok(Hello { version, cluster, peer, error })
    }
}
