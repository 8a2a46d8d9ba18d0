//! An error-correcting code that restores one damaged 32-bit word, and so any one flipped bit, in a block of any size.
//!
//! The code is the two sums of Fletcher's checksum, taken without a modulus. If the word that is `k`-th from the end
//! is off by `e`, the first sum is off by `e` and the second by `k * e`, which gives both the error and its place.
//! Worse damage can pass for that, so the caller must verify a corrected block with a checksum of its own.

/// The length of the code, which takes the last bytes of a block.
pub(crate) const CODE_BYTES: usize = 16;

/// Fills in the code of a block.
pub(crate) fn protect(block: &mut [u8]) {
    let (data, code) = block.split_last_chunk_mut::<CODE_BYTES>().expect("a block has room for its code");
    code.copy_from_slice(sums(data).map(u64::to_le_bytes).as_flattened());
}

/// Returns the block's data with one word corrected, or `None` if the code does not point to one damaged word.
pub(crate) fn correct(block: &[u8]) -> Option<Vec<u8>> {
    let (data, code) = block.split_last_chunk::<CODE_BYTES>()?;
    let (saved, found) = (code.as_chunks().0, sums(data));
    let [error, weighted] = [0, 1].map(|nth| u64::from_le_bytes(saved[nth]).wrapping_sub(found[nth]) as i64);
    let from_end = weighted.checked_div(error).filter(|from_end| from_end * error == weighted)?;
    let words = data.len().div_ceil(4);
    let position = words.checked_sub(usize::try_from(from_end).ok()?).filter(|&position| position < words)?;

    let mut corrected = data.to_vec();
    corrected.resize(4 * words, 0);
    let word = &mut corrected.as_chunks_mut().0[position];
    *word = u32::try_from(i64::from(u32::from_le_bytes(*word)).checked_add(error)?).ok()?.to_le_bytes();
    corrected.truncate(data.len());
    Some(corrected)
}

/// Returns the sum of the words, and the sum of its running totals. The last word is padded with zeros.
fn sums(data: &[u8]) -> [u64; 2] {
    let (words, rest) = data.as_chunks();
    let mut last = [0; 4];
    last[..rest.len()].copy_from_slice(rest);
    let add = |[sum, weighted]: [u64; 2], word: &[u8; 4]| {
        let sum = sum.wrapping_add(u32::from_le_bytes(*word).into());
        [sum, weighted.wrapping_add(sum)]
    };
    let sums = words.iter().fold([0, 0], add);
    if rest.is_empty() { sums } else { add(sums, &last) }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_flipped_bit_is_corrected(data in vec(any::<u8>(), 0..70)) {
            let mut block = [&data[..], &[0; CODE_BYTES]].concat();
            protect(&mut block);
            prop_assert_eq!(correct(&block), None);
            for bit in 0..8 * data.len() {
                let mut flipped = block.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                prop_assert_eq!(correct(&flipped), Some(data.clone()));
            }
        }

        #[test]
        fn no_block_causes_a_panic(block in vec(prop_oneof![Just(0), Just(0x80), Just(0xff), any::<u8>()], 0..30)) {
            correct(&block);
        }
    }
}
