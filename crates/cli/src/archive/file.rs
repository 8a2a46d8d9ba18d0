//! The envelope of every file of a backup: a magic word, the format, the value, and a checksum of all those.

use std::{fmt, io};

use rightlink_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use super::Cipher;

const MAGIC: &[u8; 8] = b"rlbackup";
/// Backups outlive releases, so a later format is added beside these and never replaces one. The envelope
/// itself must never change. The first has parts, and the manifest of a backup that cannot be continued.
pub const FULL: u32 = 1;
/// The manifest of a backup that can be continued, its links, and the list of its shares.
pub const CHAIN: u32 = 2;
/// A whole file of another format, encrypted.
const ENCRYPTED: u32 = 3;
/// A whole file of another format, which releases up to `d796e2ab` must refuse. They would restore it without its tables, or prune
/// it and drop what they do not know.
const GUARDED: u32 = 4;
/// No appendix has more fields.
const MOST_LATER_FIELDS: usize = 32;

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
    NeedsKey,
    /// Intact by its checksum, but the key does not open it.
    WrongKey,
    /// A key was given, so a file that anyone could have written is not believed.
    Unencrypted,
}

/// A field of an appendix that is no longer used, and keeps its place.
pub type Unused = Option<Vec<u8>>;

/// A file whose checksum is right, decrypted if need be.
pub struct Unsealed {
    pub format: u32,
    /// That of the file as it is stored.
    pub checksum: u128,
    pub is_guarded: bool,
    file: Vec<u8>,
}

impl Unsealed {
    pub fn decode<T: DeserializeOwned>(&self, format: u32) -> Result<T, Flaw> {
        self.decode_with_appendix(format).map(|(value, ())| value)
    }

    /// Also decodes the appendix, which follows the value. Files of earlier releases have none, and those releases pass over it.
    pub fn decode_with_appendix<T: DeserializeOwned, A: DeserializeOwned>(
        &self,
        format: u32,
    ) -> Result<(T, A), Flaw> {
        let mut rest = Some(self.value()).filter(|_| format == self.format).ok_or(Flaw::Swapped)?;
        let value = codec::decode_next(&mut rest).map_err(|_| Flaw::Damaged)?;
        // The fields that an earlier release did not write read as zeros, which are `None`, `false` and empty lists.
        let appendix = codec::decode(&[rest, &[0; MOST_LATER_FIELDS]].concat());
        Ok((value, appendix.map_err(|_| Flaw::Damaged)?))
    }

    fn value(&self) -> &[u8] {
        &self.file[MAGIC.len() + size_of::<u32>()..self.file.len() - size_of::<u128>()]
    }
}

/// The file, and its checksum.
pub fn seal<T: Serialize>(format: u32, value: &T, cipher: Option<&Cipher>) -> (Vec<u8>, u128) {
    seal_guarded(format, value, false, cipher)
}

/// Does the same, and keeps earlier releases from the file if it [`is_guarded`](GUARDED).
pub fn seal_guarded<T: Serialize>(
    format: u32,
    value: &T,
    is_guarded: bool,
    cipher: Option<&Cipher>,
) -> (Vec<u8>, u128) {
    let (file, checksum) = match wrap(format, |file| codec::encode_into(value, file)) {
        (file, _) if is_guarded => wrap(GUARDED, |outer| outer.extend(file)),
        plain => plain,
    };
    match cipher {
        Some(cipher) => wrap(ENCRYPTED, |outer| outer.extend(cipher.encrypt(file))),
        None => (file, checksum),
    }
}

fn wrap(format: u32, add_value: impl FnOnce(&mut Vec<u8>)) -> (Vec<u8>, u128) {
    let mut file = [&MAGIC[..], &format.to_be_bytes()].concat();
    add_value(&mut file);
    let checksum = xxh3_128(&file);
    file.extend(checksum.to_be_bytes());
    (file, checksum)
}

pub fn unseal(file: Vec<u8>, cipher: Option<&Cipher>) -> Result<Unsealed, Flaw> {
    let outer = unwrap(file)?;
    let plain = match (outer.format, cipher) {
        (ENCRYPTED, Some(cipher)) => {
            let inner = unwrap(cipher.decrypt(outer.value()).ok_or(Flaw::WrongKey)?)?;
            Unsealed { checksum: outer.checksum, ..inner }
        }
        (ENCRYPTED, None) => return Err(Flaw::NeedsKey),
        (_, Some(_)) => return Err(Flaw::Unencrypted),
        (_, None) => outer,
    };
    match plain.format {
        GUARDED => {
            Ok(Unsealed { checksum: plain.checksum, is_guarded: true, ..unwrap(plain.value().into())? })
        }
        _ => Ok(plain),
    }
}

fn unwrap(file: Vec<u8>) -> Result<Unsealed, Flaw> {
    let (contents, checksum) = file.split_last_chunk().ok_or(Flaw::Damaged)?;
    let checksum = u128::from_be_bytes(*checksum);
    // The checksum comes first, so that a flipped bit is not mistaken for a later format.
    let format = Some(contents)
        .filter(|contents| xxh3_128(contents) == checksum)
        .and_then(|contents| contents.strip_prefix(MAGIC)?.first_chunk())
        .ok_or(Flaw::Damaged)?;
    match u32::from_be_bytes(*format) {
        format @ FULL..=GUARDED => Ok(Unsealed { format, checksum, is_guarded: false, file }),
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
                "has format {found}, and this program reads formats up to {GUARDED}. Use the release that wrote it, or a \
                 later one"
            ),
            Flaw::NeedsKey => write!(f, "is encrypted. Give its key with --key-file"),
            Flaw::WrongKey => write!(f, "was encrypted with another key, or has been altered"),
            Flaw::Unencrypted => {
                write!(f, "is not encrypted. If the backup was made without a key, leave out --key-file")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_every_cut_and_any_addition_reads_as_damage() {
        let (file, checksum) = seal(FULL, &"some records", None);
        let sound = unseal(file.clone(), None).unwrap();
        assert_eq!(
            (sound.decode::<String>(FULL).unwrap(), sound.checksum),
            ("some records".into(), checksum)
        );
        let is_damaged = |file: &[u8]| matches!(unseal(file.to_vec(), None), Err(Flaw::Damaged));
        for bit in 0..file.len() * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damaged(&flipped) && is_damaged(&file[..bit / 8]), "bit {bit}");
        }
        assert!(is_damaged(&[&file[..], &[0]].concat()));
    }

    #[test]
    fn a_sound_file_of_a_later_format_is_not_damage() {
        let mut file = [&MAGIC[..], &(GUARDED + 1).to_be_bytes()].concat();
        file.extend(xxh3_128(&file).to_be_bytes());
        assert!(matches!(unseal(file, None), Err(Flaw::Format(found)) if found == GUARDED + 1));
    }
}
