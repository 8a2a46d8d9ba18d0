//! Revoking what the backup's cluster had revoked, before any of its records can be read here.

use rightlink_protocol::admin::Setting;
use rightlink_protocol::proxy::REVOCATIONS_MAX_AGE;
use rightlink_protocol::roster::Roster;

use crate::archive::view::Backup;
use crate::commands::set;
use crate::failure::Result;
use crate::output::{list, note};
use crate::target::Target;

/// Revokes the backup's names that this cluster still admits. The backup's own cluster has a newer list.
pub async fn carry_over(backup: &Backup, roster: &Roster, target: &Target) -> Result {
    let Some(credentials) = target.credentials()?.filter(|_| backup.origin().cluster != roster.cluster)
    else {
        return Ok(());
    };
    let mut names = &backup.revoked_names(&credentials) - &roster.settings.revoked;
    // Nobody may change their own standing.
    if let Some(own) = names.take(&credentials.certificate().identity.name) {
        note(format!(
            "Warning: the backup's cluster had revoked `{own}`, which is you. Have another admin revoke that name."
        ));
    }
    if names.is_empty() {
        return Ok(());
    }
    let listed = list(&names);
    for name in names {
        set::change(target, Setting::Revoke(name)).await.map_err(|failure| {
            failure.and(&format!(
                "The backup's cluster had revoked {listed}, so no record is restored until this one has. Have an admin who \
                 reaches the machines run `rightlink cert revoke` for each, and run this command again."
            ))
        })?;
    }
    note(format!("Revoked {listed}, as the backup's cluster had. `rightlink cert reinstate` undoes that."));
    // A proxy may go by its last list for so long.
    tokio::time::sleep(REVOCATIONS_MAX_AGE).await;
    Ok(())
}
