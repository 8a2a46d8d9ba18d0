//! `/metrics`: this machine's figures, for Prometheus.
//!
//! Prometheus scrapes machines seconds apart, so it cannot tell whether their ranges fit together. The roster's leader
//! therefore adds the verdict of a census of the whole cluster.

use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use rightlink_census::{is_sound, sum_counters};
use rightlink_protocol::Condition;
use rightlink_protocol::admin::ReplicaStatus;
use rightlink_protocol::roster::Stage;
use rightlink_protocol::traffic::{Kind, LATENCY_BOUNDS_MICROS, MOST_HOPS, Traffic, busiest_depots};
use rightlink_wire::FailureKind;

use super::Problem;
use super::console::{Lookout, Picture};
use crate::gateway::Store;
use crate::member::Member;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";
const BUSIEST_DEPOTS: usize = 10;
const MICROS_A_SECOND: f64 = 1e6;

/// All are listed from the start, since Prometheus cannot see the first rise of a series that was absent.
const FAILURES: [(FailureKind, &str); 9] = [
    (FailureKind::Invalid, "invalid"),
    (FailureKind::Unavailable, "unavailable"),
    (FailureKind::Busy, "busy"),
    (FailureKind::Overloaded, "overloaded"),
    (FailureKind::DiskFull, "disk_full"),
    (FailureKind::Forgotten, "forgotten"),
    (FailureKind::Unknown, "unknown"),
    (FailureKind::Denied, "denied"),
    (FailureKind::RolledBack, "rolled_back"),
];

pub async fn serve(
    State(store): State<Store>,
    Extension(lookout): Extension<Lookout>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let certificate_expires = store.client.credentials().map(|own| own.expiry().at);
    let member = Member::ask(&store).await?;
    let census = member.as_ref().filter(|member| member.leads_roster()).and_then(|_| lookout.latest());
    Ok(render(Scrape { member, census, certificate_expires }, &headers))
}

/// Returns the response that carries these metrics, in OpenMetrics if the request's `headers` accept that.
pub fn render(scrape: impl Collector, headers: &HeaderMap) -> Response {
    let mut registry = Registry::with_prefix("rightlink");
    registry.register_collector(Box::new(scrape));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    let accepted = headers.get(ACCEPT).and_then(|kinds| kinds.to_str().ok()).unwrap_or_default();
    if accepted.contains("application/openmetrics-text") {
        ([(CONTENT_TYPE, OPEN_METRICS)], page).into_response()
    } else {
        ([(CONTENT_TYPE, PROMETHEUS_TEXT)], as_prometheus_text(page)).into_response()
    }
}

/// The older format names a counter's family as it names the samples. The library writes only the newer.
fn as_prometheus_text(mut page: String) -> String {
    let counters = page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    for name in Vec::from_iter(counters.map(String::from)) {
        for comment in ["# HELP", "# TYPE"] {
            page = page.replacen(&format!("{comment} {name} "), &format!("{comment} {name}_total "), 1);
        }
    }
    page
}

#[derive(Debug)]
struct Scrape {
    member: Option<Member>,
    census: Option<Picture>,
    certificate_expires: Option<SystemTime>,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        let is_ready = self.member.as_ref().is_some_and(|member| member.unreadiness().is_none());
        page.gauge("ready", "Whether /readyz succeeds", is_ready.into())?;
        page.certificate(self.certificate_expires)?;
        let Some(member) = &self.member else { return Ok(()) };
        if let Some(census) = &self.census {
            page.gauge("cluster_problems", "Problems that `rightlink status` lists", census.problems as f64)?;
            let help = "Whether some keys cannot be served although their groups have leaders";
            page.gauge("cluster_keys_blocked", help, census.has_blocked_keys.into())?;
        }
        page.machine(member)?;
        page.replicas(member)?;
        page.parcel_index(member)?;
        page.traffic(&member.status.traffic)?;
        sum_counters(&*member.shards).into_iter().try_for_each(|(name, count)| {
            let help = format!("This machine's count of {}", name.replace('_', " "));
            page.counter(&name, &help, count)
        })
    }
}

/// Writes metrics, one family after another.
pub struct Page<'a>(pub DescriptorEncoder<'a>);

impl Page<'_> {
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    pub fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        family.encode_counter::<NoLabelSet, _, u64>(&count, None)
    }

    /// Writes when this process's certificate expires, if it has one.
    pub fn certificate(&mut self, expires: Option<SystemTime>) -> fmt::Result {
        let Some(expires) = expires else { return Ok(()) };
        let seconds = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        self.gauge(
            "certificate_expiry_seconds",
            "When its certificate or one of its authorities expires, since 1970",
            seconds,
        )
    }

    fn machine(&mut self, Member { status, roster, .. }: &Member) -> fmt::Result {
        let identity = [
            ("cluster", roster.cluster.to_string()),
            ("machine", status.machine.to_string()),
            ("version", env!("CARGO_PKG_VERSION").into()),
        ];
        self.0
            .encode_descriptor("machine_info", "Which machine this is", None, MetricType::Gauge)?
            .encode_family(&identity)?
            .encode_gauge(&1_u64)?;
        let groups = roster.groups.values().filter(|entry| entry.stage != Stage::Unborn).count();
        self.gauge("cluster_groups", "Groups in the roster, its own included", groups as f64)?;
        self.gauge("cluster_machines", "Machines in the roster", roster.node_count() as f64)?;
        if let Some(time) = roster.ext.backed_up {
            let help = "The newest backup has every write from before this time, in seconds since 1970";
            self.gauge("backup_complete_to_seconds", help, time.since_1970().as_secs_f64())?;
        }
        self.gauge(
            "busy_ratio",
            "The share of the last second in which its thread had work",
            status.busy.into(),
        )?;
        self.gauge("cache_bytes", "Leaves in memory", status.cache_bytes as f64)?;
        let help = "The memory that it needs for its leaves even if none is cached";
        self.gauge("metadata_bytes", help, status.metadata.bytes as f64)?;
        let help = "Beyond this much of that, its groups refuse puts";
        self.gauge("metadata_limit_bytes", help, status.metadata.limit_bytes as f64)?;
        self.gauge(
            "disk_full",
            "Whether it has stopped taking writes for want of space",
            status.disk_full.into(),
        )?;
        let help = "Whether its disk has hung, fails reads or is full";
        self.gauge("disk_faulty", help, (status.condition == Condition::Faulty).into())?;
        let help =
            "For how much longer it leads nothing that another machine can, since it was slow or faulty";
        self.gauge("probation_seconds", help, status.probation.map_or(0.0, |(_, left)| left.as_secs_f64()))?;
        if let Some(bytes) = status.free_bytes {
            self.gauge("disk_free_bytes", "Room on the data directory's disk", bytes as f64)?;
        }
        self.gauge(
            "time_seconds",
            "Its time of day, since 1970",
            status.time_of_day.0 as f64 / MICROS_A_SECOND,
        )?;
        self.gauge(
            "expiry_stopped",
            "Whether a group that it leads expires nothing, because the time of day has jumped",
            status.expiry_stopped.into(),
        )?;
        let help = "Groups that it has found in the last hour to lack changes for which there is a receipt";
        self.gauge("groups_rolled_back", help, status.ext.alarms.rolled_back.len() as f64)?;
        let help = "Groups that have lacked a receipt in the last hour which its caller may have invented";
        self.gauge("groups_lacking_receipts", help, status.ext.unproven_rollbacks.len() as f64)?;
        let help = "Whether a client has been told of a recovery that it has not heard of";
        self.gauge("recovery_missed", help, status.ext.alarms.missed_recovery.is_some().into())?;
        self.gauge("copied_runs", "Runs of nodes in its copies of the tree", status.runs as f64)?;
        self.gauge(
            "tree_depth",
            "Levels of the tree, as far as it has heard",
            f64::from(status.root_level.0) + 1.0,
        )
    }

    fn parcel_index(&mut self, member: &Member) -> fmt::Result {
        let groups = || member.replicas().filter_map(|replica| replica.ext.index);
        let help = "Records of the groups that it leads which the parcel index's build has yet to reach";
        self.gauge("index_records_left", help, groups().map(|index| index.records_left).sum::<u64>() as f64)?;
        let help = "How far the parcel index is behind the slowest of the groups that it leads";
        let lag = groups().filter_map(|index| index.lag).max().unwrap_or_default();
        self.gauge("index_lag_seconds", help, lag.as_secs_f64())
    }

    fn replicas(&mut self, member: &Member) -> fmt::Result {
        let mut gauge = |name: &str, help, of: &dyn Fn(&ReplicaStatus) -> u64| {
            let name = format!("replica_{name}");
            let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            member.replicas().try_for_each(|replica| {
                family.encode_family(&[("group", replica.group.to_string())])?.encode_gauge(&of(replica))
            })
        };
        gauge("serving", "Whether it leads its group and has a majority", &|r| r.serving.into())?;
        gauge("leads", "Whether it takes itself for its group's leader", &|r| {
            member.seats().any(|(shard, seat)| seat.group == r.group && r.leader == Some(shard)).into()
        })?;
        gauge("sound", "Whether it counts toward a majority", &|r| {
            (member.seats().any(|(shard, seat)| seat.group == r.group && is_sound(shard, r))
                && r.hears_leader)
                .into()
        })?;
        gauge("voters", "The voters of its group", &|r| r.voters.len() as u64)?;
        gauge(
            "silent_members",
            "Members of its group that it does not hear, or whose disks are faulty",
            &|r| r.repair.silences.len() as u64,
        )?;
        gauge("applied_index", "The last entry of its group's log that it has applied", &|r| r.applied.0)?;
        gauge("records", "Records that it holds", &|r| r.records)?;
        gauge("bytes", "The size of those records", &|r| r.bytes)?;
        gauge("unposted_nodes", "Nodes that have split or moved, and whose parent is yet to hear", &|r| {
            r.unposted
        })?;
        gauge("damaged_pages", "Pages that await repair from a peer", &|r| r.damaged_pages)
    }

    pub fn traffic(&mut self, traffic: &Traffic) -> fmt::Result {
        let help = "From reading a request to queueing its reply, estimated from a sample";
        let mut family =
            self.0.encode_descriptor("request_duration_seconds", help, None, MetricType::Histogram)?;
        for (kind, latencies) in Kind::ALL.iter().zip(&traffic.latencies) {
            let bounds = LATENCY_BOUNDS_MICROS.map(|micros| micros as f64 / MICROS_A_SECOND);
            family.encode_family(&[("kind", kind.name())])?.encode_histogram::<NoLabelSet>(
                latencies.total_micros as f64 / MICROS_A_SECOND,
                latencies.requests(),
                &buckets(bounds, &latencies.buckets),
                None,
            )?;
        }

        let help = "How often the machine had to ask another for a request, estimated from a sample";
        let all_hops: u64 = (0..).zip(traffic.hops).map(|(hops, requests)| hops * requests).sum();
        self.0
            .encode_descriptor("request_hops", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(
                all_hops as f64,
                traffic.hops.iter().sum(),
                &buckets((0..MOST_HOPS).map(|hops| hops as f64), &traffic.hops),
                None,
            )?;

        let help = "Requests in the last second for each of its busiest depots, estimated from a sample";
        let mut family = self.0.encode_descriptor("depot_load", help, None, MetricType::Gauge)?;
        for (depot, requests) in busiest_depots([traffic], BUSIEST_DEPOTS) {
            family.encode_family(&[("depot", depot.to_string())])?.encode_gauge(&(requests as f64))?;
        }

        let help = "Replies that were failures. Clients try again after most";
        let mut family = self.0.encode_descriptor("request_failures", help, None, MetricType::Counter)?;
        FAILURES.iter().try_for_each(|(kind, name)| {
            let count = traffic.failures.get(kind).unwrap_or(&0);
            family.encode_family(&[("reason", *name)])?.encode_counter::<NoLabelSet, _, u64>(count, None)
        })
    }
}

fn buckets(bounds: impl IntoIterator<Item = f64>, counts: &[u64]) -> Vec<(f64, u64)> {
    bounds.into_iter().chain([f64::INFINITY]).zip(counts.iter().copied()).collect()
}
