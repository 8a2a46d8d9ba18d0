//! `rightlink remains`: saves or discards the replicas that hold more than a recovery read, or another history than their group.
//!
//! The replicas of one machine may overlap in their keys, so each becomes a backup of its own. Such a backup is partial:
//! it covers only the keys of the replica's leaves.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use rightlink_census::Census;
use rightlink_census::diagnosis::last_copies_on;
use rightlink_census::table_names::TableNames;
use rightlink_client::{AdminConnection, Error, FailureKind};
use rightlink_protocol::admin::merge::Cutoff;
use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus, Position};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::recovery::{RecoveryReply, RecoveryRequest, Remnant};
use rightlink_tree::{Fences, GroupId, Key, Revision, RowsBuilder, Version};
use rightlink_wire::{Address, Lineage};

use super::vouch::{ask_status, identify, with_further_shards};
use crate::archive::layers::part_of;
use crate::archive::tables::Tables;
use crate::archive::{Archive, Entry, Listed, Manifest, Origin, PART_BYTES, Part, Start};
use crate::failure::{Exit, Failure, Result, partway, unexpected};
use crate::output::{self, count, list, note};
use crate::target::{self, Target};

/// The pause before asking again for leaves that the machine is still reading from its disk.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("fate").required(true))]
pub struct Args {
    /// The machine, as `rightlink status` names it
    #[arg(value_name = "ADDR", value_parser = target::address)]
    machine: Address,
    /// The groups whose replicas it keeps
    #[arg(long, required = true, value_name = "GROUP,...", value_delimiter = ',')]
    groups: Vec<u32>,
    /// Write each replica as a backup into a new directory under DIR, read that back, and then drop the replica
    #[arg(long, value_name = "DIR", group = "fate")]
    save: Option<PathBuf>,
    /// Destroy the replicas unread, with any acknowledged writes that only they hold
    #[arg(long, group = "fate")]
    discard: bool,
}

pub async fn run(target: &Target, Args { machine, mut groups, save, .. }: Args) -> Result {
    save.as_deref().map(Archive::open).transpose()?;
    groups.sort_unstable();
    groups.dedup();
    let groups: Vec<_> = groups.into_iter().map(GroupId).collect();
    let fleet = target.fleet_of(vec![machine.clone()])?;
    target.require_id(&fleet).await?;
    let census = Census::take(&fleet).await?;
    // A name may lead to another machine the next time, which would then drop a replica that was not saved. So everything
    // goes over one connection, and the command ends if that is lost.
    let first = ask_status(&fleet, &machine).await?;
    let keeps = |status: &MachineStatus, group: GroupId| {
        status.unsalvaged.contains(&group) || last_copies_on(status, &census).contains(&group)
    };
    let name = identify(&machine, first.0.machine, &census)?;
    let mut shards = with_further_shards(first, &fleet, &census).await?;
    let others: Vec<_> =
        groups.iter().filter(|&&group| !shards.iter().any(|(status, _)| keeps(status, group))).collect();
    if !others.is_empty() {
        return Err(Exit::Refused
            .because(format!("{name} keeps no unsalvaged replica of group {}.", list(others)))
            .and("Nothing was changed. See `rightlink status`."));
    }
    let origin = Origin { cluster: census.roster.cluster, began: SystemTime::now(), retention: None };
    let (mut dropped, mut saved_in_part, mut failures) = (0, Vec::new(), Vec::new());
    for &group in &groups {
        let keeper = shards.iter_mut().find(|(status, _)| keeps(status, group));
        let (status, connection) = keeper.expect("some shard keeps each of the groups");
        let mut is_empty = false;
        if let Some(dir) = &save {
            let listed = status.replicas.iter().find(|replica| replica.group == group);
            let last_logged = listed.ok_or_else(|| unexpected(&machine))?.last_logged;
            let mut replica = Replica { connection, group, last_logged, patience: target.timeout };
            let dir = dir.join(format!("group-{group}-of-{}", status.machine));
            // Whatever is wrong with one replica, the others may be sound.
            let failure = match replica.save(&dir, origin, tables_known_to(status, &census)).await {
                Ok((records, unreadable)) if unreadable.is_empty() => {
                    is_empty = records == 0;
                    None
                }
                Ok((_, unreadable)) => {
                    saved_in_part.push(group.to_string());
                    Some(left_out(&unreadable, &census.roster.tables().into()))
                }
                Err(failure) => Some(failure.and("Do not discard what has not been saved.")),
            };
            if let Some(failure) = failure {
                failures.push(failure.and(&format!("{name} still keeps its replica of group {group}.")));
                continue;
            }
        }
        let discard = AdminRequest::Recover(RecoveryRequest::Discard(group));
        match connection.call(discard).await {
            Ok(_) => {
                dropped += 1;
                note(format!("{name} has dropped its replica of group {group}."));
            }
            // A drained machine drops a replica that turns out to be empty, and exits if that was its last.
            Err(_) if is_empty && census.roster.has_removed_machine(status.machine) => {}
            Err(error) => failures.push(
                partway(dropped, error).and(&format!("{name} may still keep its replica of group {group}.")),
            ),
        }
    }
    if save.is_some() && dropped + saved_in_part.len() > 0 {
        note(
            "For each of those directories, `rightlink restore DIR --merge --partial` brings back the writes that a recovery has \
             lost. Outside its ranges, that adds every key which the cluster lacks, even if it has been deleted since.",
        );
    }
    let Some(mut failure) = failures.into_iter().reduce(|all, next| all.and(&next.message)) else {
        return Ok(());
    };
    if dropped > 0 && failure.exit == Exit::Refused {
        failure.exit = Exit::Unknown;
    }
    if saved_in_part.is_empty() {
        return Err(failure);
    }
    Err(failure.and(&format!(
        "If the disk may recover, save again into another directory. Otherwise use --discard for the replicas of which \
         all that can be read was saved: `rightlink remains {machine} --groups {} --discard --cluster-id {}`",
        saved_in_part.join(","),
        census.roster.cluster
    )))
}

/// Returns the cluster's tables, and those that only this machine remembers.
fn tables_known_to(status: &MachineStatus, census: &Census) -> Option<Tables> {
    let mut tables = Tables::of(&census.roster)?;
    status.ext.lost_tables.iter().for_each(|table| tables.catalogue.recall(table));
    Some(tables)
}

fn left_out(unreadable: &[Fences], names: &TableNames) -> Failure {
    let ranges: String = unreadable.iter().map(|keys| format!("\n  {}", names.show(keys))).collect();
    Exit::Negative.because(format!("these keys have damaged pages, whose writes were left out:{ranges}"))
}

/// One machine's unsalvaged replica of one group.
struct Replica<'a> {
    connection: &'a mut AdminConnection,
    group: GroupId,
    /// Every read names it, so that no page comes from an older disk on which the machine has restarted meanwhile.
    last_logged: Position,
    patience: Duration,
}

/// What has been written of a replica.
struct Copied {
    parts: Vec<Entry>,
    /// The keys that have just the committed writes up to a revision.
    places: Vec<(Fences, Revision)>,
    lineage: Lineage,
    deletes: Vec<(Fences, Revision)>,
    /// The leaves that could not be read whole.
    unreadable: Vec<Fences>,
    /// The disk delivered what is sound of all those leaves.
    is_responsive: bool,
}

impl Replica<'_> {
    /// Succeeds only if every sound page is in a finished backup in `dir`, which has been read back. Returns how many records
    /// it has, and the leaves that have damaged pages.
    async fn save(
        &mut self,
        dir: &Path,
        origin: Origin,
        tables: Option<Tables>,
    ) -> Result<(u64, Vec<Fences>)> {
        let archive = Archive::open(dir)?;
        archive.claim()?;
        if let Some(name) = archive.occupant()? {
            return Err(Exit::BadInput
                .because(format!("{} already holds `{name}`. Choose another directory.", dir.display())));
        }
        let Copied { parts, places, lineage, deletes, unreadable, is_responsive } =
            self.copy(&archive, origin).await?;
        let mut cursor = Cursor::new(&[], None);
        places.iter().for_each(|(keys, complete_to)| cursor.skip_to(keys, complete_to.next()));
        cursor.set_lineage(&Fences::all(), lineage);
        let start = Start { deletes, ..Start::new(Fences::all(), cursor.encode(), SystemTime::now(), None) };
        archive.write_manifest(&Manifest { origin, parts: Some(parts), start: Some(start), tables })?;
        let parts = archive.finished()?.parts.unwrap_or_default();
        parts
            .iter()
            .try_for_each(|entry| archive.part(&Listed { link: 0, entry: entry.clone() }).map(drop))?;
        let records = parts.iter().map(|entry| entry.records).sum();
        output::line(format!(
            "Saved {} of group {} in {}.",
            count(records, "record"),
            self.group,
            dir.display()
        ))?;
        if is_responsive {
            return Ok((records, unreadable));
        }
        Err(left_out(&unreadable, &TableNames::default()).and(
            "The disk has stopped answering, so sound pages may have been left out too. Restart the node, and save \
             again into another directory.",
        ))
    }

    /// Writes a part for each run of neighbouring leaves.
    async fn copy(&mut self, archive: &Archive, origin: Origin) -> Result<Copied> {
        let (mut parts, mut unreadable, mut cursor) = (Vec::new(), Vec::new(), Some(Key::first()));
        let (mut open, mut bytes): (Option<Part>, _) = (None, 0);
        let (mut is_responsive, mut places) = (true, Vec::<(Fences, Revision)>::new());
        let (mut lineage, mut deletes) = (None, Vec::new());
        while let Some(from) = cursor {
            let RecoveryReply::Remnants { mut remnants, unreadable: damaged, next } =
                self.read(&from).await?
            else {
                return Err(unexpected(self.connection.address()));
            };
            for leaf in &damaged {
                // A disk that has hung would keep every leaf waiting.
                is_responsive = is_responsive && self.read_sound_parts(leaf, &mut remnants).await.is_ok();
            }
            remnants.sort_by(|one, other| one.fences.low.cmp(&other.fences.low));
            for Remnant { fences, records, ext, .. } in remnants {
                // A merge must not go by the revision of a write that may never have been committed.
                let Cutoff { complete_to, newest, lineage: of_leaf } = ext.cutoff.unwrap_or_default();
                lineage = lineage.or(of_leaf);
                deletes.extend(ext.deletes);
                if ext.cutoff.is_some() && newest == complete_to {
                    match places.last_mut() {
                        Some((keys, own)) if *own == newest && keys.high.is(&fences.low) => {
                            keys.high = fences.high.clone()
                        }
                        _ => places.push((fences.clone(), newest)),
                    }
                }
                let is_over =
                    |part: &mut Part| bytes >= PART_BYTES || part.fences.high.key() != Some(&fences.low);
                if let Some(part) = open.take_if(is_over) {
                    parts.push(archive.write_part(0, &part)?.entry);
                    bytes = 0;
                }
                let part = open.get_or_insert_with(|| part_of(&[], fences.clone(), origin));
                let mut rows = RowsBuilder::default();
                for (record, value) in records.iter().filter_map(|record| Some((record, record.value?))) {
                    rows.push(record.key, value);
                    part.revisions.push(
                        Some(record.public_revision()).filter(|&it| it <= complete_to).unwrap_or_default(),
                    );
                }
                bytes += rows.bytes();
                part.fences.high = fences.high;
                part.pages.extend(Some(rows.finish()).filter(|rows| !rows.is_empty()));
            }
            unreadable.extend(damaged);
            cursor = next;
        }
        parts.extend(open.map(|part| archive.write_part(0, &part)).transpose()?.map(|part| part.entry));
        Ok(Copied { parts, places, lineage: lineage.unwrap_or_default(), deletes, unreadable, is_responsive })
    }

    /// Adds to `remnants` the writes that lie beside the damaged pages of a leaf.
    async fn read_sound_parts(&mut self, leaf: &Fences, remnants: &mut Vec<Remnant>) -> Result {
        let mut rest = Some(leaf.clone());
        while let Some(wanted) = rest {
            let request =
                AdminRequest::Recover(RecoveryRequest::SoundPartOfRemains(self.group, wanted.clone()));
            let RecoveryReply::SoundPart { keys, part, .. } = self.ask(request).await? else {
                return Err(unexpected(self.connection.address()));
            };
            let records = part.changes();
            rest = wanted.without(&keys).next();
            remnants.push(Remnant {
                fences: keys,
                version: Version::default(),
                records: records.into(),
                ext: Default::default(),
            });
        }
        Ok(())
    }

    /// Reads the page of leaves that begins at `from`.
    async fn read(&mut self, from: &Key) -> Result<RecoveryReply> {
        let request = AdminRequest::Recover(RecoveryRequest::Remains(
            self.group,
            Fences::new(from, None),
            self.last_logged,
        ));
        self.ask(request).await
    }

    /// Repeats a request while the machine is still reading its disk.
    async fn ask(&mut self, request: AdminRequest) -> Result<RecoveryReply> {
        let deadline = Instant::now() + self.patience;
        loop {
            match self.connection.call(request.clone()).await {
                Ok(AdminReply::Recovery(page)) => return Ok(page),
                Ok(_) => return Err(unexpected(self.connection.address())),
                Err(Error::Refused { kind: Some(FailureKind::Busy), .. }) if Instant::now() < deadline => {
                    tokio::time::sleep(PAUSE).await
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}
