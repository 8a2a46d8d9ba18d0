//! The first frame each way on every connection.

use bytes::Bytes;

use crate::{Address, FORMAT, Format, Framing, VERSIONS, Versions, WireError, frame, proto};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Of the client protocol: those that the caller speaks, and in the answer the one to be spoken.
    pub versions: Versions,
    /// Only machines state theirs.
    pub format: Option<Format>,
    /// The sender's cluster, unless it does not know yet or is in none.
    pub cluster: Option<u64>,
    /// The client has that id from a machine, and not from its user. Its requests then count as naming no cluster.
    pub is_adopted: bool,
    /// Present between machines, whose later frames are envelopes instead of requests.
    pub peer: Option<PeerHello>,
    /// Why the answering side refuses the connection, which it then closes.
    pub error: Option<String>,
    /// The client takes [reports of progress](crate::Response::progress).
    pub wants_progress: bool,
    /// The shard that operators' requests on this connection are for.
    pub shard: u32,
    /// A client offers [checksums](crate::checksum) for the later frames, or the machine accepts that offer.
    pub has_checksums: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerHello {
    pub from: u32,
    pub to: u32,
    /// Where the sender listens.
    pub address: Address,
    /// Which process of its machine the sender is.
    pub start: u64,
    /// That of the greeting. If both greetings have one, so has every later frame.
    pub checksum: Option<u32>,
}

impl Hello {
    /// A client's greeting.
    pub fn new(cluster: Option<u64>) -> Hello {
        Hello {
            versions: VERSIONS,
            format: None,
            cluster,
            peer: None,
            error: None,
            wants_progress: false,
            is_adopted: false,
            shard: 0,
            has_checksums: false,
        }
    }

    pub fn of_machine(cluster: Option<u64>) -> Hello {
        Hello { format: Some(FORMAT), ..Hello::new(cluster) }
    }

    /// The version to speak with the sender. Both sides may read the error, so it says which is which.
    pub fn version(&self) -> Result<u32, String> {
        let theirs = self.versions;
        VERSIONS.agree(theirs).ok_or_else(|| {
            format!("the client protocol's version {theirs} was offered to a release that speaks {VERSIONS}")
        })
    }

    /// Returns how the frames after this answer are written.
    pub fn framing(&self) -> Framing {
        Framing { has_checksums: self.has_checksums }
    }

    /// Fails unless envelopes and operators' requests can pass between this release and the sender.
    pub fn check_format(&self) -> Result<(), String> {
        FORMAT.check(self.format)
    }

    pub fn encode_frame(&self, out: &mut Vec<u8>) {
        let Hello {
            versions: Versions { oldest, newest: version },
            format,
            cluster,
            peer,
            error,
            wants_progress,
            is_adopted,
            shard,
            has_checksums,
        } = self.clone();
        let oldest_version = Some(oldest).filter(|&oldest| oldest != version);
        let format = format.map(|Format { writes, reads }| proto::Format {
            writes,
            reads_from: reads.oldest,
            reads_to: reads.newest,
        });
        let peer = peer.map(|p| proto::Peer {
            from: p.from,
            to: p.to,
            address: p.address.to_string(),
            start: p.start,
            checksum: p.checksum,
        });
        frame::write_message(
            out,
            &proto::Hello {
                version,
                oldest_version,
                format,
                cluster,
                peer,
                error,
                wants_progress,
                is_adopted,
                shard,
                has_checksums,
            },
        );
    }

    /// Takes any version, so that the caller can say which two differ.
    pub fn decode(payload: Bytes) -> Result<Hello, WireError> {
        let proto::Hello {
            version,
            oldest_version,
            format,
            cluster,
            peer,
            error,
            wants_progress,
            is_adopted,
            shard,
            has_checksums,
        } = frame::read_message(payload)?;
        let versions = Versions { oldest: oldest_version.unwrap_or(version), newest: version };
        let format = format.map(|f| Format {
            writes: f.writes,
            reads: Versions { oldest: f.reads_from, newest: f.reads_to },
        });
        let peer = peer.map(|p| PeerHello {
            from: p.from,
            to: p.to,
            address: p.address.into(),
            start: p.start,
            checksum: p.checksum,
        });
        Ok(Hello { versions, format, cluster, peer, error, wants_progress, is_adopted, shard, has_checksums })
    }
}
