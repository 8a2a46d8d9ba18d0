//! Putting lines in key order, in bounded memory.
//!
//! Lines gather in a run, which another thread sorts and writes to a temporary file when it is full. The runs are then merged.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::thread::{self, JoinHandle};

use rightlink_tree::first_bytes;

use super::stretch::{Entry, Lines};

const RUN_BYTES: usize = 32 << 20;
/// So many runs stay in memory, besides the last. A small input thus needs no temporary file.
const RUNS_IN_MEMORY: usize = 3;
/// This bounds the temporary files. A longer input is sorted and stored in sections.
const MOST_RUNS: usize = 128;
/// So many runs are sorted while the next is read.
const SORTS_AT_ONCE: usize = 2;
const BUFFER_BYTES: usize = 256 << 10;

/// Lines in order. A file that holds them has no name, so nothing is left of it however the import ends.
type SortedRun = Box<dyn BufRead + Send>;

pub struct Sorter {
    run_bytes: usize,
    run: Lines,
    /// The earlier runs, oldest first.
    sorted: Vec<SortedRun>,
    sorting: VecDeque<JoinHandle<io::Result<SortedRun>>>,
}

impl Sorter {
    pub fn new() -> Sorter {
        Sorter { run_bytes: RUN_BYTES, run: Lines::default(), sorted: Vec::new(), sorting: VecDeque::new() }
    }

    pub fn is_full(&self) -> bool {
        self.earlier_runs() >= MOST_RUNS
    }

    fn earlier_runs(&self) -> usize {
        self.sorted.len() + self.sorting.len()
    }

    pub fn push(&mut self, entry: Entry<'_>) -> io::Result<()> {
        self.run.push(entry);
        if self.run.memory() >= self.run_bytes {
            self.await_sorts(SORTS_AT_ONCE - 1)?;
            let sort = if self.earlier_runs() < RUNS_IN_MEMORY { sort_in_memory } else { sort_into_file };
            let run = std::mem::take(&mut self.run);
            self.sorting.push_back(thread::spawn(move || sort(run)));
        }
        Ok(())
    }

    /// Waits until no more than so many sorts are under way.
    fn await_sorts(&mut self, most: usize) -> io::Result<()> {
        for sort in self.sorting.drain(..self.sorting.len().saturating_sub(most)) {
            self.sorted.push(sort.join().expect("sorting does not panic")?);
        }
        Ok(())
    }

    /// Shows `take` the lines in the order of their keys, and those of one key in the order of their numbers. It stops when
    /// that returns false.
    pub fn merge(mut self, mut take: impl FnMut(Entry<'_>) -> bool) -> io::Result<()> {
        let last = sort_in_memory(std::mem::take(&mut self.run))?;
        self.await_sorts(0)?;
        let mut runs = self.sorted;
        runs.push(last);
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

fn sort_in_memory(run: Lines) -> io::Result<SortedRun> {
    let mut bytes = Vec::with_capacity(run.memory());
    write_sorted(&run, &mut bytes)?;
    Ok(Box::new(io::Cursor::new(bytes)))
}

fn sort_into_file(run: Lines) -> io::Result<SortedRun> {
    let mut file = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile()?);
    write_sorted(&run, &mut file)?;
    let mut file = file.into_inner()?;
    file.rewind()?;
    Ok(Box::new(BufReader::with_capacity(BUFFER_BYTES, file)))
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
    head: u128,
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
        self.head = u128::from_be_bytes(first_bytes(&self.key));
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
        assert_eq!(sorter.earlier_runs() > RUNS_IN_MEMORY + 1, is_spilled);
        let take = |entry: Entry<'_>| {
            sorted.push((entry.key.to_vec(), entry.number, entry.value.to_vec()));
            true
        };
        sorter.merge(take).unwrap();
        assert_eq!(sorted, expected);
    }
}
