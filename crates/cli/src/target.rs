//! The options that say which cluster a command talks to.

use std::ffi::OsString;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use clap::ArgMatches;
use rightlink_census::Fleet;
use rightlink_client::{Binding, Client, ClusterAddress, ClusterId, Credentials, Options, Table};
use rightlink_protocol::roster::bounds::MAX_SPAN;
use rightlink_wire::{Address, DEFAULT_TABLE, parse_address};

use crate::failure::{Exit, Result};

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Target {
    /// The cluster's address, as `init` printed it: its id, and some of its machines as HOST:PORT. Only `status`, and
    /// a cluster of `local up` without TLS, need no id
    #[arg(long, global = true, value_name = "ID@ADDR,...")]
    cluster: Option<String>,
    /// The cluster's id, if its address does not have it
    #[arg(long, global = true, value_name = "ID")]
    cluster_id: Vec<String>,
    /// Shared by all of the command's connections, so that they all reach the same cluster.
    #[arg(skip)]
    binding: OnceLock<Binding>,
    /// The table for which its clients are, unless that is the default one. `None` stands for all of them.
    #[arg(skip)]
    table: OnceLock<Option<Table>>,
    /// They are loaded once, and then follow their files, which do not fit together while they are being renewed.
    #[arg(skip)]
    credentials: OnceLock<Credentials>,
    /// How long to keep trying each request, such as 500ms or 1m
    #[arg(long, global = true, value_name = "DURATION", default_value = "5s", value_parser = duration)]
    pub timeout: Duration,
    /// Who you are, in a cluster with TLS: a directory from `rightlink cert issue`
    #[arg(long, global = true, value_name = "DIR")]
    tls: Option<OsString>,
}

impl Target {
    /// Takes the ids from the machines that the command names, as in `vouch ID@HOST:PORT`.
    pub fn take_ids_of_machines(&mut self, program: &clap::Command, matches: &ArgMatches) {
        let Some((name, given)) = matches.subcommand() else { return };
        let arguments = program.find_subcommand(name).into_iter().flat_map(clap::Command::get_arguments);
        let machines =
            arguments.filter(|argument| argument.get_value_names().is_some_and(|names| names == ["ADDR"]));
        let texts = machines.filter_map(|argument| given.get_raw(argument.get_id().as_str())).flatten();
        self.cluster_id.extend(texts.filter_map(|text| Some(text.to_str()?.split_once('@')?.0.to_owned())));
    }

    /// Reads `--cluster` and `--cluster-id`. They are parsed only here, so that a stray variable cannot trouble a
    /// command that does not use it.
    fn cluster_address(&self) -> Result<ClusterAddress> {
        self.complete(self.cluster.as_deref().filter(|text| !text.trim().is_empty()).as_slice())
    }

    /// Reads a cluster's address, which has no hosts if there are no parts, and adds the id of `--cluster-id`.
    pub fn complete(&self, parts: &[impl AsRef<str>]) -> Result<ClusterAddress> {
        let add = |address: ClusterAddress, text: &str| {
            let id =
                text.parse().map_err(|error| format!("`{}` is not an id: {error}", text.escape_debug()))?;
            address.with_id(Some(id))
        };
        let mut ids = self.cluster_id.iter().map(|text| text.trim()).filter(|text| !text.is_empty());
        let address =
            if parts.is_empty() { Ok(Default::default()) } else { ClusterAddress::from_parts(parts) };
        let address = address.and_then(|address| ids.try_fold(address, add));
        address.map_err(|problem| Exit::BadInput.because(format!("{problem}. Nothing was changed.")))
    }

    /// Returns the machines of `--cluster`, of which there is at least one.
    pub fn addresses(&self) -> Result<Vec<Address>> {
        Some(self.cluster_address()?.hosts).filter(|hosts| !hosts.is_empty()).ok_or_else(|| {
            Exit::BadInput.because(
                "which cluster? Give --cluster ID@HOST:PORT or set RIGHTLINK_CLUSTER. To make one on this \
                 machine, run `rightlink local up`.",
            )
        })
    }

    /// Returns the id that the user gave, in the cluster's address or by itself.
    pub fn cluster_id(&self) -> Result<Option<ClusterId>> {
        Ok(self.cluster_address()?.id)
    }

    /// Returns the command's binding to its cluster.
    pub fn binding(&self) -> Result<&Binding> {
        let given = self.cluster_id()?;
        Ok(self.binding.get_or_init(|| given.map_or_else(Binding::default, Binding::to)))
    }

    pub fn tls_dir(&self) -> Option<&Path> {
        self.tls.as_ref().filter(|dir| !dir.is_empty()).map(Path::new)
    }

    pub fn credentials(&self) -> Result<Option<Credentials>> {
        let Some(dir) = self.tls_dir() else { return Ok(None) };
        if let Some(loaded) = self.credentials.get() {
            _ = loaded.refresh();
            return Ok(Some(loaded.clone()));
        }
        let loaded = Credentials::load(dir)?;
        Ok(Some(self.credentials.get_or_init(|| loaded).clone()))
    }

    pub async fn client(&self) -> Result<Client> {
        self.client_of(&self.addresses()?).await
    }

    /// Returns a client that reaches the same cluster at other addresses than those of `--cluster`.
    pub async fn client_of(&self, addresses: &[Address]) -> Result<Client> {
        let (tls, cluster) = (self.credentials()?, self.binding()?.clone());
        let options = Options { timeout: self.timeout, tls, cluster, ..Options::default() };
        let client = Client::connect(addresses, options).await?.outwaiting_writes(true);
        crate::ending::watch_snapshots_of(&client);
        Ok(match self.table.get() {
            Some(None) => client.with_all_tables(),
            _ => client.with_table(self.table().cloned()),
        })
    }

    /// Has all of the command's later clients be for the table of this name.
    pub async fn enter_table(&self, name: &str) -> Result {
        if name != DEFAULT_TABLE {
            let table = self.client().await?.table(name).await?.current_table().cloned();
            self.table.set(table).expect("a command has one table");
        }
        Ok(())
    }

    /// Has them use the keys of all tables, as those are stored.
    pub fn enter_all_tables(&self) {
        self.table.set(None).expect("a command has one table");
    }

    pub fn table(&self) -> Option<&Table> {
        self.table.get()?.as_ref()
    }

    /// Names the command's table within a sentence.
    pub fn describe_table(&self) -> String {
        self.table().map_or("the default table".into(), |table| format!("the table `{}`", table.name()))
    }

    pub fn fleet(&self) -> Result<Fleet> {
        self.fleet_of(self.addresses()?)
    }

    /// Fails at once if no id was given and the fleet's cluster requires one.
    pub async fn require_id(&self, fleet: &Fleet) -> Result {
        if self.cluster_id()?.is_none() {
            fleet.require_id().await?;
        }
        Ok(())
    }

    /// Through other machines than those of `--cluster`. If that is given too, they must be in its cluster.
    pub fn fleet_of(&self, seeds: Vec<Address>) -> Result<Fleet> {
        let fleet = Fleet::new(self.addresses().unwrap_or_default(), self.timeout, self.credentials()?);
        Ok(fleet.bound_by(self.binding()?).through(seeds).waiting_at_first())
    }
}

/// Reads the address of one machine. [`Target::take_ids_of_machines`] takes the id that may come before it.
pub fn address(text: &str) -> std::result::Result<Address, String> {
    parse_address(&text.parse::<ClusterAddress>()?.hosts.join(","))
}

/// Above zero, and short enough to add to any clock.
pub fn duration(text: &str) -> std::result::Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok();
    duration.filter(|d| !d.is_zero() && *d <= MAX_SPAN).ok_or("write a time above zero, such as 500ms or 5s")
}
