//! Reading the audit trail, and putting its entries into words.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use rightlink_client::{AdminConnection, Error, FailureKind};
use rightlink_protocol::TimeOfDay;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Setting};
use rightlink_protocol::audit::{Act, Announcement, AuditEntry, AuditPage, EntryId, without_repeats};
use rightlink_protocol::roster::{Catalogue, TableChange};
use rightlink_wire::{Address, Author};
use serde_json::{Value, json};

use crate::fleet::{Fleet, for_each};
use crate::table_names::TableNames;
use crate::words::list;

/// The acts that some machines know of.
pub struct Trail {
    /// The oldest first.
    pub entries: Vec<AuditEntry>,
    /// The entries that tell of effects and not of requests, in the order of their ids.
    pub effects: Vec<AuditEntry>,
    /// The machines that could not be read, or may have had only a part of the trail, each with the reason.
    pub unread: Vec<(Address, Error)>,
}

impl Trail {
    /// Merges the trails of these machines, or only so many of the newest entries of each. A new entry is on any two of
    /// them, so all are asked. Of those whose trails are equal, one is read.
    pub async fn read(fleet: &Fleet, machines: Vec<Address>, most: u32) -> Trail {
        let digest = |address: Address| async move {
            (page(&mut fleet.connect_to_probe(&address), None, 0).await.map(|page| page.digest), address)
        };
        let (mut alike, mut unread) = (BTreeMap::<u64, Vec<Address>>::new(), Vec::new());
        for (digest, address) in for_each(machines, digest).await {
            match digest {
                Ok(digest) => alike.entry(digest).or_default().push(address),
                Err(error) => unread.push((address, error)),
            }
        }
        let mut entries = BTreeMap::new();
        for machines in alike.into_values() {
            for address in machines {
                let Err(error) = read_into(&mut entries, fleet.connect(&address), most).await else { break };
                unread.push((address, error));
            }
        }
        let effects = entries.values().filter(|entry| !entry.act.is_request()).cloned().collect();
        Trail { entries: without_repeats(entries.into_values().collect()), effects, unread }
    }

    /// Returns the names of these tables, and of those whose drops are in the trail.
    pub fn table_names(&self, tables: &Catalogue) -> TableNames {
        let dropped = self.entries.iter().filter_map(|entry| match &entry.act {
            Act::Set(Setting::Table(name, TableChange::Drop(id))) => Some((*id, name.clone())),
            _ => None,
        });
        dropped.chain(tables.iter().map(|table| (table.id, table.name.clone()))).collect()
    }
}

async fn read_into(
    entries: &mut BTreeMap<EntryId, AuditEntry>,
    mut machine: AdminConnection,
    mut most: u32,
) -> Result<(), Error> {
    let status = machine.call(AdminRequest::Status).await?;
    let mut before = None;
    loop {
        let page = page(&mut machine, before, most).await?.entries;
        let Some(oldest) = page.last() else { break };
        let requests = page.iter().filter(|entry| entry.act.is_request()).count();
        (before, most) = (Some(oldest.id), most.saturating_sub(requests as u32));
        for entry in page {
            // A summary has the id of the last entry that it stands for, and no other machine may have the earlier ones.
            if matches!(entry.act, Act::Summary { .. }) || !entries.contains_key(&entry.id) {
                entries.insert(entry.id, entry);
            }
        }
    }
    if matches!(status, AdminReply::Status(status) if status.ext.awaits_trail) {
        let reason = format!(
            "{} has not fetched the audit trail from another machine since it started",
            machine.address()
        );
        return Err(Error::Refused { reason: reason.into(), kind: Some(FailureKind::Busy) });
    }
    Ok(())
}

async fn page(machine: &mut AdminConnection, before: Option<EntryId>, most: u32) -> Result<AuditPage, Error> {
    match machine.call(AdminRequest::Audit { before, most }).await? {
        AdminReply::Audit(page) => Ok(page),
        _ => Err(Error::Refused {
            reason: format!("{} gave no audit trail", machine.address()).into(),
            kind: None,
        }),
    }
}

/// Returns an entry as `rightlink audit --json` prints it.
pub fn to_json(entry: &AuditEntry, names: &TableNames) -> Value {
    let Author { name, address, via } = &entry.author;
    let mut line = json!({
        "time": time(entry.time),
        "who": who(name),
        "action": entry.act.name(),
        "what": what(&entry.act, names),
        "address": address,
        "via": via.as_deref().map(who),
    });
    if let Some(keys) = entry.act.keys() {
        for (field, value) in names.to_json(keys).as_object().into_iter().flatten() {
            line[field] = value.clone();
        }
    }
    if let Act::Summary { since, .. } = entry.act {
        line["since"] = time(since).into();
    }
    line
}

/// Returns an entry's time, author, action and details, as the cells of a table.
pub fn to_cells(entry: &AuditEntry, names: &TableNames) -> [String; 4] {
    let Author { name, address, via } = &entry.author;
    let address = address.map(|address| format!(" at {address}")).unwrap_or_default();
    let via =
        via.as_deref().map(|proxy| format!(" via {}", if proxy.is_empty() { "a proxy" } else { proxy }));
    let author = format!("{}{address}{}", who(name), via.unwrap_or_default());
    [time(entry.time), author, entry.act.name().into(), what(&entry.act, names)]
}

fn who(name: &str) -> &str {
    if name.is_empty() { "(anonymous)" } else { name }
}

fn time(time: TimeOfDay) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + time.since_1970()).to_string()
}

fn what(act: &Act, names: &TableNames) -> String {
    use humantime::format_duration;
    match act {
        Act::Erase(keys) | Act::Erased(keys, _) => names.show(keys),
        Act::Set(Setting::RepairAfter(span)) => format!("repair-after {}", format_duration(*span)),
        Act::Set(Setting::Retention(None)) => "retention off".into(),
        Act::Set(Setting::Retention(Some(retention))) => {
            format!("retention {} --depots {}", retention.span_text(), retention.depots)
        }
        Act::Set(Setting::ParcelIndex(is_on)) => {
            format!("parcel-index {}", if *is_on { "on" } else { "off" })
        }
        Act::Set(Setting::Table(name, change)) => {
            let retention =
                change.retention().map(|retention| format!(" --retention {}", retention.span_text()));
            match change {
                TableChange::Create { is_timed, is_atomic, .. } => format!(
                    "{name} --key {}{}{}",
                    if *is_timed { "timed" } else { "bytes" },
                    if *is_atomic { " --atomic" } else { "" },
                    retention.unwrap_or_default()
                ),
                TableChange::Retain(..) => {
                    format!("{name}{}", retention.unwrap_or(" --retention off".into()))
                }
                TableChange::Drop(_) => name.clone(),
                TableChange::Restore { .. } => format!("{name}, from a backup"),
            }
        }
        Act::Set(Setting::MaxHold(span)) => format!("max-hold {}", format_duration(*span)),
        Act::Set(Setting::Revoke(name) | Setting::Reinstate(name) | Setting::Release(name)) => name.clone(),
        Act::Drain(machine) | Act::CancelDrain(machine) | Act::Vouch(machine) => machine.to_string(),
        Act::AcceptLoss(groups) if groups.is_empty() => "a step of a recovery".into(),
        Act::AcceptLoss(groups) => {
            format!("group{} {}", if groups.len() == 1 { "" } else { "s" }, list(groups))
        }
        Act::GiveUp(group, keys) => format!("{} in group {group}", names.show(keys)),
        Act::Discard(machine, group) => format!("group {group} on {machine}"),
        Act::Fork { from, to } => format!("from cluster {from} to {to}"),
        Act::Hold(chore, span) => format!("{} {}", chore.name(), format_duration(*span)),
        Act::Upgrade(format) => format!("to format {format}"),
        Act::Announced(Announcement::Restore { backup, keys } | Announcement::Restored { backup, keys }) => {
            format!("{} from the {backup}", names.show(keys))
        }
        Act::Announced(Announcement::Purge { count: 1, keys }) => names.show(keys),
        Act::Announced(Announcement::Purge { count, keys }) => {
            format!("{count} keys within {}", names.show(keys))
        }
        Act::Announced(Announcement::IssueCertificate { name, role }) => format!("{name} ({role})"),
        Act::Announced(Announcement::RotateAuthority) => "a new key".into(),
        Act::Announced(Announcement::RetireAuthority) => "the older keys".into(),
        Act::Summary { since, keys, .. } => {
            let within = keys.as_ref().map(|keys| format!(", within {}", names.show(keys)));
            format!("a summary of all since {}{}", time(*since), within.unwrap_or_default())
        }
    }
}
