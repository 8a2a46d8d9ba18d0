//! The envelope of every file of a backup: a magic word, the format, the value, and a checksum of all those.

use std::{fmt, io};

use rightlink_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

const MAGIC: &[u8; 8] = b"rlbackup";
/// Backups outlive releases, so a later format is added beside this one and never replaces it. The envelope
/// itself must never change.
const FORMAT: u32 = 1;

#[derive(Debug)]
pub enum Flaw {
    Missing,
    Unreadable(io::Error),
    Damaged,
    /// Intact, but not the file that belongs under this name.
    Swapped,
    /// An intact manifest whose counts of records or bytes overflow when they are added up.
    Overflow,
    /// An intact part whose fences or counts are not those of its entry in the manifest.
    Misdescribed,
    /// Intact, but written by a later release.
    Format(u32),
}

/// The file, and its checksum.
pub fn seal<T: Serialize>(value: &T) -> (Vec<u8>, u128) {
    let mut file = [&MAGIC[..], &FORMAT.to_be_bytes()].concat();
    codec::encode_into(value, &mut file);
    let checksum = xxh3_128(&file);
    file.extend(checksum.to_be_bytes());
    (file, checksum)
}

pub fn unseal<T: DeserializeOwned>(file: &[u8]) -> Result<(T, u128), Flaw> {
    let (contents, checksum) = file.split_last_chunk().ok_or(Flaw::Damaged)?;
    let checksum = u128::from_be_bytes(*checksum);
    // The checksum comes first, so that a flipped bit is not mistaken for a later format.
    let (format, value) = Some(contents)
        .filter(|contents| xxh3_128(contents) == checksum)
        .and_then(|contents| contents.strip_prefix(MAGIC)?.split_first_chunk())
        .ok_or(Flaw::Damaged)?;
    match u32::from_be_bytes(*format) {
        FORMAT => Ok((codec::decode(value).map_err(|_| Flaw::Damaged)?, checksum)),
        other => Err(Flaw::Format(other)),
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Flaw::Missing => write!(f, "is missing"),
            Flaw::Unreadable(error) => write!(f, "cannot be read: {error}"),
            Flaw::Damaged => write!(f, "is damaged or cut short: its checksum does not match"),
            Flaw::Swapped => write!(f, "is not the file that the manifest lists: it was swapped for another"),
            Flaw::Overflow => {
                write!(f, "lists more records or bytes than any backup can hold: it was altered")
            }
            Flaw::Misdescribed => write!(f, "does not hold what the manifest says: the manifest was altered"),
            Flaw::Format(found) => write!(
                f,
                "has format {found}, and this program reads format {FORMAT}. Use the release that wrote it, or a \
                 later one"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_every_cut_and_any_addition_reads_as_damage() {
        let (file, checksum) = seal(&"some records");
        assert_eq!(unseal::<String>(&file).unwrap(), ("some records".into(), checksum));
        let is_damaged = |file: &[u8]| matches!(unseal::<String>(file), Err(Flaw::Damaged));
        for bit in 0..file.len() * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damaged(&flipped) && is_damaged(&file[..bit / 8]), "bit {bit}");
        }
        assert!(is_damaged(&[&file[..], &[0]].concat()));
    }

    #[test]
    fn a_sound_file_of_a_later_format_is_not_damage() {
        let mut file = [&MAGIC[..], &(FORMAT + 1).to_be_bytes()].concat();
        file.extend(xxh3_128(&file).to_be_bytes());
        assert!(matches!(unseal::<String>(&file), Err(Flaw::Format(found)) if found == FORMAT + 1));
    }
}
