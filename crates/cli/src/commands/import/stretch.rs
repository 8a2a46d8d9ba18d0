//! Cutting the input into stretches, and telling which of them can be stored at the same time.

use bytes::Bytes;
use rightlink_tree::{Fences, Key};

use super::parse::{BadLine, Line, Parsed};

/// About what one group takes in a second.
const STRETCH_BYTES: usize = 16 << 20;
/// Roughly what a line takes in memory besides its key and value.
const LINE_BYTES: usize = 100;
/// No stretch has more.
pub const MOST_LINES: usize = STRETCH_BYTES.div_ceil(LINE_BYTES);

pub struct Stretch {
    pub lines: Vec<Line>,
    /// Set if the keys ascend, and all lie above those of earlier stretches. It then has this range to itself.
    pub own_range: Option<Fences>,
    /// What ended the input early.
    pub bad_line: Option<BadLine>,
}

pub fn stretches(input: impl Iterator<Item = Parsed>) -> impl Iterator<Item = Stretch> {
    cut(input, STRETCH_BYTES)
}

fn cut(input: impl Iterator<Item = Parsed>, most_bytes: usize) -> impl Iterator<Item = Stretch> {
    let (mut input, mut highest, mut is_broken) = (input.fuse(), None::<Bytes>, false);
    std::iter::from_fn(move || {
        let before = highest.as_deref().map(Key::after);
        let (mut lines, mut bad_line, mut bytes, mut ascends) = (Vec::new(), None, 0, true);
        while bytes < most_bytes && !is_broken {
            match input.next() {
                Some(Ok(line)) => {
                    bytes += LINE_BYTES + line.key.len() + line.value.len();
                    match highest.as_ref().is_none_or(|highest| *highest < line.key) {
                        true => highest = Some(line.key.clone()),
                        false => ascends = false,
                    }
                    lines.push(line);
                }
                Some(Err(bad)) => (bad_line, is_broken) = (Some(bad), true),
                None => break,
            }
        }
        let own_range = lines.first().zip(lines.last()).filter(|_| ascends).map(|(first, last)| {
            Fences::new(before.as_deref().unwrap_or(&first.key), Some(&Key::after(&last.key)))
        });
        (!lines.is_empty() || bad_line.is_some()).then_some(Stretch { lines, own_range, bad_line })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_has_a_range_of_its_own_only_if_no_earlier_line_can_share_a_key_with_it() {
        let line = |key: u8| Ok(Line { number: 1, key: vec![key].into(), value: Bytes::new() });
        let ranges: Vec<_> =
            cut(b"abcdfedegghi".map(line).into_iter(), 2 * LINE_BYTES).map(|s| s.own_range).collect();
        let range = |from: &str, to: &str| Some(Fences::new(from.as_bytes(), Some(to.as_bytes())));
        assert_eq!(ranges, [range("a", "b\0"), range("b\0", "d\0"), None, None, None, range("g\0", "i\0")]);
    }
}
