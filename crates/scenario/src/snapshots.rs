//! The commands for snapshots, which a script knows by names of its own.

use std::time::Duration;

use rightlink_protocol::client::Error;
use rightlink_tree::Fences;
use rightlink_wire::{
    AtSnapshot, Grouping, Op, Outcome, Reason, Scan, Snapshot, SnapshotWish, Snapshots, Summary, Wanted,
};

use crate::keys::ScriptKey;
use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, malformed};

impl Stage {
    /// `snapshot NAME [KEYS] keep-s= [=> with gaps]`
    pub fn open_snapshot(&mut self, line: &mut Line<'_>) -> Result<String> {
        let (name, keep) = (line.word()?, Duration::from_secs(line.option_or("keep-s", 3600)?));
        let request = Snapshots::of(&keys_of(line)?, SnapshotWish::Open(keep));
        let seen = match self.call(Op::Snapshots(Box::new(request)))?.result {
            Ok(Outcome::Snapshots(mut opened)) => {
                let snapshot = opened.remove(0).snapshot;
                let seen = if snapshot.gaps.is_empty() { "whole" } else { "with gaps" };
                self.snapshots.insert(name.into(), snapshot);
                seen
            }
            _ => "refused",
        };
        demand(seen.into(), line.expectation().unwrap_or("whole"))
    }

    pub fn release_snapshot(&mut self, line: &mut Line<'_>) -> Result<()> {
        let Snapshot { id, keys, .. } = self.snapshot(line)?;
        let request = Snapshots::of(&keys, SnapshotWish::Keep(id, Duration::ZERO));
        match self.call(Op::Snapshots(Box::new(request)))?.result {
            Ok(Outcome::Snapshots(released)) if released.len() == 1 => Ok(()),
            other => Err(Flop::Unmet(format!("the release gave {other:?}"))),
        }
    }

    /// `read NAME [KEYS] => N records, M changed`. It scans both ways, counts, looks each key up and lists the differences. The
    /// history judges every answer.
    pub fn read_snapshot(&mut self, line: &mut Line<'_>) -> Result<String> {
        let (snapshot, keys) = (self.snapshot(line)?.id, keys_of(line)?);
        let scan = |reverse, max_rows| Op::Scan(Scan { reverse, max_rows, ..Scan::of(&keys) });
        let count = Op::Summary(Box::new(Summary::of(&keys, Wanted::Counts(Grouping::Total))));
        let mut reads =
            vec![(scan(false, 0), true), (count, false), (scan(true, 3), false), (scan(false, 0), false)];
        let (mut records, mut changed) = (0, 0);
        let seen = loop {
            let Some((mut op, wants_differences)) = reads.pop() else {
                break format!("{records} records, {changed} changed");
            };
            let read = AtSnapshot { snapshot, op: op.clone(), wants_differences };
            match (self.call(Op::AtSnapshot(Box::new(read)))?.result, &mut op) {
                (Ok(Outcome::Page(page)), Op::Scan(scan)) => {
                    changed += page.rows.len() * usize::from(wants_differences);
                    let rows = page.rows.iter().filter(|_| scan.reverse);
                    reads.extend(rows.map(|(key, _)| (Op::Lookup { key: key.to_vec().into() }, false)));
                    if let Some(cursor) = page.cursor {
                        scan.resume(cursor);
                        reads.push((op, wants_differences));
                    }
                }
                (Ok(Outcome::Summary(page)), Op::Summary(summary)) => {
                    records += page.counts.iter().map(|(_, count)| count).sum::<u64>();
                    if let Some(end) = page.end {
                        summary.from = end;
                        reads.push((op, false));
                    }
                }
                (Ok(_), _) => {}
                (Err(Error::Invalid(why)), _) if why.reason == Reason::SnapshotTooOld => {
                    break "too old".into();
                }
                (Err(Error::Invalid(why)), _) if why.reason == Reason::SnapshotGap => break "a gap".into(),
                (Err(_), _) => break "refused".into(),
            }
        };
        demand(seen, line.expectation().ok_or_else(|| malformed("`read` needs an expectation"))?)
    }

    fn snapshot(&self, line: &mut Line<'_>) -> Result<Snapshot> {
        let name = line.word()?;
        self.snapshots.get(name).cloned().ok_or_else(|| malformed(format!("there is no snapshot `{name}`")))
    }
}

/// Returns the keys from the first of `7/1..40` to its last, or with no such word all.
fn keys_of(line: &mut Line<'_>) -> Result<Fences> {
    let Some(word) = line.word_before(&[]) else { return Ok(Fences::all()) };
    let keys = ScriptKey::parse_all(&mut Line::new(word))?;
    Ok(Fences::new(&keys[0].bytes(), Some(&keys[keys.len() - 1].next().bytes())))
}

fn demand(seen: String, expected: &str) -> Result<String> {
    if seen == expected { Ok(seen) } else { Err(Flop::Unmet(format!("the snapshot gave `{seen}`"))) }
}
