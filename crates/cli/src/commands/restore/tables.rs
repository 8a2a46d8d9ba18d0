//! Which of the cluster's tables takes which of the backup's records. Tables go by name, and may have other numbers here.
//!
//! Their [identities](rightlink_protocol::roster::TableIdentity) tell a table that was restored from one that was made again.

use std::collections::BTreeSet;

use rightlink_client::{Client, Selection};
use rightlink_protocol::admin::Setting;
use rightlink_protocol::roster::{Catalogue, Roster, Table, TableChange};
use rightlink_protocol::{ClusterId, Depots, Format};
use rightlink_tree::{Fences, Key, RangeSet};
use rightlink_wire::{TABLE_PREFIX_BYTES, TableId, TableKind, is_reserved, reserved_keys, rows_with};

use super::changes::Changes;
use super::merge::{is_own, listed_at_risk};
use crate::archive::faults::keys_of_tables_after;
use crate::archive::view::View;
use crate::archive::{Entry, Origin, Part};
use crate::commands::set::{self, retention};
use crate::commands::upgrade::reserved::{KEYS_NAMED, name_keys};
use crate::failure::{Exit, Result};
use crate::notation::show_stored_key;
use crate::output::{count, note};
use crate::target::Target;

/// Where the records of a backup belong in a cluster.
pub struct Placement<'a> {
    /// The backup's, unless it is of an earlier format.
    saved: Option<Catalogue>,
    /// The cluster's, likewise.
    own: Option<Catalogue>,
    /// The table for the backup's reserved keys that are of no table. They keep all their bytes there.
    for_strays: Option<&'a str>,
    /// The backup's tables that are left out.
    forgone: BTreeSet<TableId>,
    /// The backup's tables whose names a recovery has lost.
    unnamed: Vec<Table>,
    /// The backup's cluster, and whether that is this one or the one from which it was forked.
    pub cluster: ClusterId,
    pub is_own: bool,
    keeps_identities: bool,
}

/// What some keys of the backup are.
enum Source<'a> {
    /// They are the same keys in the cluster.
    Default,
    Table(&'a Table),
    Dropped,
    Stray,
}

impl<'a> Placement<'a> {
    pub fn new(
        saved: Option<Catalogue>,
        origin: Origin,
        roster: &Roster,
        for_strays: Option<&'a str>,
    ) -> Placement<'a> {
        Placement {
            saved,
            own: (roster.format() >= Format::V10).then(|| roster.tables().clone()),
            for_strays,
            forgone: BTreeSet::new(),
            unnamed: Vec::new(),
            cluster: origin.cluster,
            is_own: is_own(origin, roster),
            keeps_identities: roster.format() >= Format::V11,
        }
    }

    /// Finds the tables of which the backup has only records, since its cluster's catalogue had lost them.
    pub fn find_unnamed(&mut self, view: &View) -> Result {
        let overlooked = Vec::from_iter(self.saved.iter().flat_map(Catalogue::overlooked_keys));
        let mut ids = BTreeSet::new();
        for range in view.ranges() {
            for keys in overlooked.iter().filter_map(|keys| keys.intersect(&range)) {
                ids.extend(view.read(&keys)?.records().filter_map(|(key, _)| TableId::of(key)));
            }
        }
        for &id in &ids {
            let listed = self.own.as_ref().and_then(|own| own.get(id)).filter(|_| self.is_own);
            let mut table = listed.cloned().unwrap_or_else(|| Table::unnamed(id));
            match self.for_strays {
                Some(name) if ids.len() == 1 => table.name = name.into(),
                Some(name) => table.name = format!("{name}-{}", id.number()),
                None if listed.is_some() => {}
                None => note(format!(
                    "The backup has records of a table whose name a recovery has lost. They go into the table `{}`, unless \
                     --reserved-into names another.",
                    table.name
                )),
            }
            table.retention = None;
            self.unnamed.push(table);
        }
        Ok(())
    }

    fn saved_tables(&self) -> impl Iterator<Item = &Table> {
        self.saved.iter().flat_map(Catalogue::iter).chain(&self.unnamed)
    }

    /// Returns the ids under which the cluster has dropped this table of the backup's.
    pub fn dropped_as(&self, table: &Table) -> impl Iterator<Item = TableId> {
        let (id, identity) = (table.id, table.identity(self.cluster));
        self.own.iter().flat_map(move |own| {
            own.dropped_as(identity).chain(Some(id).filter(|&id| self.is_own && own.has_dropped(id)))
        })
    }

    /// Whether the backup shows that this table of the cluster's was dropped.
    pub fn backup_has_dropped(&self, table: &Table) -> bool {
        self.is_own && self.saved.as_ref().is_some_and(|saved| saved.has_dropped(table.id))
    }

    /// Returns the keys of the tables that only the backup has dropped, unless one has made way for another of its name.
    pub fn dropped_in_backup(&self) -> RangeSet {
        let (Some(saved), Some(own), true) = (&self.saved, &self.own, self.is_own) else {
            return RangeSet::default();
        };
        let mut keys = saved.dropped_keys();
        let namesakes = self.saved_tables().filter_map(|table| Some(own.named(&table.name)?.id.keys()));
        own.dropped_keys().iter().chain(namesakes).for_each(|range| keys.remove(&range));
        keys
    }

    /// Returns the cluster's tables that may be copies of one which a recovery has lost and the backup has dropped. A merge makes such
    /// a copy before format 11, and the backup does not have the names of dropped tables.
    pub fn possible_copies_of_dropped(&self) -> impl Iterator<Item = &Table> {
        let dropped = self.dropped_in_backup();
        let overlooked = self.own.iter().flat_map(Catalogue::overlooked_keys);
        let lost = overlooked.filter(|keys| dropped.overlapping(keys).next().is_some());
        let first = lost.filter_map(|keys| Some(TableId::of(&keys.low)?.number())).min();
        self.own.iter().flat_map(Catalogue::iter).filter(move |own| {
            first.is_some_and(|first| first < own.id.number())
                && own.is_at_birthplace()
                && !self.backup_has_dropped(own)
                && self.saved_tables().all(|saved| saved.name != own.name)
        })
    }

    /// Returns the backup's table of one piece, and the cluster's that takes its records.
    pub fn tables_of(&self, keys: &Fences) -> Option<(&Table, &Table)> {
        let Source::Table(saved) = self.source(keys) else { return None };
        Some((saved, self.own.as_ref()?.named(&saved.name)?))
    }

    /// Leaves out the tables that this cluster has dropped, if a recovery put their keys at risk. A drop is a later delete of them all.
    pub fn keep_drops(&mut self, keys: &Fences, roster: &Roster) {
        let at_risk = listed_at_risk(roster);
        let stays_dropped = |table: &&Table| {
            let is_back = |own: &Table| own.identity(roster.cluster) == table.identity(self.cluster);
            self.dropped_as(table).any(|id| at_risk.overlapping(&id.keys()).next().is_some())
                && !roster.tables().named(&table.name).is_some_and(is_back)
        };
        let leave_out = |Table { name, id, .. }: &Table| {
            note(format!(
                "The table `{name}` has been dropped since the backup, and is left out. --table {name} brings it back."
            ));
            *id
        };
        self.forgone = self.tables_among(keys).into_iter().filter(stays_dropped).map(leave_out).collect();
    }

    /// Returns the keys at which a range must be cut, so that each piece has one place.
    pub fn cuts(&self) -> BTreeSet<Key> {
        // A piece that begins with a dropped number must not run on over those that nobody has dropped.
        let unknown = self
            .saved
            .iter()
            .flat_map(|it| it.overlooked_keys().chain(keys_of_tables_after(it.last_number())));
        let listed = self.saved_tables().map(|table| table.id.keys()).chain(unknown);
        let dropped = self.saved.iter().flat_map(|saved| Vec::from_iter(saved.dropped_keys().iter()));
        let ranges = listed.chain(dropped).chain([reserved_keys()]);
        ranges.flat_map(|keys| Vec::from_iter(keys.bounds().cloned())).collect()
    }

    fn source(&self, keys: &Fences) -> Source<'_> {
        match (&self.saved, TableId::of(&keys.low)) {
            _ if !is_reserved(&keys.low) => Source::Default,
            (None, _) if self.own.is_none() => Source::Default,
            (Some(saved), Some(id)) if saved.has_dropped(id) || self.forgone.contains(&id) => Source::Dropped,
            (Some(_), Some(id)) => {
                self.saved_tables().find(|it| it.id == id).map_or(Source::Stray, Source::Table)
            }
            _ => Source::Stray,
        }
    }

    /// Returns how many of the keys' first bytes go, and the table whose prefix replaces them, if the cluster has that table.
    fn destination(&self, keys: &Fences) -> Option<(usize, Option<TableId>)> {
        let id = |name: &str| Some(self.own.as_ref()?.named(name)?.id);
        match self.source(keys) {
            Source::Default => Some((0, None)),
            Source::Table(table) => Some((TABLE_PREFIX_BYTES, Some(id(&table.name)?))),
            Source::Stray => Some((0, Some(id(self.for_strays?)?))),
            Source::Dropped => None,
        }
    }

    /// Returns the cluster's keys for one piece of the backup's.
    pub fn place(&self, keys: &Fences) -> Option<Fences> {
        Some(match (self.source(keys), self.destination(keys)?) {
            (_, (_, None)) => keys.clone(),
            (Source::Table(table), (_, Some(id))) => id.in_tree(&table.id.own_part(keys)?),
            (_, (_, Some(id))) => id.in_tree(keys),
        })
    }

    /// Reads a piece that has a place, with the cluster's keys.
    pub fn read(&self, view: &View, keys: &Fences) -> Result<Part> {
        let (part, fences) = (view.read(keys)?, self.place(keys).expect("it has a place"));
        let Some((dropped, Some(id))) = self.destination(keys).filter(|_| fences != *keys) else {
            return Ok(part);
        };
        // A page may reach beyond the part's fences.
        let mut rows = rightlink_tree::RowsBuilder::default();
        part.records().for_each(|(key, value)| rows.push(key, value));
        Ok(Part {
            fences,
            pages: vec![rows_with(&rows.finish(), dropped, &id.prefix())],
            revisions: Vec::new(),
            ..part
        })
    }

    /// Returns the pieces whose records are to be restored. It fails if some have nowhere to go.
    pub fn choose(&self, mut parts: Vec<Entry>, view: &View) -> Result<Vec<Entry>> {
        parts.retain(|part| match self.source(&part.fences) {
            Source::Default | Source::Table(_) => true,
            Source::Dropped => false,
            Source::Stray => part.records > 0,
        });
        let strays =
            Vec::from_iter(parts.iter().filter(|part| matches!(self.source(&part.fences), Source::Stray)));
        if !strays.is_empty() {
            let (mut keys, mut longest) = (Vec::new(), 0);
            for part in &strays {
                for (key, _) in view.read(&part.fences)?.records() {
                    longest = longest.max(key.len());
                    keys.extend((keys.len() <= KEYS_NAMED).then(|| key.to_vec()));
                }
            }
            let remedy = match self.for_strays {
                None => "Add `--reserved-into NAME`, which puts them into that table with the same keys.",
                Some(_) if longest > rightlink_client::MAX_TABLE_KEY_BYTES => {
                    "Some are too long for a table. Restore with the release that made the backup, and give them other keys there."
                }
                Some(_) => return Ok(parts),
            };
            return Err(Exit::BadInput.because(format!(
                "the keys that begin with eight bytes of 0xff are reserved for tables, and the backup has {} there that no table of \
                 its own explains:{}\n{remedy}",
                count(strays.iter().map(|part| part.records).sum::<u64>(), "record"),
                name_keys(&keys)
            )));
        }
        Ok(parts)
    }

    /// Returns the name and the kind of each table that these keys and pieces need.
    fn needed(&self, keys: &Fences, parts: &[Entry]) -> Vec<(&str, TableKind)> {
        let has_strays = parts.iter().any(|part| matches!(self.source(&part.fences), Source::Stray));
        let tables = self.tables_among(keys).into_iter().map(|table| (&table.name[..], table.id.kind()));
        tables
            .chain(self.for_strays.filter(|_| has_strays).map(|name| (name, TableKind::default())))
            .collect()
    }

    /// Returns the backup's tables that have some of these keys, oldest first.
    fn tables_among(&self, keys: &Fences) -> Vec<&Table> {
        let mut tables = Vec::from_iter(self.saved_tables().filter(|it| it.id.keys().overlaps(keys)));
        tables.retain(|table| !self.forgone.contains(&table.id));
        tables.sort_by_key(|table| table.id.number());
        tables
    }

    /// Returns the tables that the cluster lacks. It fails if it cannot have them, or has one of another kind.
    pub fn lacking(&self, keys: &Fences, parts: &[Entry]) -> Result<Vec<(String, TableKind)>> {
        let mut lacking = Vec::new();
        for (name, kind) in self.needed(keys, parts) {
            let problem = match self.own.as_ref().map(|own| own.named(name)) {
                Some(Some(own)) if own.id.kind() == kind => continue,
                Some(None) if lacking.iter().all(|(other, _)| other != name) => {
                    lacking.push((name.to_owned(), kind));
                    continue;
                }
                Some(_) => format!(
                    "the table `{name}` is of another kind in the cluster than in the backup. Drop it first."
                ),
                None => format!(
                    "the backup has the table `{name}`, which needs format 10. Run `rightlink upgrade finalize`."
                ),
            };
            return Err(Exit::BadInput.because(problem));
        }
        Ok(lacking)
    }

    /// Makes the tables that the cluster lacks, and returns their names.
    pub async fn create(
        &mut self,
        keys: &Fences,
        parts: &[Entry],
        target: &Target,
        changes: &Changes,
    ) -> Result<Vec<String>> {
        let lacking = self.lacking(keys, parts)?;
        for (name, TableKind { is_timed, is_atomic }) in lacking.clone() {
            let change = match self.saved_tables().find(|table| table.name == name) {
                Some(table) if self.keeps_identities => {
                    let had = Some(table.id).filter(|_| self.is_own);
                    TableChange::Restore { identity: table.identity(self.cluster), had }
                }
                _ => TableChange::Create { is_timed, is_atomic, retention: None },
            };
            let made = changes.note_setting(set::change(target, Setting::Table(name.clone(), change)).await);
            let tables = target.fleet()?.newest_roster().await?.tables().clone();
            // Another share may have made it.
            if tables.named(&name).is_none() {
                let advice = format!(
                    "Have an admin who reaches the machines create the table `{name}`, and run this again."
                );
                return Err(made
                    .err()
                    .unwrap_or(Exit::Refused.because("a table is not listed yet."))
                    .and(&advice));
            }
            self.own = Some(tables);
            note(format!("Created the table `{name}`."));
        }
        self.lacking(keys, parts)?;
        Ok(lacking.into_iter().map(|(name, _)| name).collect())
    }

    /// Returns the cluster's keys that the backup says nothing of, which are those of its other tables.
    pub fn unsaved(&self) -> Vec<Fences> {
        self.unsaved_tables().map(|own| own.id.keys()).collect()
    }

    pub fn name_unsaved_tables(&self) {
        for Table { name, .. } in self.unsaved_tables() {
            note(format!(
                "The cluster's table `{name}` is not in this point of the backup, and has been left empty."
            ));
        }
    }

    fn unsaved_tables(&self) -> impl Iterator<Item = &Table> {
        let is_saved =
            |name: &str| self.for_strays == Some(name) || self.saved_tables().any(|table| table.name == name);
        self.own.iter().flat_map(Catalogue::iter).filter(move |own| !is_saved(&own.name))
    }

    /// Returns the cluster's tables, with those that have been made for the backup's.
    pub fn own_tables(&self) -> Option<&Catalogue> {
        self.own.as_ref()
    }

    /// Returns a key of the cluster as a person knows it.
    pub fn show(&self, key: &[u8]) -> String {
        show_stored_key(key, self.own.as_ref())
    }

    /// Gives the chosen tables among these keys the retentions that they had. That removes records for good, so it is left to the
    /// operator if it would remove some at once, or if other shares may still be writing. So is that of any other table, which may be one
    /// that an interrupted run has made.
    pub async fn restore_retentions(
        &self,
        keys: &Fences,
        is_chosen: impl Fn(&str) -> bool,
        is_shared: bool,
        target: &Target,
    ) -> Result {
        for Table { name, retention: saved, .. } in self.tables_among(keys) {
            let own = self.own.as_ref().and_then(|own| own.named(name)).filter(|own| own.retention.is_none());
            let Some((saved, own)) = saved.as_ref().zip(own) else { continue };
            let span = saved.span_text();
            let set = async {
                let (mut retention, ..) =
                    retention::anchored(target, (saved.span, span.clone()), Depots::all()).await?;
                let horizon = retention.horizon(retention.anchor).expect("a reading agrees with itself");
                if is_shared
                    || has_scans_before(horizon.0, &target.client().await?.with_table(Some(own.into())))
                        .await?
                {
                    return Result::Ok(false);
                }
                retention.ext.table = Some(own.id);
                set::change(
                    target,
                    Setting::Table(name.clone(), TableChange::Retain(own.id, Some(retention))),
                )
                .await?;
                Ok(true)
            };
            if !is_chosen(name) || !set.await.unwrap_or(false) {
                note(format!(
                    "The table `{name}` had a retention of {span}, which may remove restored records. It stays off until you run \
                     `rightlink table set {name} --retention {span}`."
                ));
            }
        }
        Ok(())
    }
}

/// Whether one of the cluster's `own` tables has the name of one that a backup had at an `earlier` point, and dropped by a `later` one.
pub fn has_dropped_table<'a>(
    mut own: impl Iterator<Item = &'a Table>,
    earlier: Option<Catalogue>,
    later: Option<Catalogue>,
) -> bool {
    let Some((earlier, later)) = earlier.zip(later) else { return false };
    own.any(|own| earlier.named(&own.name).is_some_and(|table| later.has_dropped(table.id)))
}

async fn has_scans_before(micros: u64, client: &Client) -> Result<bool> {
    let mut export = client.export(Selection { until: Some(micros), ..Selection::default() });
    Ok(export.next_page().await.map_err(|stopped| stopped.error)?.is_some())
}
