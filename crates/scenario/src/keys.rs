//! Keys as scripts write them: `7/12` is parcel 12 of depot 7, and `7/1..40` is forty keys.

use bytes::Bytes;
use rightlink_sim::BANK;

use crate::line::{Line, parse};
use crate::{Result, malformed};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScriptKey {
    depot: u32,
    parcel: u32,
}

impl ScriptKey {
    pub fn parse(word: &str) -> Result<ScriptKey> {
        let (depot, parcel) = word.split_once('/').ok_or_else(|| malformed(format!("`{word}` is no key")))?;
        Ok(ScriptKey { depot: parse(depot)?, parcel: parse(parcel)? })
    }

    /// The rest of the line's words.
    pub fn parse_all(line: &mut Line<'_>) -> Result<Vec<ScriptKey>> {
        let mut keys = Vec::new();
        while let Some(word) = line.word_before(&[]) {
            let (first, last) =
                word.split_once("..").map_or((word, None), |(first, last)| (first, Some(last)));
            let first = ScriptKey::parse(first)?;
            let parcels = first.parcel..=last.map_or(Ok(first.parcel), parse)?;
            keys.extend(parcels.map(|parcel| ScriptKey { parcel, ..first }));
        }
        if keys.is_empty() { Err(malformed("the keys are missing")) } else { Ok(keys) }
    }

    pub fn next(self) -> ScriptKey {
        ScriptKey { parcel: self.parcel + 1, ..self }
    }

    /// Returns the key of a real scan of `parcel`, whose time is this key's number after `first_date`. It lies just before the depot's other keys.
    pub fn scan_of(self, parcel: &str, first_date: u64) -> Bytes {
        [&self.bytes()[..4], &(first_date + u64::from(self.parcel)).to_be_bytes(), parcel.as_bytes()]
            .concat()
            .into()
    }

    /// Padded, so that the bytes sort as the numbers do. Depot 255 lies in the parcel index's range, and those from 200
    /// to 254 are partitions of an atomic table.
    pub fn bytes(self) -> Bytes {
        let prefix: &[u8] = match self.depot {
            255 => &[0xff; 8],
            200..255 => &BANK.prefix(),
            _ => &[],
        };
        [prefix, format!("{:02}/{:05}", self.depot, self.parcel).as_bytes()].concat().into()
    }
}

/// The keys in the order given, with each run of neighbours written as one.
pub fn spell(keys: &[ScriptKey]) -> String {
    let runs = keys.chunk_by(|a, b| a.next() == *b || b.next() == *a).map(|run| {
        let steady = run.is_sorted() || run.iter().rev().is_sorted();
        match run {
            [first, .., last] if steady => format!("{}/{}..{}", first.depot, first.parcel, last.parcel),
            _ => run.iter().map(|key| format!("{}/{}", key.depot, key.parcel)).collect::<Vec<_>>().join(" "),
        }
    });
    runs.collect::<Vec<_>>().join(" ")
}
