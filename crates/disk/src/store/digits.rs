//! Taking the numbers out of text. What is left of similar values is then nearly the same, so zstd finds a few long matches where
//! it found many short ones, and the digits get a code of their own (journal/compression.md).

/// This stands for each run of digits.
const PLACEHOLDER: u8 = b'0';
/// This is added to the last digit of each run.
const LAST: u8 = 0x80;

/// Returns `text` with a placeholder for each run of digits, and those digits.
pub fn split(text: &[u8]) -> [Vec<u8>; 2] {
    let (mut rest, mut digits) = (Vec::with_capacity(text.len()), Vec::with_capacity(text.len() / 4));
    for run in text.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()) {
        match run {
            [first @ .., last] if last.is_ascii_digit() => {
                rest.push(PLACEHOLDER);
                digits.extend(first.iter().copied().chain([last + LAST]));
            }
            _ => rest.extend_from_slice(run),
        }
    }
    [rest, digits]
}

/// Undoes [`split`]. Returns `None` if the two do not fit together.
pub fn join(rest: &[u8], digits: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut from, mut digits) = (Vec::with_capacity(rest.len() + digits.len()), 0, digits.iter());
    for place in memchr::memchr_iter(PLACEHOLDER, rest) {
        text.extend_from_slice(&rest[from..place]);
        digits.by_ref().inspect(|&digit| text.push(digit & !LAST)).find(|&&digit| digit >= LAST)?;
        from = place + 1;
    }
    text.extend_from_slice(&rest[from..]);
    digits.next().is_none().then_some(text)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_come_back_as_they_were(text in vec(prop_oneof![b'0'..=b'9', any::<u8>()], 0..40)) {
            let [rest, digits] = split(&text);
            prop_assert_eq!(join(&rest, &digits), Some(text));
            prop_assert_eq!(join(&[&rest[..], b"0"].concat(), &digits), None);
        }
    }
}
