//! Keys as scripts write them: `7/12` is parcel 12 of depot 7, and `7/1..40` is forty keys. `b2:7/12` is that key in
//! the table of bytes that has the number 2, and `t3:7/12` in a timed table.

use bytes::Bytes;
use rightlink_sim::BANK;
use rightlink_wire::{TableId, TableKind};

use crate::line::{Line, parse};
use crate::{Result, malformed};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScriptKey {
    table: Option<TableId>,
    depot: u32,
    parcel: u32,
}

impl ScriptKey {
    pub fn parse(word: &str) -> Result<ScriptKey> {
        let (table, word) = word.split_once(':').map_or((None, word), |(table, word)| (Some(table), word));
        let (depot, parcel) = word.split_once('/').ok_or_else(|| malformed(format!("`{word}` is no key")))?;
        Ok(ScriptKey {
            table: table.map(parse_table).transpose()?,
            depot: parse(depot)?,
            parcel: parse(parcel)?,
        })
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
        let (own, time) = (ScriptKey { table: None, ..self }.bytes(), first_date + u64::from(self.parcel));
        self.in_table([&own[..4], &time.to_be_bytes(), parcel.as_bytes()].concat())
    }

    fn in_table(self, key: Vec<u8>) -> Bytes {
        self.table.map(|table| table.key(&key).into()).unwrap_or_else(|| key.into())
    }

    /// Padded, so that the bytes sort as the numbers do. Depot 255 lies in the parcel index's range, and those from 200
    /// to 254 are partitions of an atomic table.
    pub fn bytes(self) -> Bytes {
        let prefix: &[u8] = match self.depot {
            255 => &[0xff; 8],
            200..255 => &BANK.prefix(),
            _ => &[],
        };
        self.in_table([prefix, format!("{:02}/{:05}", self.depot, self.parcel).as_bytes()].concat())
    }
}

/// Reads `b2` or `t3`.
pub fn parse_table(word: &str) -> Result<TableId> {
    match word.split_at_checked(1) {
        Some((kind @ ("b" | "t"), number)) => {
            Ok(TableId::new(TableKind { is_timed: kind == "t", is_atomic: false }, parse(number)?))
        }
        _ => Err(malformed(format!("`{word}` is no table"))),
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
