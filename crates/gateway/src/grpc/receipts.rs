//! Receipts as gRPC callers hold them: strings of bytes, which they can keep and join without decoding.

use bytes::{Buf, BufMut, Bytes};
use rightlink_tree::GroupId;
use rightlink_wire::{Receipt, Seen};

use super::proto::Failure;

const RECEIPT_BYTES: usize = 22;

/// Returns the receipts back to back.
pub fn encode(receipts: impl IntoIterator<Item = Receipt>) -> Bytes {
    let receipts = receipts.into_iter();
    let mut bytes = Vec::with_capacity(receipts.size_hint().0 * RECEIPT_BYTES);
    for Receipt { group, hash, index, recovery } in receipts {
        bytes.put_u32(group.0);
        bytes.put_u64(hash);
        bytes.put_u64(index);
        bytes.put_u16(recovery);
    }
    bytes.into()
}

/// Reads the receipts that a caller presents.
pub fn decode(bytes: &[u8]) -> Result<Seen, Failure> {
    let most = Seen::MAX_OF_A_CLIENT;
    if !bytes.len().is_multiple_of(RECEIPT_BYTES) || bytes.len() > most * RECEIPT_BYTES {
        return Err(Failure::invalid(format!(
            "`receipts` has {} bytes, and must be at most {most} receipts of {RECEIPT_BYTES} bytes each",
            bytes.len()
        )));
    }
    let receipts = bytes.chunks(RECEIPT_BYTES).map(|mut bytes| Receipt {
        group: GroupId(bytes.get_u32()),
        hash: bytes.get_u64(),
        index: bytes.get_u64(),
        recovery: bytes.get_u16(),
    });
    Ok(Seen::new(receipts.clone().map(|receipt| receipt.recovery).max().unwrap_or(0), receipts.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_receipts_are_read_back_with_their_highest_recovery() {
        let receipt = |group, recovery| Receipt { group: GroupId(group), hash: 7 << 60, index: 9, recovery };
        let receipts = [receipt(1, 2), receipt(70_000, 1)];
        let joined = receipts.map(|receipt| encode(Some(receipt))).concat();
        assert_eq!(decode(&joined), Ok(Seen::new(2, receipts.into())));
        assert_eq!(decode(&encode(None)), Ok(Seen::default()));
        assert!(decode(&joined[1..]).is_err() && decode(&joined.repeat(9)).is_err());
    }
}
