//! `rightlink status`

use indicatif::{HumanBytes, HumanCount, HumanDuration};
use rightlink_census::{Census, Presence, diagnosis, sum_counters, total};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::ReplicaStatus;
use rightlink_protocol::roster::Stage;
use rightlink_protocol::storage::WatermarkPlace;
use rightlink_protocol::traffic::busiest_depots;
use serde_json::{Value, json};

use crate::failure::Result;
use crate::output::{self, count};
use crate::target::Target;

const DEPOTS_IN_TEXT: usize = 3;
const DEPOTS_IN_JSON: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object, with every group and the sums of the machines' counters
    #[arg(long)]
    json: bool,
}

pub async fn run(target: &Target, args: Args) -> Result {
    let mut fleet = target.fleet()?;
    if fleet.bind().await.is_err()
        && let Some(cluster) = super::fork::unfinished_among(target).await?
    {
        fleet = fleet.bound_by(&rightlink_client::Binding::to(cluster));
    }
    let census = Census::take_confirmed(&fleet).await?;
    let notes = diagnosis::notes(&census);
    if args.json { output::line(to_json(&census, &notes)) } else { output::line(to_text(&census, &notes)) }
}

fn to_json(census: &Census, notes: &[String]) -> Value {
    let groups = census.tree_groups();
    let node = |(&machine, presence): (&MachineId, &Presence)| {
        let sum = |of: fn(&ReplicaStatus) -> u64| presence.status().map_or(0, |status| total(status, of));
        json!({
            "address": census.address(machine),
            "up": presence.status().is_some(),
            "other_cluster": if let Presence::Displaced(other) = presence { Some(other.to_string()) } else { None },
            "stands_aside": matches!(presence, Presence::StandsAside),
            "http": census.address(machine),
            "grpc": census.address(machine),
            "records": sum(|replica| replica.records),
            "bytes": sum(|replica| replica.bytes),
            "zone": census.roster.machines[&machine].zone,
            "shards": census.roster.shards_of(machine).count(),
            "draining": census.roster.is_draining(machine),
            "replicas": sum(|_| 1),
            "leads": sum(|replica| replica.serving.into()),
            "load": sum(|replica| replica.load),
            "busy": presence.status().map(|status| status.busy),
            "utilization_percent": presence.status().map(|status| status.ext.utilization_percent),
            "condition": presence.status().map(|status| status.condition),
            "probation_ms": presence.status().map(|status| status.probation.map_or(0, |(_, left)| left.as_millis() as u64)),
            "handicap": presence.status().map(|status| status.handicap),
            "interior_nodes": sum(|replica| replica.nodes.iter().skip(1).sum()),
            "watermark": presence.status().map(|status| status.watermark != WatermarkPlace::Nowhere),
            "cache_bytes": presence.status().map(|status| status.cache_bytes),
            "metadata": presence.status().map(|status| status.metadata),
            "counters": presence.status().map(|_| sum_counters(census.roster.shards_of(machine).filter_map(|shard| census.status(shard)))),
        })
    };
    let details = groups.iter().map(|group| {
        json!({
            "group": group.id,
            "leader": group.leader().map(|leader| census.address(leader)),
            "replicas": group.members.iter().map(|&member| census.address(member)).collect::<Vec<_>>(),
            "records": group.freshest().map(|replica| replica.records),
            "nodes_by_level": group.freshest().map(|replica| &replica.nodes),
            "load": group.replicas.iter().map(|(_, replica)| replica.load).max(),
            "handoffs": group.freshest().map(|replica| replica.handoffs),
        })
    });
    let at_risk = census.roster.groups_at_risk().into_iter().map(|(domain, groups)| {
        let (kind, name) = domain.kind_and_name();
        json!({ kind: name, "groups": groups })
    });
    json!({
        "nodes_up": census.nodes_up(),
        "groups": groups.len(),
        "groups_unavailable": groups.iter().filter(|group| group.is_unavailable()).count(),
        "groups_under_replicated": groups.iter().filter(|group| group.is_under_replicated()).count(),
        "nodes": census.nodes().iter().map(node).collect::<Vec<_>>(),
        "cluster": census.roster.cluster.to_string(),
        "records": census.records(),
        "repair_after_ms": census.roster.settings.repair_after.as_millis() as u64,
        "retention_ms": census.roster.settings.retention.as_ref().map(|retention| retention.span.as_millis() as u64),
        "retention_depots": census.roster.settings.retention.as_ref().map(|retention| retention.depots.to_string()),
        "expiry_delay_ms": census.roster.settings.retention.as_ref().zip(census.clocks()).map(|(retention, now)| retention.delay(now).as_millis() as u64),
        "backup_age_ms": census.backup_age().map(|age| age.as_millis() as u64),
        "parcel_index": census.parcel_index().map(|index| json!({"records_left": index.records_left, "lag_ms": index.lag.map(|lag| lag.as_millis() as u64)})),
        "max_hold_ms": census.roster.max_hold().as_millis() as u64,
        "holds": census.roster.live_holds().map(|(name, hold)| json!({"name": name, "age_ms": census.age_of(hold).map(|age| age.as_millis() as u64), "lapsed": census.lapse_of(hold).is_some()})).collect::<Vec<_>>(),
        "expiry_stopped": census.up().any(|status| status.expiry_stopped),
        "problems": diagnosis::problems(census),
        "unsalvaged": diagnosis::unsalvaged(census).map(|(machine, groups)| json!({"address": census.address(machine), "groups": groups})).collect::<Vec<_>>(),
        "notes": notes,
        "activities": diagnosis::activities(census),
        "groups_moving": census.groups().iter().filter(|group| group.entry.reseating.is_some() || group.entry.stage != Stage::Open).count(),
        "groups_at_risk": at_risk.collect::<Vec<_>>(),
        "group_details": details.collect::<Vec<_>>(),
        "busiest_depots": busiest(census, DEPOTS_IN_JSON).iter().map(|(depot, rate)| json!({"depot": depot, "load": rate})).collect::<Vec<_>>(),
        "counters": census.counters(),
    })
}

fn busiest(census: &Census, most: usize) -> Vec<(u32, u64)> {
    busiest_depots(census.up().map(|status| &status.traffic), most)
}

fn summary(census: &Census) -> String {
    let groups = census.tree_groups();
    if let Some(view) = &census.indirect {
        let tried = match groups.iter().filter(|group| view.serving.contains(&group.id)).count() {
            0 if view.refused.is_empty() => "and no group could be tried".into(),
            serving => format!("{serving} of {} seen serving", count(groups.len(), "group")),
        };
        let machines = count(census.roster.node_count(), "machine");
        return format!(
            "Cluster {}: {machines} out of reach, {tried} through {}.",
            census.roster.cluster, view.address
        );
    }
    format!(
        "Cluster {}: {} of {} up, {} of {} serving, {}.",
        census.roster.cluster,
        census.nodes_up(),
        count(census.roster.node_count(), "machine"),
        groups.iter().filter(|group| group.leader().is_some() || group.is_out_of_sight).count(),
        count(groups.len(), "group"),
        count(census.records(), "record"),
    )
}

fn to_text(census: &Census, notes: &[String]) -> String {
    let backup = census.backup_age().map(|age| format!("\nThe last backup is {} old.", HumanDuration(age)));
    let holds = census.roster.live_holds().filter(|(_, hold)| census.lapse_of(hold).is_none());
    let holds: String = holds.map(|(name, _)| format!("\nExpiry waits for {name}.")).collect();
    let index = census.parcel_index().map(|index| format!("\nThe parcel index is {}.", index.in_words()));
    let summary = summary(census) + &index.unwrap_or_default() + &backup.unwrap_or_default() + &holds;
    let shown = |(depot, rate): &(u32, u64)| format!("{depot} ({}/s)", HumanCount(*rate));
    let summary = match &Vec::from_iter(busiest(census, DEPOTS_IN_TEXT).iter().map(shown))[..] {
        [] => summary,
        depots => format!("{summary}\nThe busiest depots: {}.", depots.join(", ")),
    };
    let problems: Vec<_> = diagnosis::problems(census).iter().map(|problem| format!("! {problem}")).collect();
    let verdict = if problems.is_empty() { "All is well.".into() } else { problems.join("\n") };
    let activities: String = diagnosis::activities(census).iter().map(|line| format!("\n> {line}")).collect();
    let notes: String = notes.iter().map(|note| format!("Note: {note}\n\n")).collect();
    format!("{summary}\n\n{}\n\n{notes}{verdict}{activities}", machine_table(census))
}

fn machine_table(census: &Census) -> String {
    let header = ["ADDRESS", "STATE", "REPLICAS", "LEADS", "RECORDS", "DATA", "REQUESTS/S", "ZONE"];
    let mut rows = vec![header.map(String::from)];
    for (machine, presence) in &census.nodes() {
        let entry = &census.roster.machines[machine];
        let state = match presence {
            Presence::Up(_) if entry.draining => "draining",
            Presence::Up(_) => "up",
            Presence::Waiting | Presence::Drafted => "EMPTY",
            Presence::Returning => "RETURNING",
            Presence::Displaced(_) => "OTHER CLUSTER",
            Presence::StandsAside => "STANDS ASIDE",
            Presence::Down if census.indirect.is_some() => "unknown",
            Presence::Down => "DOWN",
        };
        let sum = |of: fn(&ReplicaStatus) -> u64| presence.status().map(|status| total(status, of));
        let number = |of| sum(of).map_or("-".into(), |sum| HumanCount(sum).to_string());
        rows.push([
            entry.address.to_string(),
            state.into(),
            number(|_| 1),
            number(|replica| replica.serving.into()),
            number(|replica| replica.records),
            sum(|replica| replica.bytes).map_or("-".into(), |bytes| HumanBytes(bytes).to_string()),
            number(|replica| replica.load),
            output::one_line(&entry.zone).into(),
        ]);
    }
    output::table(&rows)
}
