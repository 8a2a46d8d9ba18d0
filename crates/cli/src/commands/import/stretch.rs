//! Cutting the input into stretches of ascending keys, and telling which of them can be stored at the same time.
//!
//! An input whose keys ascend goes straight into stretches. Any other is sorted first, which also brings the lines of one key together.

use std::collections::BTreeMap;
use std::io;

use rightlink_tree::{Fences, Key};

use super::parse::{BadLine, Line, Parsed};
use super::sort::Sorter;

/// About what one group takes in a second.
pub const STRETCH_BYTES: usize = 16 << 20;
/// Roughly what a line takes in memory besides its key and value.
const LINE_BYTES: usize = 80;
/// No stretch has more.
pub const MOST_LINES: usize = STRETCH_BYTES.div_ceil(LINE_BYTES);

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub number: u64,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// Lines whose keys and values share one buffer.
#[derive(Default)]
pub struct Lines {
    bytes: Vec<u8>,
    /// Each line's number, and where its key begins, its value begins and its value ends.
    places: Vec<(u64, [u32; 3])>,
}

impl Lines {
    pub fn push(&mut self, Entry { number, key, value }: Entry<'_>) {
        let offsets =
            [0, key.len(), key.len() + value.len()].map(|offset| (self.bytes.len() + offset) as u32);
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.places.push((number, offsets));
    }

    fn pop(&mut self) {
        self.places.pop().inspect(|(_, [start, ..])| self.bytes.truncate(*start as usize));
    }

    pub fn get(&self, index: usize) -> Entry<'_> {
        let (number, offsets) = self.places[index];
        let [start, middle, end] = offsets.map(|offset| offset as usize);
        Entry { number, key: &self.bytes[start..middle], value: &self.bytes[middle..end] }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> {
        (0..self.places.len()).map(|index| self.get(index))
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + LINE_BYTES * self.places.len()
    }
}

/// The lines that replaced an earlier one with the same key and another value.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conflicts {
    pub lines: u64,
    /// The numbers of the first such line, and of the one that it replaced.
    pub first: Option<(u64, u64)>,
}

impl Conflicts {
    pub fn add(&mut self, more: Conflicts) {
        self.lines += more.lines;
        self.first = self.first.into_iter().chain(more.first).min();
    }
}

pub struct Stretch {
    /// There is one at least, and each has a greater key than the one before.
    pub lines: Lines,
    /// By the index of a line, how many earlier ones with its key were left out.
    pub superseded: BTreeMap<usize, u64>,
    /// How many lines have taken the place of one with another value.
    pub conflicts: Conflicts,
    /// It covers the keys, and begins where that of the stretch before ended, unless this one `must_wait`.
    pub range: Fences,
    /// An earlier stretch may have one of its keys, and the later line must win.
    pub must_wait: bool,
    /// Whether the lines, and all before them, are in the input's own order.
    pub is_in_order: bool,
}

/// Passes the stretches to `send`, until that returns false. Returns the line that ended the input early, if one did.
/// It fails if the temporary files do.
pub fn stretches(
    input: impl Iterator<Item = Parsed>,
    ascends: bool,
    send: impl FnMut(Stretch) -> bool,
) -> io::Result<Option<BadLine>> {
    cut(input, ascends, STRETCH_BYTES, send)
}

fn cut(
    input: impl Iterator<Item = Parsed>,
    ascends: bool,
    most_bytes: usize,
    send: impl FnMut(Stretch) -> bool,
) -> io::Result<Option<BadLine>> {
    let mut bad_line = None;
    let mut lines = input.map_while(|line| line.map_err(|bad| bad_line = Some(bad)).ok()).fuse().peekable();
    let (lines_so_far, superseded, conflicts, low) = Default::default();
    let mut cutter = Cutter {
        most_bytes,
        send,
        is_wanted: true,
        is_in_order: true,
        lines: lines_so_far,
        superseded,
        conflicts,
        low,
    };
    // The input may have changed since it was found to ascend.
    while ascends
        && cutter.is_wanted
        && let Some(line) = lines.next_if(|line| cutter.last_key().is_none_or(|last| last < &line.key[..]))
    {
        cutter.push(entry(&line));
    }
    let mut sorter = Sorter::new();
    if lines.peek().is_some() {
        // The unfinished stretch is sorted with the rest, or its few keys would lie among theirs and stop every batch.
        std::mem::take(&mut cutter.lines).iter().try_for_each(|entry| sorter.push(entry))?;
    }
    cutter.finish();
    while cutter.is_wanted && lines.peek().is_some() {
        while !sorter.is_full()
            && let Some(line) = lines.next()
        {
            sorter.push(entry(&line))?;
        }
        (cutter.is_in_order, cutter.low) = (false, None);
        std::mem::replace(&mut sorter, Sorter::new()).merge(|entry| cutter.push(entry))?;
        cutter.finish();
    }
    drop(lines);
    Ok(bad_line)
}

fn entry(line: &Line) -> Entry<'_> {
    Entry { number: line.number, key: &line.key, value: &line.value }
}

/// Makes stretches of lines whose keys never descend.
struct Cutter<S> {
    most_bytes: usize,
    send: S,
    /// Whether every stretch so far has been taken.
    is_wanted: bool,
    is_in_order: bool,
    lines: Lines,
    superseded: BTreeMap<usize, u64>,
    conflicts: Conflicts,
    /// Where the last stretch ended, if the next follows it in key order.
    low: Option<Key>,
}

impl<S: FnMut(Stretch) -> bool> Cutter<S> {
    fn last_key(&self) -> Option<&[u8]> {
        self.lines.iter().next_back().map(|last| last.key)
    }

    /// Returns whether more lines are wanted.
    fn push(&mut self, entry: Entry<'_>) -> bool {
        if self.last_key() == Some(entry.key) {
            let replaced = self.lines.iter().next_back().filter(|earlier| earlier.value != entry.value);
            let first = replaced.map(|earlier| (entry.number, earlier.number));
            self.conflicts.add(Conflicts { lines: first.is_some().into(), first });
            self.lines.pop();
            *self.superseded.entry(self.lines.places.len()).or_default() += 1;
        } else if self.lines.memory() >= self.most_bytes {
            self.finish();
        }
        self.lines.push(entry);
        self.is_wanted
    }

    /// Sends the lines that have gathered.
    fn finish(&mut self) {
        let Some(high) = self.last_key().map(Key::after) else { return };
        let (lines, superseded) = (std::mem::take(&mut self.lines), std::mem::take(&mut self.superseded));
        let low = self.low.replace(high.clone());
        let range = Fences::new(low.as_deref().unwrap_or(lines.get(0).key), Some(&high));
        let stretch = Stretch {
            lines,
            superseded,
            conflicts: std::mem::take(&mut self.conflicts),
            range,
            must_wait: low.is_none(),
            is_in_order: self.is_in_order,
        };
        self.is_wanted = self.is_wanted && (self.send)(stretch);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// Each letter is a line's key. A stretch has two lines, and is shown with its range and their numbers.
    fn shown(keys: &str) -> Vec<String> {
        let line = |(key, number): (u8, u64)| Ok(Line { number, key: vec![key].into(), value: Bytes::new() });
        let mut all = Vec::new();
        let show = |stretch: Stretch| {
            let numbers: Vec<_> = stretch.lines.iter().map(|entry| entry.number).collect();
            let bounds: Vec<_> =
                stretch.range.bounds().map(|key| String::from_utf8_lossy(key).replace('\0', "+")).collect();
            let wait = if stretch.must_wait { "wait, " } else { "" };
            all.push(format!(
                "{wait}{} {numbers:?} -{}",
                bounds.join(".."),
                stretch.superseded.values().sum::<u64>()
            ));
            true
        };
        assert_eq!(cut(keys.bytes().zip(1..).map(line), true, 2 * LINE_BYTES, show).unwrap(), None);
        all
    }

    #[test]
    fn sorted_lines_make_stretches_that_adjoin() {
        assert_eq!(shown("abcde"), ["wait, a..b+ [1, 2] -0", "b+..d+ [3, 4] -0", "d+..e+ [5] -0"]);
    }

    #[test]
    fn other_lines_are_sorted_and_wait_for_those_before_and_only_the_last_of_a_key_stays() {
        assert_eq!(
            shown("abfeaeegf"),
            ["wait, a..b+ [1, 2] -0", "wait, a..e+ [5, 7] -2", "e+..g+ [9, 8] -1"]
        );
    }
}
