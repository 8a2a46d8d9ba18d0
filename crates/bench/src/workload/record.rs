//! Keys and values that vouch for themselves, so that a row from any run can be verified without a record
//! of what was written.
//!
//! ```text
//! key     depot (4)  microseconds (8)  nanoseconds (2 letters)  serial (8 letters)  checksum (8 letters)
//! value   edition, masked (8)  noise that follows from the key, the edition and the length
//!         or a scan in JSON: its edition, and fields that follow from the key and the edition
//! ```

use std::time::Duration;

use bytes::Bytes;

pub const KEY_BYTES: usize = 30;
pub const MIN_VALUE_BYTES: usize = 16;
const CHECKSUM_AT: usize = 22;
const JSON_START: &str = "{\"edition\":";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub [u8; KEY_BYTES]);

/// Which write of a key a value comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition(pub u64);

impl Edition {
    pub const ORIGINAL: Edition = Edition(0);
}

impl Key {
    /// The keys of one depot sort by `nanos`, although the key's own time is in microseconds.
    pub fn new(depot: u32, nanos: u64, serial: u32) -> Key {
        const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
        let mut key = [0; KEY_BYTES];
        let fraction = (nanos % 1000) as usize;
        key[..4].copy_from_slice(&depot.to_be_bytes());
        key[4..12].copy_from_slice(&(nanos / 1000).to_be_bytes());
        key[12..14].copy_from_slice(&[DIGITS[fraction / 32], DIGITS[fraction % 32]]);
        key[14..CHECKSUM_AT].copy_from_slice(&letters(serial));
        let checksum = letters(Key(key).hash() as u32);
        key[CHECKSUM_AT..].copy_from_slice(&checksum);
        Key(key)
    }

    /// `None` for a key that no run of the generator made.
    pub fn recognise(bytes: &[u8]) -> Option<Key> {
        Some(Key(bytes.try_into().ok()?)).filter(|key| key.0[CHECKSUM_AT..] == letters(key.hash() as u32))
    }

    /// Since 1970.
    pub fn time(&self) -> Duration {
        Duration::from_micros(u64::from_be_bytes(self.0[4..12].try_into().expect("eight bytes")))
    }

    pub fn to_bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    pub fn value(&self, edition: Edition, len: usize) -> Bytes {
        let mut value = Vec::with_capacity(len.next_multiple_of(8));
        value.extend((self.hash() ^ edition.0).to_le_bytes());
        for word in self.noise(edition, len).take(len.div_ceil(8) - 1) {
            value.extend(word);
        }
        value.truncate(len);
        value.into()
    }

    /// Returns a scan at one of a depot's 48 stations. Its weight, size, chute and postal code are drawn evenly.
    pub fn json_value(&self, edition: Edition) -> Bytes {
        const EVENTS: [&str; 8] =
            ["SORTED", "SORTED", "SORTED", "SORTED", "SORTED", "INDUCTED", "LOADED", "EXCEPTION"];
        const SERVICES: [&str; 8] =
            ["GROUND", "GROUND", "GROUND", "GROUND", "GROUND", "EXPRESS", "EXPRESS", "FREIGHT"];
        const COUNTRIES: [&str; 8] = ["DE", "DE", "DE", "DE", "NL", "FR", "PL", "AT"];
        let draw = |field: u64, below: u64| mix(mix(self.hash(), edition.0), field) % below;
        let (depot, station) = (u32::from_be_bytes(self.0[..4].try_into().expect("four bytes")), draw(0, 48));
        let [event, service, country] =
            [(1, EVENTS), (2, SERVICES), (3, COUNTRIES)].map(|(field, names)| names[draw(field, 8) as usize]);
        let (belt, operator) = (station / 4 + 1, mix(depot.into(), station) % 100_000);
        let (chute, grams, postal_code) = (draw(4, 200), 50 + draw(5, 20_000), draw(6, 100_000));
        let (length, width, height, edition) =
            (10 + draw(7, 70), 10 + draw(8, 40), 2 + draw(9, 38), edition.0);
        let json = format!(
            "{JSON_START}{edition},\"event\":\"{event}\",\"belt\":{belt},\"chute\":{chute},\
             \"scanner\":\"SC-{depot:03}-{station:02}\",\"operator\":\"u{operator:05}\",\"weight_g\":{grams},\
             \"size_cm\":[{length},{width},{height}],\"service\":\"{service}\",\
             \"destination\":\"{country}-{postal_code:05}\"}}"
        );
        json.into()
    }

    /// `None` if no run of the generator gave this key that value.
    pub fn edition_of(&self, value: &[u8]) -> Option<Edition> {
        if let Some(rest) = value.strip_prefix(JSON_START.as_bytes()) {
            let edition = Edition(str::from_utf8(rest).ok()?.split_once(',')?.0.parse().ok()?);
            return (self.json_value(edition) == value).then_some(edition);
        }
        let (masked, rest) = value.split_first_chunk().filter(|_| value.len() >= MIN_VALUE_BYTES)?;
        let edition = Edition(self.hash() ^ u64::from_le_bytes(*masked));
        let mut noise = self.noise(edition, value.len());
        let (words, tail) = rest.as_chunks();
        let whole = words.iter().all(|word| Some(*word) == noise.next());
        (whole && noise.next()?.iter().zip(tail).all(|(a, b)| a == b)).then_some(edition)
    }

    fn noise(&self, edition: Edition, len: usize) -> impl Iterator<Item = [u8; 8]> {
        let seed = mix(mix(self.hash(), edition.0), len as u64);
        (0..).map(move |index| mix(seed, index).to_le_bytes())
    }

    fn hash(&self) -> u64 {
        let word = |at: usize| u64::from_le_bytes(self.0[at..at + 8].try_into().expect("eight bytes"));
        mix(mix(word(0), word(8)), word(CHECKSUM_AT - 8))
    }
}

/// A hash of two numbers, with the finaliser of SplitMix64. It must never change: stored records depend on it.
pub fn mix(seed: u64, number: u64) -> u64 {
    let mut z = seed.wrapping_add(number.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    z ^ (z >> 31)
}

/// A letter from A to P for each four bits.
fn letters(bits: u32) -> [u8; 8] {
    let steps = [(16, 0x0000_FFFF_0000_FFFF), (8, 0x00FF_00FF_00FF_00FF), (4, 0x0F0F_0F0F_0F0F_0F0F)];
    let spread = steps.iter().fold(u64::from(bits), |word, (shift, mask)| (word | word << shift) & mask);
    (spread + u64::from_le_bytes([b'A'; 8])).to_le_bytes()
}

/// `DEPOT/MICROS/PARCEL`, as `rightlink get` takes it.
pub fn show(key: &[u8]) -> String {
    let parts = key.split_first_chunk().and_then(|(depot, rest)| Some((depot, rest.split_first_chunk()?)));
    let Some((depot, (micros, parcel))) = parts else { return key.escape_ascii().to_string() };
    format!("{}/{}/{}", u32::from_be_bytes(*depot), u64::from_be_bytes(*micros), parcel.escape_ascii())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letters_begin_with_the_lowest_bits() {
        assert_eq!([letters(0x7654_3210), letters(0xFEDC_BA98)], [*b"ABCDEFGH", *b"IJKLMNOP"]);
    }
}
