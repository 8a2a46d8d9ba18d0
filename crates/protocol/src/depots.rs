//! A set of depots, as a scanner's role and a retention name them.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Written as `3,17,40-49`. A key is in the depot that its first four bytes name.
///
/// The runs ascend and never touch, so a range of keys that is covered at all is covered by one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depots(Vec<RangeInclusive<u32>>);

impl Depots {
    /// The run of depots that holds this key, if any does.
    pub fn run_around(&self, key: &[u8]) -> Option<&RangeInclusive<u32>> {
        let depot = u32::from_be_bytes(*key.first_chunk()?);
        self.0.iter().find(|run| run.contains(&depot))
    }

    /// The first of these depots that is not below `depot`.
    pub fn first_from(&self, depot: u32) -> Option<u32> {
        self.0.iter().find(|run| depot <= *run.end()).map(|run| depot.max(*run.start()))
    }

    /// How many runs it takes to write them down.
    pub fn runs(&self) -> usize {
        self.0.len()
    }

    /// Whether every key in `[from, to)` is in one of these depots.
    pub fn cover(&self, from: &[u8], to: Option<&[u8]>) -> bool {
        self.run_around(from).is_some_and(|run| match run.end().checked_add(1) {
            Some(next) => to.is_some_and(|to| to <= &next.to_be_bytes()[..]),
            None => true,
        })
    }
}

impl fmt::Display for Depots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |run: &RangeInclusive<u32>| match (run.start(), run.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        f.write_str(&self.0.iter().map(show).collect::<Vec<_>>().join(","))
    }
}

impl FromStr for Depots {
    type Err = String;

    fn from_str(text: &str) -> Result<Depots, String> {
        let parse = |run: &str| {
            let (first, last) = run.split_once('-').unwrap_or((run, run));
            Some((first.parse::<u32>().ok()?, last.parse::<u32>().ok()?))
                .filter(|(first, last)| first <= last)
        };
        let mut given: Vec<_> = (text.split(',').map(parse).collect::<Option<_>>())
            .ok_or_else(|| format!("`{text}` is not a list of depots: write one such as 3,17,40-49"))?;
        given.sort_unstable();
        let mut runs: Vec<RangeInclusive<u32>> = Vec::new();
        for (first, last) in given {
            match runs.last_mut() {
                Some(run) if first <= run.end().saturating_add(1) => {
                    *run = *run.start()..=last.max(*run.end())
                }
                _ => runs.push(first..=last),
            }
        }
        Ok(Depots(runs))
    }
}
