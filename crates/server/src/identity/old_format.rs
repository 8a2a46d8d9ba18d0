//! Refusing the directory of a cluster whose format this release does not serve.
//!
//! The stamp cannot decide that, since `upgrade finalize` seals the directories before it changes the roster. Nor can the
//! identity, whose roster is the one with which the machine was admitted. So the data is read, and nothing is written.

use std::path::Path;
use std::sync::Arc;

use rightlink_disk::fs::OsFs;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Config, Format, Machine, Start, Time};

use crate::ServerError;
use crate::identity::directory::Contents;
use crate::identity::file::Identity;

/// Fails unless this release can run on what the directory at `path` holds.
///
/// An identity of an earlier format is given the latest roster, which the start then saves. So the data is read twice only
/// once, and a machine that later loses its data does not fall back to a roster of that format.
pub fn admit(path: &Path, contents: Contents) -> Result<Contents, ServerError> {
    let require =
        |format: Format| format.check_served().map_err(|why| ServerError::TooOld { path: path.into(), why });
    match contents {
        Contents::Member(identity) if identity.roster.format() < Format::OLDEST_SERVED => {
            let roster = latest_roster(path, &identity)?;
            require(roster.format())?;
            // A machine that has been removed finds its own address only in the earlier one.
            let is_listed = roster.machines.contains_key(&identity.machine);
            Ok(Contents::Member(if is_listed {
                Box::new(Identity { roster, ..*identity })
            } else {
                identity
            }))
        }
        Contents::Orphaned(owner) => {
            rightlink_disk::check_format(&OsFs, &path.join(owner.folder_name()))?.map_or(Ok(()), require)?;
            Ok(contents)
        }
        contents => Ok(contents),
    }
}

/// Returns the roster with which the machine would start.
fn latest_roster(path: &Path, identity: &Identity) -> Result<Roster, ServerError> {
    let folder = path.join(identity.owner().folder_name());
    let roster = identity.roster.clone();
    rightlink_disk::check_format(&OsFs, &folder)?;
    let recovered = match rightlink_disk::peek(Arc::new(OsFs), &folder) {
        Ok(Some(recovered)) => recovered,
        Err(error) if error.is_failed_read() => return Err(error.into()),
        // Files are missing or damaged. The earlier release mends that, and has the machine catch up.
        Ok(None) | Err(_) => return Ok(roster),
    };
    let config =
        Config { me: identity.machine, start: Start(0), roster, cache_bytes: 0, limits: Default::default() };
    Ok(Machine::new(Time::ZERO, config, recovered).roster().clone())
}
