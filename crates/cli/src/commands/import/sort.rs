//! Putting lines in key order, in bounded memory.
//!
//! Lines gather in a run, which is sorted and written to a temporary file when it is full. The runs are then merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use rightlink_tree::first_bytes;

use super::stretch::{Entry, Lines};

const RUN_BYTES: usize = 128 << 20;
/// This bounds the temporary files. A longer input is sorted and stored in sections.
const MOST_RUNS: usize = 32;
const BUFFER_BYTES: usize = 1 << 20;

pub struct Sorter {
    run_bytes: usize,
    run: Lines,
    /// Each has its lines in order, and has no name, so nothing is left of it however the import ends.
    files: Vec<File>,
}

impl Sorter {
    pub fn new() -> Sorter {
        Sorter { run_bytes: RUN_BYTES, run: Lines::default(), files: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.files.len() >= MOST_RUNS
    }

    pub fn push(&mut self, entry: Entry<'_>) -> io::Result<()> {
        self.run.push(entry);
        if self.run.memory() >= self.run_bytes {
            let mut file = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
            write_sorted(&self.run, &mut file)?;
            let mut file = file.into_inner()?;
            file.rewind()?;
            self.files.push(file);
            self.run.clear();
        }
        Ok(())
    }

    /// Shows `take` the lines in the order of their keys, and those of one key in the order of their numbers. It stops when
    /// that returns false.
    pub fn merge(self, mut take: impl FnMut(Entry<'_>) -> bool) -> io::Result<()> {
        let mut last = Vec::new();
        write_sorted(&self.run, &mut last)?;
        drop(self.run);
        let open = |file| Box::new(BufReader::with_capacity(BUFFER_BYTES, file)) as Box<dyn BufRead>;
        let mut runs: Vec<_> = self.files.into_iter().map(open).collect();
        runs.push(Box::new(io::Cursor::new(last)));
        let mut fronts = BinaryHeap::new();
        for (run, input) in runs.iter_mut().enumerate() {
            let mut front = Front { run, ..Front::default() };
            fronts.extend(front.read(input)?.then_some(Reverse(front)));
        }
        while let Some(mut first) = fronts.peek_mut() {
            let Reverse(front) = &mut *first;
            if !take(Entry { number: front.number, key: &front.key, value: &front.value }) {
                break;
            }
            if !front.read(&mut runs[front.run])? {
                PeekMut::pop(first);
            }
        }
        Ok(())
    }
}

/// Writes each line as its number, the lengths of its key and its value, and those two.
fn write_sorted(run: &Lines, out: &mut impl Write) -> io::Result<()> {
    let head = |(index, entry): (usize, Entry<'_>)| (u128::from_be_bytes(first_bytes(entry.key)), index);
    let mut order: Vec<_> = run.iter().enumerate().map(head).collect();
    // The heads settle most comparisons without a visit to the keys.
    order.sort_unstable_by(|&(head, one), &(other_head, other)| {
        head.cmp(&other_head).then_with(|| (run.get(one).key, one).cmp(&(run.get(other).key, other)))
    });
    for Entry { number, key, value } in order.into_iter().map(|(_, index)| run.get(index)) {
        let lengths = [key, value].map(|bytes| (bytes.len() as u32).to_le_bytes());
        [&number.to_le_bytes(), lengths.as_flattened(), key, value]
            .into_iter()
            .try_for_each(|part| out.write_all(part))?;
    }
    Ok(())
}

/// The next line of one run. Of two with one key, the earlier run's is the earlier.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Front {
    key: Vec<u8>,
    run: usize,
    number: u64,
    value: Vec<u8>,
}

impl Front {
    /// Returns false at the end of the run.
    fn read(&mut self, input: &mut impl BufRead) -> io::Result<bool> {
        if input.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let (mut number, mut lengths) = ([0; 8], [[0; 4]; 2]);
        input.read_exact(&mut number)?;
        input.read_exact(lengths.as_flattened_mut())?;
        self.number = u64::from_le_bytes(number);
        for (bytes, length) in [&mut self.key, &mut self.value].into_iter().zip(lengths) {
            bytes.resize(u32::from_le_bytes(length) as usize, 0);
            input.read_exact(bytes)?;
        }
        Ok(true)
    }
}

#[test]
fn lines_come_out_as_a_stable_sort_would_have_them_whether_or_not_they_fit_in_memory() {
    // Keys that tie in their heads, that are prefixes of each other, and that repeat.
    let key = |number: u64| [vec![b'k'; (number * 7 % 20) as usize], vec![0; (number % 3) as usize]].concat();
    let lines: Vec<_> =
        (1..=500).map(|number| (key(number), number, vec![number as u8; number as usize % 9])).collect();
    let mut expected = lines.clone();
    expected.sort();
    for (run_bytes, is_spilled) in [(usize::MAX, false), (2_000, true)] {
        let (mut sorter, mut sorted) = (Sorter { run_bytes, ..Sorter::new() }, Vec::new());
        lines
            .iter()
            .for_each(|(key, number, value)| sorter.push(Entry { number: *number, key, value }).unwrap());
        assert_eq!(sorter.files.len() > 1, is_spilled);
        let take = |entry: Entry<'_>| {
            sorted.push((entry.key.to_vec(), entry.number, entry.value.to_vec()));
            true
        };
        sorter.merge(take).unwrap();
        assert_eq!(sorted, expected);
    }
}
