//! The options that say which cluster a command talks to.

use std::ffi::OsString;
use std::path::Path;
use std::time::Duration;

use rightlink_census::Fleet;
use rightlink_client::{Client, Credentials, Options};
use rightlink_wire::Address;

use crate::failure::{Exit, Result};

const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching a cluster")]
pub struct Target {
    /// Some of the cluster's machines, as HOST:PORT. The others are learnt from them
    #[arg(long, global = true, env = "RIGHTLINK_CLUSTER", value_name = "ADDR,...", hide_env_values = true)]
    cluster: Option<String>,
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

    pub fn tls_dir(&self) -> Option<&Path> {
        self.tls.as_ref().filter(|dir| !dir.is_empty()).map(Path::new)
    }

    pub fn credentials(&self) -> Result<Option<Credentials>> {
        Ok(self.tls_dir().map(Credentials::load).transpose()?)
    }

    pub async fn client(&self) -> Result<Client> {
        let options = Options { timeout: self.timeout, tls: self.credentials()?, ..Options::default() };
        Ok(Client::connect(&self.addresses()?, options).await?)
    }

    pub fn fleet(&self) -> Result<Fleet> {
        self.fleet_of(self.addresses()?)
    }

    /// Through other machines than those of `--cluster`.
    pub fn fleet_of(&self, seeds: Vec<Address>) -> Result<Fleet> {
        Ok(Fleet::new(seeds, self.timeout, self.credentials()?))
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
