//! `rightlink cert`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rightlink_access::{Authority, Credentials, Identity, Role, check_name};
use rightlink_census::{Census, Fleet, Group};
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::audit::Announcement;
use rightlink_protocol::proxy::REVOCATIONS_MAX_AGE;
use rightlink_protocol::roster::{Roster, is_roster_group};
use rightlink_wire::{Address, split_shard};

use super::set;
use crate::failure::{Exit, Result};
use crate::output::{self, note};
use crate::target::{self, Target};
use crate::wait;

pub const EXAMPLE: &str = "\
Getting started:
  rightlink cert init
  rightlink cert issue m1 --role machine --host 10.0.0.1     for `rightlink node --tls`
  rightlink cert issue ann --role admin
  rightlink cert issue gate-4 --role scanner:17,40-49
  rightlink cert issue planner --role 'app:loads/17/*=write,default/17=read'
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
    /// Issuing a name again renews it. Copy the new files over the old: nothing needs a restart. A smaller role needs a new
    /// name, since the old certificate would keep its rights.
    Issue {
        /// Who it is. Give each holder its own, since this is what gets revoked
        #[arg(value_parser = name)]
        name: String,
        /// machine, admin, reader, backup, scanner:DEPOTS such as scanner:17,40-49, proxy:DEPOTS, or proxy for any key. A scanner
        /// or a proxy may delete ranges only if +erase is added, as in scanner:17+erase. With +add-only it may neither overwrite
        /// nor delete a record. app:RIGHTS lists TABLE=RIGHT, TABLE/DEPOTS=RIGHT or TABLE/PREFIX*=RIGHT, where RIGHT is read, add,
        /// write or erase. reader:DEPOTS reads only those, and `where`, alone or among RIGHTS, looks parcels up
        #[arg(long)]
        role: Role,
        /// For a machine or a proxy: the host of its address, and any other by which it is called
        #[arg(long, value_name = "HOST,...")]
        host: Vec<String>,
        /// Such as 90d [default: 365d]
        #[arg(long, value_name = "DURATION", value_parser = target::duration)]
        valid_for: Option<Duration>,
    },
    /// Check the certificate given by --tls, and print whose it is and when it expires
    Show,
    /// Shut an identity out of the whole cluster, and end its connections
    ///
    /// It exits with 0 once no machine and no proxy admits the name, which takes five seconds. Otherwise it names the machines
    /// that may, even drained ones, and exits with 4.
    Revoke {
        #[arg(value_parser = name)]
        name: String,
        /// Revoke the name even if the authority's directory no longer has its certificate
        #[arg(long)]
        force: bool,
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
            if role.to_string().contains("/*=") {
                note(
                    "A prefix that ends with a slash fits only a table of bytes. For a depot or a series elsewhere, write TABLE/17=RIGHT.",
                );
            }
            let act = Announcement::IssueCertificate { name: name.clone(), role: role.to_string() };
            let path = Authority::open(&dir)?.issue(&Identity { name, role }, &host, life)?;
            announce(target, act).await;
            output::line(path.display())?;
        }
        Action::Show => {
            let missing = || Exit::BadInput.because("which certificate? Give --tls DIR.");
            let credentials = target.credentials()?.ok_or_else(missing)?;
            let (identity, expiry) = (credentials.certificate().identity, credentials.expiry());
            output::line(format!("{identity}, until {}", humantime::format_rfc3339_seconds(expiry.at)))?;
            if expiry.authority.is_some() {
                note(format!("That is when {expiry} expires."));
            }
        }
        Action::Revoke { name, force } => revoke(target, &dir, name, force).await?,
        Action::Reinstate { name } => reinstate(target, &dir, name).await?,
        Action::Revoked => {
            Census::take(&target.fleet()?).await?.roster.settings.revoked.iter().try_for_each(output::line)?
        }
        Action::Rotate => {
            Authority::open(&dir)?.rotate()?;
            announce(target, Announcement::RotateAuthority).await;
            note(
                "There is a new key. Copy ca.pem to every holder first. Then issue every certificate again and \
                 hand it out, and then run `rightlink cert retire`.",
            );
        }
        Action::Retire => {
            Authority::open(&dir)?.retire_old_keys()?;
            announce(target, Announcement::RetireAuthority).await;
            note("Only the newest key is trusted now. Copy ca.pem to every holder.");
        }
    }
    Ok(())
}

/// Records an act of the authority, if the command has been given a cluster. The act stands even if that fails, since a
/// new certificate may be what it takes to reach the cluster.
async fn announce(target: &Target, act: Announcement) {
    let record = async || -> Result { Ok(target.client().await?.announce(act).await?) };
    if target.addresses().is_ok()
        && target.tls_dir().is_some()
        && let Err(failure) = record().await
    {
        note(format!(
            "That is done, but it could not be put into the cluster's audit trail: {}",
            failure.message
        ));
    }
}

/// Looks in `dir`, and beside the caller's own certificate, where `cert issue` put that.
fn find_authorities(target: &Target, dir: &Path) -> Vec<Authority> {
    let places = [Some(dir), target.tls_dir().and_then(Path::parent)];
    places.into_iter().flatten().filter_map(|dir| Authority::open(dir).ok()).collect()
}

/// Brings the authorities' lists up to date. The cluster's list stands even if that fails.
fn list_as_revoked(authorities: &[Authority], name: &str, is_revoked: bool) {
    if let Err(error) = authorities.iter().try_for_each(|authority| authority.set_revoked(name, is_revoked)) {
        note(format!("Machines that are in no cluster will not know of this: {error}"));
    }
}

async fn revoke(target: &Target, dir: &Path, name: String, force: bool) -> Result {
    require_other_admin(target, &name)?;
    // The cluster keeps no list of names, so only the authority can tell a slip from a holder.
    let authorities = find_authorities(target, dir);
    if authorities.is_empty() {
        note(format!(
            "There is no authority in {}, so check for yourself that `{name}` is spelt right.",
            dir.display()
        ));
    } else if !force && !authorities.iter().any(|authority| authority.has_issued(&name)) {
        return Err(Exit::BadInput.because(format!(
            "the authority has no record of a certificate named `{name}`. Nothing was changed. Check the name and \
             --dir, or add --force to revoke it all the same."
        )));
    }
    set::change(target, Setting::Revoke(name.clone())).await?;
    list_as_revoked(&authorities, &name, true);
    await_revocation(target, &name).await?;
    note(format!("`{name}` is revoked."));
    Ok(())
}

/// Fails unless no machine and no proxy admits `name` any more, or will after a restart.
async fn await_revocation(target: &Target, name: &str) -> Result {
    let unsure = |problem: String| Exit::Unknown.because(format!("`{name}` is revoked, but {problem}."));
    let fleet = target.fleet()?;
    let deadline = Instant::now() + target.timeout;
    loop {
        let census = Census::take(&fleet)
            .await
            .map_err(|error| unsure(format!("no machine confirms that: {error}")))?;
        let (listed, removed) = unaware_of(name, &census.roster, &fleet).await;
        if listed.is_empty() && removed.is_empty() {
            break;
        }
        // The listed machines have had their time. A removed one may be about to hear of it, or to say farewell.
        if !listed.is_empty() || Instant::now() >= deadline {
            let all = [&listed[..], &removed[..]].concat();
            return Err(unsure(format!("it may still be admitted by {}", output::list(&all))).and(&format!(
                "All other machines refuse it. Bring those back, or if they are stopped for good, run \
                 `rightlink drain {} --gone`. Then run this command again.",
                all.join(" ")
            )));
        }
        wait::pause(census.machines.len()).await;
    }
    // No machine knows all the proxies, but each stops when its list is this old. Its clock may be a little slow.
    let proxies_know_at = Instant::now() + REVOCATIONS_MAX_AGE + REVOCATIONS_MAX_AGE / 20;
    await_quorum(&fleet, name, target.timeout).await.map_err(|reason| {
        unsure(format!("a machine that restarts may not hear of that: {reason}"))
            .and("See `rightlink status`, and run this command again.")
    })?;
    tokio::time::sleep_until(proxies_know_at.into()).await;
    Ok(())
}

/// Returns the nodes that do not show `name` as revoked: those of the cluster, and those that were removed from it and may still run.
///
/// Silence does not show that a machine is stopped, and nor does a closed port. It may be serving behind a firewall.
async fn unaware_of(name: &str, roster: &Roster, fleet: &Fleet) -> (Vec<Address>, Vec<Address>) {
    let listed = Vec::from_iter(roster.nodes().map(|(_, entry)| entry.address.clone()));
    let removed = roster.removed_without_farewell().filter(|(_, address)| split_shard(address).1 == 0);
    let removed = Vec::from_iter(BTreeSet::from_iter(removed.map(|(_, address)| address.clone())));
    let setting = Setting::Revoke(name.into());
    let ask = |nodes| set::until_heard(fleet, nodes, &setting, roster, Duration::ZERO);
    tokio::join!(ask(&listed), ask(&removed))
}

/// Waits until a quorum has stored the revocation of `name`, so that every restart hears of it, or says why none has.
async fn await_quorum(fleet: &Fleet, name: &str, timeout: Duration) -> std::result::Result<(), String> {
    let deadline = Instant::now() + timeout;
    loop {
        let census = Census::take(fleet).await.map_err(|error| error.to_string())?;
        // The roster's leader reaches the others, which a machine that has just been revoked does not.
        let leader = census.groups().iter().find(|group| is_roster_group(group.id)).and_then(Group::leader);
        let reason = match leader.filter(|_| census.roster.settings.revoked.contains(name)) {
            Some(leader) => {
                let request = AdminRequest::AwaitQuorum(census.roster.epoch());
                let Err(error) = fleet.probe(&census.address(leader), request).await else { return Ok(()) };
                error.reason().to_owned()
            }
            None => "the roster's group is not serving".to_owned(),
        };
        if Instant::now() >= deadline {
            return Err(reason);
        }
        wait::pause(census.machines.len()).await;
    }
}

async fn reinstate(target: &Target, dir: &Path, name: String) -> Result {
    require_other_admin(target, &name)?;
    let before = set::change(target, Setting::Reinstate(name.clone())).await?;
    list_as_revoked(&find_authorities(target, dir), &name, false);
    if !before.roster.settings.revoked.contains(&name) {
        return Err(
            Exit::Negative.because(format!("`{name}` was not revoked. See `rightlink cert revoked`."))
        );
    }
    note(format!("`{name}` is no longer revoked."));
    Ok(())
}

/// Nobody may change their own standing, since they could not undo it.
fn require_other_admin(target: &Target, name: &str) -> Result {
    let problem = match target.credentials()?.as_ref().map(Credentials::certificate) {
        None => "give an admin's certificate with --tls DIR. Nothing was changed.".into(),
        Some(own) if own.identity.name == name => {
            format!("`{name}` is you. Nothing was changed. Use another admin's --tls.")
        }
        Some(_) => return Ok(()),
    };
    Err(Exit::BadInput.because(problem))
}
