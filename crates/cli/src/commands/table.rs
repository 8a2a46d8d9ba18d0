//! `rightlink table`

use std::time::Instant;

use rightlink_client::{Error, FailureKind, Table};
use rightlink_protocol::admin::Setting;
use rightlink_protocol::roster::{Roster, TableChange, check_table_name};
use rightlink_protocol::{Depots, Format};
use rightlink_tree::Fences;
use rightlink_wire::DEFAULT_TABLE;
use serde_json::json;

use super::set;
use super::set::retention::{self, Span};
use crate::confirm::{self, Consent};
use crate::failure::{Exit, Result};
use crate::output::{self, note};
use crate::target::Target;
use crate::wait;

const INDEX_TABLE: &str = "system.parcels";

pub const EXAMPLE: &str = "\
Getting started:
  rightlink table create loads --key bytes --atomic
  rightlink table create temps --key timed --retention 7d
  rightlink put --table loads 17/truck-7/1Z9 loaded
  rightlink put --table temps 4/2027-01-01T08:00:00Z/probe-1 3.5";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an empty table
    Create {
        /// Small letters, digits, - and _
        #[arg(value_parser = name)]
        name: String,
        /// What its keys are. That cannot be changed later
        #[arg(long, value_name = "KIND")]
        key: KeyKind,
        /// Keep together the keys that agree up to their first slash, so that one write can change several of them
        #[arg(long)]
        atomic: bool,
        /// For timed keys: how old the TIME in a key may get, such as 8h or 30d [default: off]
        #[arg(long, value_name = "DURATION", value_parser = retention::span, default_value = "off", hide_default_value = true)]
        retention: Span,
    },
    /// Print each table with its settings
    List {
        /// Print JSON lines
        #[arg(long)]
        json: bool,
    },
    /// Change a timed table's retention. It first shows what it would remove, and asks
    Set {
        #[arg(value_parser = name)]
        name: String,
        /// How old the TIME in a key may get, such as 8h or 30d, or off
        #[arg(long, value_name = "DURATION", value_parser = retention::span)]
        retention: Span,
        #[command(flatten)]
        consent: Consent,
    },
    /// Remove a table and all its records. It first shows how many those are, and asks
    Drop {
        #[arg(value_parser = name)]
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum KeyKind {
    /// Any bytes, which are taken as typed
    Bytes,
    /// SERIES/TIME/ID, where SERIES is a number. They are laid out as scans are
    Timed,
}

fn name(text: &str) -> std::result::Result<String, String> {
    match text {
        DEFAULT_TABLE => {
            Err("the default table always exists. `rightlink set retention` changes its retention".into())
        }
        INDEX_TABLE => Err("`rightlink set parcel-index` makes and removes that table".into()),
        _ => check_table_name(text).map(|()| text.into()),
    }
}

pub async fn run(target: &Target, Args { action }: Args) -> Result {
    match action {
        Action::Create { name, key, atomic, retention } => create(target, name, key, atomic, retention).await,
        Action::List { json } => list_current(target, json).await,
        Action::Set { name, retention, consent } => set_retention(target, name, retention, consent).await,
        Action::Drop { name, consent } => {
            let id = enter(target, &name).await?.id();
            note(format!("The table `{name}` is to be dropped."));
            confirm::show(&target.client().await?, &Fences::all()).await;
            consent.require()?;
            set::change(target, Setting::Table(name.clone(), TableChange::Drop(id))).await?;
            // No gateway may then take the name of a new table for this one's.
            tokio::time::sleep(Table::NAME_LEASE).await;
            note(format!("Dropped the table `{name}`. Its room is being freed."));
            Ok(())
        }
    }
}

async fn enter<'a>(target: &'a Target, name: &str) -> Result<&'a Table> {
    target.enter_table(name).await?;
    Ok(target.table().expect("it is not the default one"))
}

fn needs_times() -> crate::failure::Failure {
    Exit::BadInput.because("only a table with `--key timed` can have a retention. Nothing was changed.")
}

async fn create(target: &Target, name: String, key: KeyKind, is_atomic: bool, span: Span) -> Result {
    let is_timed = key == KeyKind::Timed;
    let retention = match span {
        Some(_) if !is_timed => return Err(needs_times()),
        Some(span) => Some(retention::anchored(target, span, Depots::all()).await?.0),
        None => None,
    };
    set::change(target, Setting::Table(name.clone(), TableChange::Create { is_timed, is_atomic, retention }))
        .await?;
    note(format!("Created the table `{name}`."));
    Ok(())
}

async fn set_retention(target: &Target, name: String, span: Span, consent: Consent) -> Result {
    let id = enter(target, &name).await?.id();
    let retention = match span {
        Some(_) if !id.kind().is_timed => return Err(needs_times()),
        Some(span) => {
            let retention = retention::propose(target, span, Depots::all()).await?;
            consent.require()?;
            Some(retention)
        }
        None => None,
    };
    let outcome = retention.as_ref().map_or("off".into(), |retention| retention.span_text());
    set::change(target, Setting::Table(name.clone(), TableChange::Retain(id, retention))).await?;
    retention::await_logs(&target.fleet()?, target.timeout).await?;
    note(format!("The retention of `{name}` is now {outcome}."));
    Ok(())
}

/// Prints the best list that there is, and fails if the machines that gave it may have missed a change.
async fn list_current(target: &Target, json: bool) -> Result {
    let (fleet, deadline) = (target.fleet()?, Instant::now() + target.timeout);
    let mut current = fleet.current_roster(&fleet.newest_roster().await?).await?;
    while current.is_in_doubt && Instant::now() < deadline {
        wait::pause(1).await;
        current = fleet.current_roster(&current.roster).await?;
    }
    // No roster of format 10 can be confirmed, but a machine that is cut off from its groups refuses this.
    let is_cut_off =
        current.roster.format() == Format::V10 && is_unavailable(target.client().await?.tables().await);
    list(&current.roster, json)?;
    if !current.is_in_doubt && !is_cut_off {
        return Ok(());
    }
    Err(Exit::Refused.because(
        "The list may be out of date, since the roster's group cannot be reached to confirm it. See `rightlink status`.",
    ))
}

fn is_unavailable<T>(answer: std::result::Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Refused { kind: Some(FailureKind::Unavailable), .. }))
}

fn list(roster: &Roster, json: bool) -> Result {
    let mut tables = Vec::from_iter(roster.tables().iter().map(|table| {
        let kind = table.id.kind();
        (
            &table.name[..],
            if kind.is_timed { "timed" } else { "bytes" },
            kind.is_atomic,
            table.retention.as_ref(),
        )
    }));
    tables.sort_by_key(|&(name, ..)| name);
    tables.insert(0, (DEFAULT_TABLE, "scans", false, roster.settings.retention.as_ref()));
    tables.extend(roster.parcel_index().is_on().then_some((INDEX_TABLE, "index", false, None)));
    if json {
        return tables.into_iter().try_for_each(|(name, key, atomic, retention)| {
            output::line(json!({
                "name": name,
                "key": key,
                "atomic": atomic,
                "prefix_hex": roster.tables().named(name).map(|table| hex::encode(table.id.prefix())),
                "retention": retention.map(|retention| retention.span_text()),
                "retention_ms": retention.map(|retention| retention.span.as_millis() as u64),
                "retention_depots": retention.filter(|it| it.ext.table.is_none()).map(|it| it.depots.to_string()),
            }))
        });
    }
    let mut rows = vec![["NAME", "KEY", "ATOMIC", "RETENTION"].map(String::from)];
    rows.extend(tables.into_iter().map(|(name, key, atomic, retention)| {
        let retention = retention.map_or("off".into(), retention::describe);
        [name.into(), key.into(), if atomic { "yes" } else { "no" }.into(), retention]
    }));
    output::line(output::table(&rows))
}
