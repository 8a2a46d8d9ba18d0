//! The checksum of a machine's greeting, which also offers [checksums](rightlink_wire::checksum) for the later frames.

use rightlink_protocol::codec;
pub use rightlink_wire::checksum::{BYTES, Damaged, check_length, open, write_frame};
use rightlink_wire::{Format, PeerHello};

/// Returns the checksum of all that a link takes from a greeting. The cluster's id must match anyway.
pub fn of_greeting(hello: &PeerHello, format: Option<Format>) -> u32 {
    let PeerHello { from, to, address, start, checksum: _ } = hello;
    crc32fast::hash(&codec::encode(&(from, to, address, start, format.map(|format| format.writes))))
}

/// Checks a greeting, and says whether it offers checksums.
pub fn is_offered(hello: &PeerHello, format: Option<Format>) -> Result<bool, Damaged> {
    match hello.checksum {
        Some(checksum) if checksum != of_greeting(hello, format) => Err(Damaged),
        checksum => Ok(checksum.is_some()),
    }
}
