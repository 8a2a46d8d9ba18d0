//! The options that say which cluster a command talks to.

use std::ffi::OsString;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_client::{Binding, Client, ClusterId, Credentials, Options};
use rightlink_wire::Address;

use crate::failure::{Exit, Result};

const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Target {
    /// Some of the cluster's machines, as HOST:PORT. The others are learnt from them
    #[arg(long, global = true, env = "RIGHTLINK_CLUSTER", value_name = "ADDR,...", hide_env_values = true)]
    cluster: Option<String>,
    /// Refuse to work with any cluster but this one, whose id `status` prints [default: the one that answers]
    #[arg(long, global = true, env = "RIGHTLINK_CLUSTER_ID", value_name = "ID", hide_env_values = true)]
    cluster_id: Option<String>,
    /// Shared by all of the command's connections, so that they all reach the same cluster.
    #[arg(skip)]
    binding: OnceLock<Binding>,
    /// How long to keep trying each request, such as 500ms or 1m
    #[arg(long, global = true, value_name = "DURATION", default_value = "5s", value_parser = duration)]
    pub timeout: Duration,
    /// Who you are, in a cluster with TLS: a directory from `rightlink cert issue`
    #[arg(long, global = true, env = "RIGHTLINK_TLS", value_name = "DIR", hide_env_values = true)]
    tls: Option<OsString>,
}

impl Target {
    /// Parsed only here, so that a stray variable cannot trouble a command that does not use it.
    pub fn addresses(&self) -> Result<Vec<Address>> {
        let Some(cluster) = self.cluster.as_deref().filter(|cluster| !cluster.is_empty()) else {
            return Err(Exit::BadInput.because(
                "which cluster? Give --cluster HOST:PORT or set RIGHTLINK_CLUSTER. To make one on this \
                 machine, run `rightlink local up`.",
            ));
        };
        cluster.split(',').map(|text| address(text.trim()).map_err(|e| Exit::BadInput.because(e))).collect()
    }

    /// Returns the id that the user gave, if any.
    pub fn cluster_id(&self) -> Result<Option<ClusterId>> {
        let Some(text) = self.cluster_id.as_deref().filter(|text| !text.is_empty()) else { return Ok(None) };
        text.parse()
            .map(Some)
            .map_err(|error| Exit::BadInput.because(format!("`{text}` is not an id: {error}.")))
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
        Ok(self.tls_dir().map(Credentials::load).transpose()?)
    }

    pub async fn client(&self) -> Result<Client> {
        let (tls, cluster) = (self.credentials()?, self.binding()?.clone());
        let options = Options { timeout: self.timeout, tls, cluster, ..Options::default() };
        Ok(Client::connect(&self.addresses()?, options).await?)
    }

    pub fn fleet(&self) -> Result<Fleet> {
        self.fleet_of(self.addresses()?)
    }

    /// Through other machines than those of `--cluster`. If that is given too, they must be in its cluster.
    pub fn fleet_of(&self, seeds: Vec<Address>) -> Result<Fleet> {
        let fleet = Fleet::new(self.addresses().unwrap_or_default(), self.timeout, self.credentials()?);
        Ok(fleet.bound_by(self.binding()?).through(seeds))
    }
}

pub fn address(text: &str) -> std::result::Result<Address, String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err(format!("`{text}` is not an address: write HOST:PORT, such as 10.0.0.1:7400")),
    }
}

/// Above zero, and short enough to add to any clock.
pub fn duration(text: &str) -> std::result::Result<Duration, &'static str> {
    let duration = humantime::parse_duration(text).ok();
    duration
        .filter(|d| !d.is_zero() && *d <= MAX_DURATION)
        .ok_or("write a time above zero, such as 500ms or 5s")
}
