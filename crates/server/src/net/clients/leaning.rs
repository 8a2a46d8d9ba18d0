//! When a connection should move to the shard that serves its requests.
//!
//! A scanner asks about one depot, and so nearly always one shard. While another shard has its connection, each request
//! and each reply passes between two threads.

use super::connection::Appetite;

/// So many requests in a row are rarely for one shard by chance.
const RUN: u8 = 6;

/// Which shard a connection's latest requests have been for.
#[derive(Default)]
pub struct Leaning {
    shard: usize,
    run: u8,
    /// Such a connection passes whole batches, which costs little. And since it is never idle under load, it could not leave
    /// a shard that had attracted too many.
    is_pipelined: bool,
}

impl Leaning {
    #[inline]
    pub fn note_request(&mut self, shard: usize, appetite: Appetite) {
        self.is_pipelined |= appetite == Appetite::Large;
        self.run =
            if std::mem::replace(&mut self.shard, shard) == shard { self.run.saturating_add(1) } else { 1 };
    }

    /// Returns the shard that should have the connection, if there is one.
    #[inline]
    pub fn shard(&self) -> Option<usize> {
        (self.run >= RUN && !self.is_pipelined).then_some(self.shard)
    }
}
