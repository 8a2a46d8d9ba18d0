//! `rightlink snapshot`

use std::time::Duration;

use jiff::Timestamp;
use rightlink_census::table_names::{TableNames, bytes_to_json};
use rightlink_client::{Error, FailureKind, Fences, OpenSnapshot, SnapshotId};
use rightlink_wire::{DEFAULT_TABLE, RESERVED_START};
use serde_json::{Value, json};

use crate::failure::{Exit, Result};
use crate::notation::{InTable, KeyForm, Notation};
use crate::output::{self, count, note};
use crate::target::{Target, duration};
use crate::time_unit::TimeUnit;

pub const EXAMPLE: &str = "Two reports that agree:\n  s=$(rightlink snapshot --keep 6h)\n  \
    rightlink count --snapshot \"$s\" --by hour\n  rightlink scan --snapshot \"$s\" --csv\n  rightlink snapshot release \"$s\"";

/// A longer list of gaps is left to `--json`.
const GAPS_SHOWN: usize = 10;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// For how long it can be read, at most the setting max-hold or an hour
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = duration)]
    keep: Duration,
    #[command(flatten)]
    keys: Keys,
    /// Print it as JSON, with its revision and its gaps
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the open snapshots, oldest first. It takes an admin, and exits with 3 if a range is down
    List {
        /// Print JSON lines
        #[arg(long)]
        json: bool,
    },
    /// Keep all of a snapshot for so long from now on. Exits with 1 if it is not open
    Keep {
        snapshot: SnapshotId,
        #[arg(value_name = "DURATION", value_parser = duration)]
        span: Duration,
        #[command(flatten)]
        keys: Keys,
    },
    /// End a snapshot, and free the room that its history takes. Exits with 1 if it is not open
    Release {
        snapshot: SnapshotId,
        #[command(flatten)]
        keys: Keys,
    },
}

/// Without any of these, a snapshot is of every table.
#[derive(clap::Args)]
struct Keys {
    /// Only the keys from this one on, as for `scan`. A role that is limited to some keys must name them
    #[arg(long, value_name = "K")]
    from: Option<String>,
    /// Only the keys before this one
    #[arg(long, value_name = "K")]
    to: Option<String>,
    #[command(flatten)]
    unit: TimeUnit,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

impl Keys {
    async fn enter(self, target: &Target) -> Result<(Fences, Notation)> {
        let notation = self.table.enter(target, self.notation).await?;
        let (from, to) = notation.range(self.from.as_deref(), self.to.as_deref(), self.unit)?;
        // A snapshot with no end takes in the other tables.
        let end = (self.table.name() == Some(DEFAULT_TABLE)).then_some(RESERVED_START);
        Ok((Fences::new(&from, to.as_deref().or(end)), notation))
    }
}

pub async fn run(target: &Target, Args { action, keep, keys, json }: Args) -> Result {
    match action {
        None => open(target, keep, keys, json).await,
        Some(Action::List { json }) => list(target, json).await,
        Some(Action::Keep { snapshot, span, keys }) => keep_for(target, snapshot, span, keys).await,
        Some(Action::Release { snapshot, keys }) => keep_for(target, snapshot, Duration::ZERO, keys).await,
    }
}

async fn open(target: &Target, keep: Duration, keys: Keys, json: bool) -> Result {
    let (keys, notation) = keys.enter(target).await?;
    let client = target.client().await?;
    let opened = client.open_snapshot(&keys, keep).await.inspect_err(|_| client.leases().end_all())?;
    let range = |keys: &Fences| match notation.form {
        KeyForm::Bytes if !notation.hex => bytes_to_json(keys),
        _ => {
            json!({"from": notation.show_bound(&keys.low), "to": keys.high.key().map(|high| notation.show_bound(high))})
        }
    };
    if let Err(failure) =
        output::line(if json { as_json(&opened, range) } else { opened.snapshot.id.to_string() })
    {
        // Nobody has been told its id.
        _ = client.release_snapshot(opened.snapshot.id, &keys).await;
        return Err(failure);
    }
    let gaps = &opened.snapshot.gaps;
    if gaps.is_empty() {
        return Ok(());
    }
    let shown: String =
        gaps.iter().take(GAPS_SHOWN).map(|gap| format!("\n  {}", notation.show_range(gap))).collect();
    let more = if gaps.len() > GAPS_SHOWN {
        "\n  and those that `rightlink snapshot list --json` shows"
    } else {
        ""
    };
    Err(Exit::Refused.because(format!(
        "The snapshot is open, but lacks {} that did not answer:{shown}{more}\nAll other keys can be read at it. See `rightlink status`.",
        count(gaps.len(), "range")
    )))
}

async fn keep_for(target: &Target, id: SnapshotId, span: Duration, keys: Keys) -> Result {
    let (keys, _) = keys.enter(target).await?;
    let failure = |error: Error| match error {
        Error::Invalid { .. } | Error::Refused { kind: Some(FailureKind::Denied), .. } => error.into(),
        _ if error.is_beyond_snapshot() => Exit::Refused.because(format!("refused: {}.", error.reason())),
        _ => Exit::Refused.because(format!(
            "refused: {}.\nIt may have taken effect for other keys. Run the same command again.",
            error.reason()
        )),
    };
    let Some(kept) = target.client().await?.keep_snapshot(id, &keys, span).await.map_err(failure)? else {
        return Err(Exit::Negative
            .because(format!("snapshot {id} is not open. `rightlink snapshot list` shows those that are.")));
    };
    note(match span.is_zero() {
        true => format!("Released snapshot {id}."),
        false => format!("Snapshot {id} is kept for {}.", show_span(span.max(kept.time_left))),
    });
    Ok(())
}

async fn list(target: &Target, json: bool) -> Result {
    let client = target.client().await?;
    // A role that may not list the tables is shown their numbers.
    let tables = client.tables().await.unwrap_or_default();
    let names = TableNames::from_iter(tables.iter().map(|table| (table.id(), table.name().into())));
    match client.snapshots().await {
        Err(error @ Error::Refused { kind: Some(FailureKind::Unavailable), .. }) => {
            let reachable = client.reachable_snapshots().await?;
            if !reachable.is_empty() {
                print(&reachable, &names, json)?;
            }
            Err(Exit::Refused.because(format!(
                "The list is partial: {}. See `rightlink status`.",
                names.put_into(error.reason())
            )))
        }
        all => print(&all?, &names, json),
    }
}

fn print(all: &[OpenSnapshot], names: &TableNames, json: bool) -> Result {
    if json {
        return all.iter().try_for_each(|open| output::line(as_json(open, |keys| names.to_json(keys))));
    }
    if all.is_empty() {
        note("No snapshot is open.");
        return Ok(());
    }
    let row = |OpenSnapshot { snapshot, time_left }: &OpenSnapshot| {
        let keys = if snapshot.keys == Fences::all() { "all".into() } else { names.show(&snapshot.keys) };
        [
            snapshot.id.to_string(),
            opened_at(snapshot.opened_at),
            show_span(*time_left),
            snapshot.gaps.len().to_string(),
            keys,
        ]
    };
    let header = ["SNAPSHOT", "OPENED", "TIME LEFT", "GAPS", "KEYS"].map(String::from);
    output::line(output::table(&Vec::from_iter([header].into_iter().chain(all.iter().map(row)))))
}

fn as_json(OpenSnapshot { snapshot, time_left }: &OpenSnapshot, range: impl Fn(&Fences) -> Value) -> String {
    let line = json!({
        "snapshot": snapshot.id.to_string(),
        "revision": snapshot.revision.to_string(),
        "opened": opened_at(snapshot.opened_at),
        "seconds_left": time_left.as_secs(),
        "keys": range(&snapshot.keys),
        "gaps": Vec::from_iter(snapshot.gaps.iter().map(range)),
    });
    line.to_string()
}

fn opened_at(micros: u64) -> String {
    Timestamp::from_second((micros / 1_000_000) as i64).map_or("-".into(), |time| time.to_string())
}

fn show_span(span: Duration) -> String {
    format!("{:#}", jiff::SignedDuration::from_secs(span.as_secs() as i64))
}
