//! `rightlink cert`

use std::path::PathBuf;
use std::time::Duration;

use rightlink_access::{Authority, Credentials, Identity, Role, check_name};
use rightlink_census::{Census, Fleet};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Setting};
use tokio::time::Instant;

use super::set;
use crate::failure::{Exit, Result};
use crate::output::{self, list, note};
use crate::target::{self, Target};
use crate::wait;

pub const EXAMPLE: &str = "\
Getting started:
  rightlink cert init
  rightlink cert issue m1 --role machine --host 10.0.0.1     for `rightlink node --tls`
  rightlink cert issue ann --role admin
  rightlink cert issue gate-4 --role scanner:17,40-49
  rightlink status --cluster 10.0.0.1:7400 --tls rightlink-certs/ann";

#[derive(clap::Args)]
pub struct Args {
    /// The authority's directory. Whoever can read its ca-key.pem can become anyone, so keep it off the machines
    #[arg(long, global = true, value_name = "D", default_value = "rightlink-certs")]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a new authority
    Init,
    /// Write D/NAME, which is what its holder gives to --tls, and print its path
    ///
    /// Issuing a name again renews it. Copy the new files over the old: nothing needs a restart.
    Issue {
        /// Who it is. Give each holder its own, since this is what gets revoked
        #[arg(value_parser = name)]
        name: String,
        /// machine, admin, reader, or scanner:DEPOTS such as scanner:17,40-49
        #[arg(long)]
        role: Role,
        /// For a machine: the host of its address, and any other by which it is called
        #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
        host: Vec<String>,
        /// Such as 90d [default: 365d]
        #[arg(long, value_name = "DURATION", value_parser = target::duration)]
        valid_for: Option<Duration>,
    },
    /// Check the certificate given by --tls, and print whose it is and when it expires
    Show,
    /// Shut an identity out of the whole cluster, and end its connections
    Revoke {
        #[arg(value_parser = name)]
        name: String,
    },
    /// Let a revoked name in again, with every certificate that was ever issued to it
    Reinstate {
        #[arg(value_parser = name)]
        name: String,
    },
    /// List the names that the cluster has revoked
    Revoked,
    /// Begin to replace the authority's key: sign with a new one, and trust both
    Rotate,
    /// Finish replacing the authority's key: trust only the newest
    Retire,
}

fn name(text: &str) -> std::result::Result<String, String> {
    check_name(text).map(|()| text.into())
}

pub async fn run(target: &Target, Args { dir, action }: Args) -> Result {
    match action {
        Action::Init => {
            Authority::create(&dir)?;
            note(format!("Made an authority in {}. Next, `rightlink cert issue`.", dir.display()));
        }
        Action::Issue { name, role, host, valid_for } => {
            let life = valid_for.unwrap_or(Authority::USUAL_LIFE);
            output::line(Authority::open(&dir)?.issue(&Identity { name, role }, &host, life)?.display())?;
        }
        Action::Show => {
            let missing = || Exit::BadInput.because("which certificate? Give --tls DIR.");
            let certificate = target.credentials()?.ok_or_else(missing)?.certificate();
            let expires = humantime::format_rfc3339_seconds(certificate.expires);
            output::line(format!("{}, until {expires}", certificate.identity))?;
        }
        Action::Revoke { name } => change_standing(target, name, true).await?,
        Action::Reinstate { name } => change_standing(target, name, false).await?,
        Action::Revoked => {
            Census::take(&target.fleet()?).await?.roster.settings.revoked.iter().try_for_each(output::line)?
        }
        Action::Rotate => {
            Authority::open(&dir)?.rotate()?;
            note(
                "There is a new key. Copy ca.pem to every holder first. Then issue every certificate again and \
                 hand it out, and then run `rightlink cert retire`.",
            );
        }
        Action::Retire => {
            Authority::open(&dir)?.retire_old_keys()?;
            note("Only the newest key is trusted now. Copy ca.pem to every holder.");
        }
    }
    Ok(())
}

async fn change_standing(target: &Target, name: String, revoke: bool) -> Result {
    let own = target.credentials()?.as_ref().map(Credentials::certificate);
    let Some(own) = own else {
        return Err(
            Exit::BadInput.because("give an admin's certificate with --tls DIR. Nothing was changed.")
        );
    };
    if own.identity.name == name {
        return Err(Exit::BadInput
            .because(format!("`{name}` is you. Nothing was changed. Use another admin's --tls.")));
    }
    let fleet = target.fleet()?;
    let setting = if revoke { Setting::Revoke(name.clone()) } else { Setting::Reinstate(name.clone()) };
    let census = set::change(&fleet, setting).await?;
    note(format!("`{name}` is {}.", if revoke { "revoked" } else { "no longer revoked" }));

    let deadline = Instant::now() + target.timeout;
    let mut unaware: Vec<_> = census.up().map(|status| census.address(status.machine)).collect();
    loop {
        let knows = async |address: &str| verdict(&fleet, address, &name).await == Some(revoke);
        let answers = rightlink_census::fleet::for_each(&unaware, |address| knows(address)).await;
        unaware = unaware.into_iter().zip(answers).filter(|(_, knows)| !knows).map(|(at, _)| at).collect();
        if unaware.is_empty() || Instant::now() > deadline {
            break;
        }
        wait::pause(unaware.len()).await;
    }
    unaware.extend(census.roster.machines.keys().filter(|&&m| !census.is_up(m)).map(|&m| census.address(m)));
    if !unaware.is_empty() {
        note(format!(
            "Not yet confirmed by {}. A machine hears of it once it reaches the others.",
            list(unaware)
        ));
    }
    Ok(())
}

/// Whether this machine takes the name for revoked, if it answers.
async fn verdict(fleet: &Fleet, address: &str, name: &str) -> Option<bool> {
    match fleet.probe(address, AdminRequest::Roster).await {
        Ok(AdminReply::Roster(roster)) => Some(roster.settings.revoked.contains(name)),
        _ => None,
    }
}
