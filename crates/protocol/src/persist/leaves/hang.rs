//! Finding out which leaves of a segment, or parts of an ordinary leaf, make its reads hang.
//!
//! A read that hangs never says which keys it was for, and keeps a thread of the disk's. So the leaves are read one at a time
//! from the left until a read hangs, and then from the right. Only those in between are given up.

use rightlink_tree::{Fences, Point};

/// What is known of a page on which a read hangs.
pub struct Hang {
    /// The keys whose leaves have not been read since.
    suspect: Option<Fences>,
    /// How many of the later reads hang too.
    hung_reads: u32,
}

impl Default for Hang {
    fn default() -> Hang {
        Hang { suspect: Some(Fences::all()), hung_reads: 0 }
    }
}

impl Hang {
    /// Returns where the leaf is that should be read next, unless the search is over.
    pub fn next(&self) -> Option<Point<'_>> {
        match (self.suspect.as_ref()?, self.hung_reads) {
            (suspect, 0) => Some(Point::At(&suspect.low)),
            (suspect, 1) => Some(suspect.top()),
            _ => None,
        }
    }

    pub fn suspect(&self) -> Option<&Fences> {
        self.suspect.as_ref()
    }

    /// Notes that the read of this leaf has ended, even if it failed.
    pub fn handle_read(&mut self, leaf: &Fences) {
        if self.next().is_some_and(|point| leaf.covers(point)) {
            self.suspect = self.suspect.take().and_then(|suspect| suspect.without(leaf).next());
        }
    }

    pub fn handle_hung_read(&mut self) {
        if self.next().is_none() {
            // The search has proved wrong, and every further read might cost a thread.
            *self = Hang { hung_reads: 2, ..Hang::default() };
        }
        self.hung_reads += 1;
    }
}
