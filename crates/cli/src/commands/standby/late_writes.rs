//! `rightlink standby late-writes`
//!
//! The old site's backup goes on after a forced cut-over, so what the new primary lacks is in the links after its point.

use std::fmt::Write;

use rightlink_client::ScanKey;
use rightlink_protocol::roster::Table;
use rightlink_tree::{Fences, Key, Point};
use rightlink_wire::{DEFAULT_TABLE, split_table};

use super::trail::Trail;
use crate::archive::removals::range_set;
use crate::archive::view::Stack;
use crate::archive::{Location, PART_BYTES};
use crate::crew::Crew;
use crate::failure::{Exit, Result};
use crate::notation::{KeyForm, Notation};
use crate::output::{self, count, list, note};
use crate::record::write_json;
use crate::target::Target;
use crate::wall_clock;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Print those of this table. It counts those of the others
    #[arg(long, value_name = "NAME", default_value = DEFAULT_TABLE)]
    table: String,
}

pub fn run(target: &Target, args: Args) -> Result {
    let (root, crew) = (args.location.open()?, &Crew::new(target, 8));
    let mut trail = Trail::open(&root)?;
    let ends = trail.ends()?;
    // The old site may have become a standby since, or the primary again, with the same backup.
    let generations = (1..=trail.describe(&ends)?.0.generation).rev();
    let point = generations.map(|generation| root.promotion(generation)).find_map(Result::transpose);
    let point = point.transpose()?.ok_or_else(|| {
        Exit::BadInput.because("the backup does not say that a standby has taken over. If one has, run `rightlink standby promote` again.")
    })?;
    if !trail.continues(&point) {
        return Err(Exit::Negative.because("the backup has been pruned past the cut-over, so its late writes can no longer be told from the rest."));
    }
    let ends = trail.ends_of_generation(&point, &ends)?;
    let (last, link) = trail.describe(&ends)?;
    let tables = link.tables.map(|tables| tables.catalogue).unwrap_or_default();
    if args.table != DEFAULT_TABLE && tables.named(&args.table).is_none() {
        return Err(Exit::BadInput.because(format!("the backup has no table `{}`.", args.table)));
    }
    let table_of = |key: &[u8]| split_table(key).0.map(|id| tables.get(id).ok_or(())).transpose();
    let name_of = |table: Option<&Table>| table.map_or(DEFAULT_TABLE, |table| &table.name).to_owned();
    let (mut records, mut deleted) = (std::collections::BTreeMap::<String, u64>::new(), Vec::<Fences>::new());
    for (chain, (&taken, &end)) in trail.backup.0.iter().zip(point.links.iter().zip(&ends)) {
        let links = chain.links_between(taken + 1, end, crew)?;
        if links.is_empty() {
            continue;
        }
        let mut erased = range_set(links.iter().flat_map(|link| &link.causes.erased));
        let stack = Stack::without_base(chain, &links, chain.keys.clone(), crew)?;
        for range in stack.ranges_of(PART_BYTES as u64) {
            let mut lines = String::new();
            for (key, value) in stack.read(&range)?.records() {
                // It has been written again since.
                if erased.covers(Point::At(key)) {
                    erased.remove(&Fences::new(key, Some(&Key::after(key))));
                }
                let Ok(table) = table_of(key) else { continue };
                *records.entry(name_of(table)).or_default() += 1;
                if name_of(table) == args.table {
                    let notation = Notation { hex: false, form: KeyForm::of(table.map(Into::into).as_ref()) };
                    write_json(&mut lines, split_table(key).1, value, None, notation);
                }
            }
            output::write(lines.as_bytes())?;
        }
        deleted.extend(erased.iter());
    }
    let mut summary = format!(
        "After {}, cluster {} acknowledged {} and {}.",
        wall_clock::show_exactly(point.complete_to),
        trail.source.cluster,
        count(records.values().sum::<u64>(), "record"),
        count(deleted.len(), "delete"),
    );
    if records.keys().any(|name| *name != args.table) {
        _ = write!(
            summary,
            " By table: {}.",
            list(records.iter().map(|(name, records)| format!("{records} in `{name}`")))
        );
    }
    for keys in &deleted {
        let shown = match (keys.only_key(), table_of(&keys.low)) {
            (Some(key), Ok(Some(table))) => {
                let notation = Notation { hex: false, form: KeyForm::of(Some(&table.into())) };
                format!("{} of the table `{}`", notation.show_key(split_table(key).1), table.name)
            }
            (Some(key), _) => ScanKey::show_key(key),
            (None, _) => ScanKey::show_range(keys),
        };
        _ = write!(summary, "\nDeleted: {shown}");
    }
    note(summary);
    last.closed_in.map(drop).ok_or_else(|| {
        Exit::Negative.because(format!(
            "That may not be all: the backup has the old site's writes only up to {}. If the site runs again, `rightlink backup \
             --incremental` adds the rest.",
            wall_clock::show_exactly(last.complete_to)
        ))
    })
}
