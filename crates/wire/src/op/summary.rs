//! Questions about a range of keys that are answered without its rows.

use bytes::Bytes;
use rightlink_tree::{Fences, High};
use serde::{Deserialize, Serialize};

use super::{Access, Cost, Declaration, Keys, Server};
use crate::{END_OF_SCAN_TIMES, KeyKind, depot_and_time, split_timed, time_bound};

/// Asks about as many of the first keys of a range as one group can in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub from: Bytes,
    /// It is above `from`. `None` is the end of the key space.
    pub to: Option<Bytes>,
    pub wanted: Wanted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// The exact number of records.
    Counts(Grouping),
    /// Keys that cut the range into pieces of about so many bytes, which can be read side by side.
    Cuts { piece_bytes: u32 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryPage {
    /// In the order of their keys. None is zero, and a bucket may go on in the next page.
    pub counts: Vec<(Bucket, u64)>,
    /// These ascend, and lie inside the covered keys.
    pub cuts: Vec<Bytes>,
    /// The first key that the page does not cover. Without one, it covers all that was asked.
    pub end: Option<Bytes>,
}

/// Which records are counted together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grouping {
    #[default]
    Total,
    Depot,
    /// Each hour of each depot, by the times in the keys.
    Hour,
}

/// The records that a count is of. The default stands for all in a total, and otherwise for keys that are no parcel scan's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket {
    pub depot: Option<u32>,
    /// When the hour begins, in microseconds since 1970.
    pub hour: Option<u64>,
}

const HOUR_MICROS: u64 = 3_600_000_000;

impl Summary {
    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "a count",
            keys: Keys::ascending(&self.from, &self.to),
            access: Access::Read,
            cost: Cost::Walk,
            is_load: true,
            server: Server::Leader,
            format: 8,
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        match self.declaration().keys.is_empty_range() {
            true => Err("the end of a summary's range must be above its start".into()),
            false => Ok(()),
        }
    }

    pub fn of(keys: &Fences, wanted: Wanted) -> Summary {
        Summary { from: keys.low.clone().into(), to: keys.high.key().cloned().map(Bytes::from), wanted }
    }

    pub fn keys(&self) -> Fences {
        Fences::new(&self.from, self.to.as_deref())
    }
}

impl Grouping {
    /// Returns the bucket of the record with this key.
    pub fn bucket_of(self, key: &[u8]) -> Bucket {
        KeyKind::of(key)
            .timed()
            .map_or_else(Bucket::default, |(depot, micros, _)| self.bucket_at((depot, micros)))
    }

    /// Returns the bucket of every key in `keys` that is long enough for a scan's, if they all have the same.
    pub fn common_bucket(self, keys: &Fences) -> Option<Bucket> {
        let timed = split_timed(&keys.low);
        let (depot, micros) = depot_and_time(timed.map_or(&[], |(_, low)| low));
        let end = match self {
            Grouping::Total => return Some(Bucket::default()),
            _ if micros >= END_OF_SCAN_TIMES => return None,
            Grouping::Depot => END_OF_SCAN_TIMES,
            Grouping::Hour => (micros - micros % HOUR_MICROS + HOUR_MICROS).min(END_OF_SCAN_TIMES),
        };
        let end = High::from_bound(Some(&[timed?.0, &time_bound(depot, end)].concat()));
        (keys.high <= end).then(|| self.bucket_at((depot, micros)))
    }

    fn bucket_at(self, (depot, micros): (u32, u64)) -> Bucket {
        match self {
            Grouping::Depot => Bucket { depot: Some(depot), hour: None },
            Grouping::Hour if micros < END_OF_SCAN_TIMES => {
                Bucket { depot: Some(depot), hour: Some(micros - micros % HOUR_MICROS) }
            }
            _ => Bucket::default(),
        }
    }
}
