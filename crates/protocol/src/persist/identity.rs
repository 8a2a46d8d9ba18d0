//! The starts that have written to a disk, by which a mark recognises it.
//!
//! A batch's number alone does not name it: a disk that has gone back uses the lost numbers again. Together with the
//! start that wrote it, it does. So a disk that once fell behind a mark never fits that mark again, however far it
//! goes on, and whether or not the starts in between saw the mark.

use serde::{Deserialize, Serialize};

use crate::Start;
use crate::base::ids::MachineId;
use crate::storage::LogSeq;

/// How many of the latest starts are remembered, besides those that the mark and the watermark name.
const STARTS_KEPT: usize = 64;

/// The latest starts that wrote to this disk, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(Vec<Writer>);

/// One start, and how much of its log this disk has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Writer {
    start: Start,
    /// Its last batch. For the start that is running, the next recovery fills this in.
    last: LogSeq,
}

impl Lineage {
    /// Notes that the batches from here on are this start's. A founder opens its disk twice in one start.
    pub fn push(&mut self, start: Start) {
        if self.0.last().is_none_or(|newest| newest.start != start) {
            self.0.push(Writer { start, last: LogSeq(0) });
        }
    }

    /// Notes that the newest start wrote the batches up to this one.
    pub fn advance(&mut self, last: LogSeq) {
        if let Some(newest) = self.0.last_mut() {
            newest.last = last;
        }
    }

    /// Says whether this start wrote to the disk.
    pub fn contains(&self, start: Start) -> bool {
        self.holds(start, LogSeq(0))
    }

    /// Says whether the disk has all that this start wrote up to that batch.
    pub fn holds(&self, start: Start, batch: LogSeq) -> bool {
        self.0.iter().any(|writer| writer.start == start && writer.last >= batch)
    }

    /// Returns the starts that wrote to the disk after this one, or `None` if this one never did.
    pub fn starts_after(&self, start: Start) -> Option<Vec<Start>> {
        let position = self.0.iter().position(|writer| writer.start == start)?;
        Some(self.0[position + 1..].iter().map(|writer| writer.start).collect())
    }

    /// Forgets the oldest starts, except those that are `marked`.
    pub fn trim(&mut self, marked: &[Start]) {
        let old = self.0.len().saturating_sub(STARTS_KEPT);
        self.0.extract_if(..old, |writer| !marked.contains(&writer.start)).for_each(drop);
    }
}

/// What an older release logged when it stopped while a voter was away, and left with another voter, so that it could
/// return on that one's word alone. It is only decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub(crate) secret: u64,
    pub(crate) holder: MachineId,
    pub(crate) generation: u64,
    pub(crate) needs_watermark: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If it followed itself, any incarnation that it claimed would make its own mark count as stale.
    #[test]
    fn a_start_that_opens_the_disk_twice_is_one_writer() {
        let mut lineage = Lineage::default();
        for batch in [1, 5] {
            lineage.push(Start(7));
            lineage.advance(LogSeq(batch));
        }
        assert!(lineage.holds(Start(7), LogSeq(5)));
        assert_eq!(lineage.starts_after(Start(7)), Some(Vec::new()));
    }
}
