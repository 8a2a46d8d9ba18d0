//! What a backup says of itself.

use std::fmt;
use std::time::{Duration, SystemTime};

use rightlink_census::ranges::show_all;
use rightlink_protocol::ClusterId;
use rightlink_protocol::roster::Catalogue;
use rightlink_tree::{Fences, High, Key, Revision};
use serde::{Deserialize, Serialize};

use super::removals::{Exceptions, Reported, Watch};
use super::revocations::Revocations;
use super::tables::Tables;
use crate::output::count;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub origin: Origin,
    /// In key order. `None` until the backup is finished. A partial backup's parts have [`gaps`], which are
    /// exactly the keys that it left out. A release that knows no partial backups refuses such a manifest.
    pub parts: Option<Vec<Entry>>,
    /// A backup of a cluster in format 7, or of the records that a merge has replaced, lacks this, and its manifest is of the first format.
    #[serde(skip)]
    pub start: Option<Start>,
    /// Only a finished backup has these. They end the file's appendix.
    #[serde(skip)]
    pub tables: Option<Tables>,
}

/// What it takes to continue a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    /// All keys, or those of one share.
    pub keys: Fences,
    /// The place in the change feed before the backup read anything. In a finished one, it is past the deletes that the parts show.
    pub cursor: Vec<u8>,
    /// When this manifest was written.
    pub ended: SystemTime,
    /// The id of the division of which it is a share. This field and the rest are the file's appendix.
    #[serde(skip)]
    pub division: Option<u128>,
    #[serde(skip)]
    pub watch: Option<Watch>,
    #[serde(skip)]
    pub reported: Option<Reported>,
    /// Whether a later run finished the copy than began it. That run then owes the backup an increment.
    #[serde(skip)]
    pub is_resumed: bool,
    #[serde(skip)]
    pub exceptions: Option<Exceptions>,
    #[serde(skip)]
    pub revocations: Revocations,
    /// A machine's remains list the deletes that they know of, each with its revision.
    #[serde(skip)]
    pub deletes: Vec<(Fences, Revision)>,
}

impl Start {
    /// Returns that of a backup which begins at this time.
    pub fn new(keys: Fences, cursor: Vec<u8>, began: SystemTime, division: Option<u128>) -> Start {
        Start {
            keys,
            cursor,
            ended: began,
            division,
            watch: None,
            reported: None,
            is_resumed: false,
            exceptions: None,
            revocations: Revocations::default(),
            deletes: Vec::new(),
        }
    }
}

impl Manifest {
    /// Returns the keys that the backup is to cover.
    pub fn keys(&self) -> Fences {
        self.start.as_ref().map_or_else(Fences::all, |start| start.keys.clone())
    }

    pub fn division(&self) -> Option<u128> {
        self.start.as_ref()?.division
    }

    /// Whether the parts' counts of records, or of bytes, add up to more than a `u64` holds.
    pub(super) fn overflows(&self) -> bool {
        let total =
            |count: fn(&Entry) -> u64| self.parts.iter().flatten().map(count).try_fold(0, u64::checked_add);
        total(|part| part.records).is_none() || total(|part| part.bytes).is_none()
    }
}

/// Every part repeats it, so that one from another backup is never taken for work already done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: ClusterId,
    /// By the clock of the computer that ran the command, before it read anything.
    pub began: SystemTime,
    /// The cluster's setting at that time.
    pub retention: Option<Duration>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub fences: Fences,
    pub records: u64,
    /// Of keys and values, before compression.
    pub bytes: u64,
    pub checksum: u128,
}

/// The keys that none of `parts` covers. They must be in key order.
fn gaps(parts: &[Entry]) -> Vec<Fences> {
    let (mut gaps, mut reached) = (Vec::new(), High::Key(Key::first()));
    for Entry { fences, .. } in parts {
        gaps.extend(reached.key().map(|low| Fences::new(low, Some(&fences.low))));
        reached = reached.max(fences.high.clone());
    }
    gaps.extend(reached.key().map(|low| Fences::new(low, None)));
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// Returns those of `keys` that none of `parts` covers.
pub fn gaps_within(parts: &[Entry], keys: &Fences) -> Vec<Fences> {
    gaps(parts).iter().filter_map(|gap| gap.intersect(keys)).collect()
}

/// Lists the keys that a partial backup leaves out, as the end of a sentence. `None` for a whole backup.
pub fn describe_gaps(gaps: &[Fences], tables: Option<&Tables>) -> Option<String> {
    let shown = show_all(gaps, tables.map_or(&Catalogue::default(), |tables| &tables.catalogue));
    let lines: Vec<_> = shown.iter().map(|gap| format!("\n  {gap}")).collect();
    (!lines.is_empty()).then(|| format!("leaves out {}:{}", count(lines.len(), "range"), lines.concat()))
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "backup of cluster {} that began at {}", self.cluster, show_time(self.began))
    }
}

pub fn show_time(time: SystemTime) -> String {
    // The format has four digits for the year, and fails beyond them.
    let year_10000 = SystemTime::UNIX_EPOCH + Duration::from_secs(253_402_300_800);
    match (SystemTime::UNIX_EPOCH..year_10000).contains(&time) {
        true => humantime::format_rfc3339_seconds(time).to_string(),
        false => "an impossible date".into(),
    }
}

#[test]
fn a_date_that_cannot_be_written_is_called_impossible() {
    let began = SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 40);
    assert!(Origin { cluster: ClusterId(1), began, retention: None }.to_string().contains("impossible date"));
}

#[test]
fn gaps_are_found_before_between_and_after() {
    let fences = |low: &str, high: Option<&str>| Fences::new(low.as_bytes(), high.map(str::as_bytes));
    let part = |low, high| Entry { fences: fences(low, high), records: 0, bytes: 0, checksum: 0 };
    assert_eq!(gaps(&[]), [Fences::all()]);
    assert_eq!(gaps(&[part("", Some("c")), part("c", None)]), []);
    assert_eq!(
        gaps(&[part("\0", Some("c")), part("c\0", Some("e"))]),
        [fences("", Some("\0")), fences("c", Some("c\0")), fences("e", None)]
    );
}
