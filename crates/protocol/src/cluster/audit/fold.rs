//! Which entries of a shelf are folded, and the summary that they become.
//!
//! The [names](Author::names) of the authors form a tree: a proxy, the proxies behind it, and their callers. A summary belongs
//! to one place in that tree, and stands for all the older entries at or below it. A flood is followed down for as long as it
//! comes under one name. So a caller's flood is folded under that caller, and a proxy that invents names has it folded under its own.

use std::collections::BTreeMap;

use rightlink_tree::Fences;
use rightlink_wire::Author;

use crate::audit::{Act, AuditEntry};

/// So much is folded at once, which pays for going through the shelf. A name with less is not taken for a flood's.
const FOLD_BYTES: usize = 16 << 10;
/// A flood is followed through so many names.
const MAX_DEPTH: usize = 8;

/// Returns a summary of the oldest entries of a shelf's busiest author. The entries come oldest first, each with its weight.
pub fn busiest(mut entries: Vec<(&AuditEntry, usize)>) -> Option<AuditEntry> {
    let mut depth = 1;
    while depth < MAX_DEPTH {
        let mut bytes_by_name = BTreeMap::<&str, usize>::new();
        for (entry, weight) in &entries {
            if let Some(name) = entry.author.names().nth(depth) {
                *bytes_by_name.entry(name).or_default() += weight;
            }
        }
        let floods = bytes_by_name.into_iter().filter(|&(_, bytes)| bytes >= FOLD_BYTES);
        let Some((name, _)) = floods.max_by_key(|&(_, bytes)| bytes) else { break };
        entries.retain(|(entry, _)| entry.author.names().nth(depth) == Some(name));
        depth += 1;
    }
    let names = Vec::from_iter(entries.first()?.0.author.names().take(depth));
    let (name, proxies) = names.split_last()?;
    let author = proxies
        .iter()
        .rev()
        .copied()
        .fold(Author { name: (*name).into(), ..Author::default() }, Author::through);
    let mut bytes = 0;
    let is_enough = |(_, weight): &&(_, usize)| {
        bytes += weight;
        bytes >= FOLD_BYTES
    };
    let (newest, _) = entries.iter().find(is_enough).or(entries.last())?;
    Some(widened(&AuditEntry { author, ..(*newest).clone() }, newest))
}

pub fn is_summary(entry: &AuditEntry) -> bool {
    matches!(entry.act, Act::Summary { .. })
}

/// Says whether the author of `entry` is that of `summary`, or is behind it.
pub fn is_below(entry: &AuditEntry, summary: &AuditEntry) -> bool {
    let mut names = entry.author.names();
    summary.author.names().all(|name| names.next() == Some(name))
}

/// Returns the narrowest summary with the same author that stands for `other` too, which is of the same shelf.
pub fn widened(summary: &AuditEntry, other: &AuditEntry) -> AuditEntry {
    let since =
        |entry: &AuditEntry| if let Act::Summary { since, .. } = entry.act { since } else { entry.time };
    let hull = |(a, b): (&Fences, &Fences)| Fences {
        low: (&a.low).min(&b.low).clone(),
        high: (&a.high).max(&b.high).clone(),
    };
    let (name, keys) = (summary.act.name().into(), summary.act.keys().zip(other.act.keys()).map(hull));
    AuditEntry {
        id: summary.id.max(other.id),
        time: summary.time.max(other.time),
        author: summary.author.clone(),
        request: None,
        act: Act::Summary { name, since: since(summary).min(since(other)), keys },
    }
}
