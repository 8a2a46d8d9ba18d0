//! Which machine of which cluster a data directory belongs to, and the file format that says so.
//!
//! The file is a magic word, a format number, the encoded [`Identity`], and a CRC-32 of all those.

use rightlink_protocol::roster::Roster;
use rightlink_protocol::{ClusterId, MachineId, codec};
use rightlink_wire::{Address, FILE_FORMATS};
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"rightlnk";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub machine: MachineId,
    pub address: Address,
    /// The roster with which the machine was admitted, or a later one. The latest is kept with the data.
    pub roster: Roster,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    /// The file is sound, but another version of the program wrote it.
    Format(u32),
}

/// The part of an identity that is also in the name of the data's folder, and so outlives the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub cluster: ClusterId,
    pub machine: MachineId,
}

impl Identity {
    /// `None` if the roster lists no machine at this address.
    pub fn within(roster: Roster, address: &Address) -> Option<Identity> {
        Some(Identity { machine: roster.machine_at(address)?, address: address.clone(), roster })
    }

    pub fn owner(&self) -> Owner {
        Owner { cluster: self.roster.cluster, machine: self.machine }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut file = [&MAGIC[..], &self.roster.format().number().to_be_bytes()].concat();
        codec::encode_into(self, &mut file);
        file.extend(crc32fast::hash(&file).to_be_bytes());
        file
    }

    pub fn decode(file: &[u8]) -> Result<Identity, Unreadable> {
        Identity::decode_with_format(file).map(|(identity, _)| identity)
    }

    /// Also returns the format in which the file was written.
    pub fn decode_with_format(file: &[u8]) -> Result<(Identity, u32), Unreadable> {
        // The checksum comes first, so that a flipped bit is not mistaken for a newer format.
        let (format, body) = file
            .split_last_chunk()
            .filter(|(contents, checksum)| crc32fast::hash(contents) == u32::from_be_bytes(**checksum))
            .and_then(|(contents, _)| contents.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or(Unreadable::Damaged)?;
        match u32::from_be_bytes(*format) {
            // The checksum is right, so a body that cannot be decoded is another build's, and no damage.
            format if FILE_FORMATS.contains(format) => {
                codec::decode(body).map(|identity| (identity, format)).map_err(|_| Unreadable::Format(format))
            }
            other => Err(Unreadable::Format(other)),
        }
    }
}

impl Owner {
    pub fn folder_name(self) -> String {
        format!("data-{}-{}", self.cluster, self.machine)
    }

    pub fn of_folder(name: &str) -> Option<Owner> {
        let (cluster, machine) = name.strip_prefix("data-")?.split_once("-m")?;
        let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
        Some(Owner { cluster, machine: MachineId(machine.parse().ok()?) }).filter(|o| o.folder_name() == name)
    }
}

#[cfg(test)]
mod tests {
    use rightlink_protocol::Start;
    use rightlink_protocol::roster::{Applicant, Settings};
    use rightlink_wire::FORMAT;

    use super::*;

    fn identity() -> Identity {
        let applicant = Applicant { address: "a:1".into(), zone: "east".into(), start: Start(7) };
        let roster = Roster::found(ClusterId(0xabc), Settings::default(), &[applicant]);
        Identity::within(roster, &"a:1".into()).unwrap()
    }

    #[test]
    fn every_flipped_bit_and_every_cut_reads_as_damage() {
        let file = identity().encode();
        assert_eq!(Identity::decode(&file), Ok(identity()));
        for bit in 0..file.len() * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Identity::decode(&flipped), Err(Unreadable::Damaged));
            assert_eq!(Identity::decode(&file[..bit / 8]), Err(Unreadable::Damaged));
        }
    }

    #[test]
    fn a_sound_file_of_another_format_is_not_damage() {
        for format in
            [FILE_FORMATS.oldest - 1, FORMAT.reads.oldest - 1, FORMAT.writes, FORMAT.reads.newest + 1]
        {
            let mut file = [&MAGIC[..], &format.to_be_bytes()].concat();
            file.extend(crc32fast::hash(&file).to_be_bytes());
            assert_eq!(Identity::decode(&file), Err(Unreadable::Format(format)));
        }
    }
}
