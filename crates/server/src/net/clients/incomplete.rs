//! What the beginning of a request tells, before the rest has arrived.

use rightlink_wire::Framing;
use rightlink_wire::checksum::{Damaged, Passing};

pub const HEADER_BYTES: usize = size_of::<u32>();
/// In protobuf, this byte introduces field 1 as a number.
const ID_TAG: u8 = 0x08;
const LONGEST_NUMBER_BYTES: usize = 10;

/// A request for which there was no room. Its bytes are dropped as they arrive, and it is then refused.
pub struct Skipped {
    /// Absent if the request does not begin with its id.
    id: Option<u64>,
    pub bytes_left: usize,
    check: Option<Passing>,
}

impl Skipped {
    /// `input` is the beginning of a frame, and is still to be dropped.
    pub fn of(input: &[u8], framing: Framing) -> Skipped {
        let (id, check) = (
            input.get(framing.extra_bytes()..).and_then(leading_id),
            Passing::of(input).filter(|_| framing.has_checksums),
        );
        Skipped { id, bytes_left: input.len() + missing_bytes(input), check }
    }

    /// Returns how many of these bytes are the request's, which must now be dropped.
    pub fn pass(&mut self, input: &[u8]) -> usize {
        let own = &input[..input.len().min(self.bytes_left)];
        self.check.iter_mut().for_each(|check| check.pass(own));
        self.bytes_left -= own.len();
        own.len()
    }

    /// Fails if the request was damaged, since the refusal might then name another.
    pub fn into_id(self) -> Result<Option<u64>, Damaged> {
        self.check.map_or(Ok(()), Passing::finish).map(|()| self.id)
    }
}

/// Returns how much the first frame of `input` lacks, or zero if its length has not arrived.
pub fn missing_bytes(input: &[u8]) -> usize {
    let length = input.first_chunk().map(|&header| HEADER_BYTES + u32::from_be_bytes(header) as usize);
    length.map_or(0, |length| length.saturating_sub(input.len()))
}

fn leading_id(input: &[u8]) -> Option<u64> {
    let digits = input.get(HEADER_BYTES..)?.strip_prefix(&[ID_TAG])?;
    let last = digits.iter().take(LONGEST_NUMBER_BYTES).position(|&digit| digit < 0x80)?;
    Some(digits[..=last].iter().rfold(0, |id, &digit| id << 7 | u64::from(digit & 0x7f)))
}

#[cfg(test)]
mod tests {
    use rightlink_wire::{Op, Request};

    use super::*;

    #[test]
    fn the_beginning_of_a_request_tells_its_id_and_length() {
        for id in [0, 1, 127, 128, 300, 1 << 40, u64::MAX] {
            let (op, mut bytes) = (Op::Get { key: vec![0xff; 100].into() }, Vec::new());
            Request {
                id,
                group: None,
                any_replica: true,
                wants_neighbours: false,
                scope: Default::default(),
                time_left: None,
                seen: Default::default(),
                validity: Default::default(),
                caller: None,
                op,
            }
            .encode_frame(&mut bytes);
            let skipped = Skipped::of(&bytes[..20], Framing::default());
            assert_eq!((skipped.id, skipped.bytes_left), ((id > 0).then_some(id), bytes.len()));
        }
    }
}
