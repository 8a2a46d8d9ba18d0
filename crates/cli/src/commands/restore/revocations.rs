//! Revoking what the backup's cluster had revoked, before any of its records can be read here.

use rightlink_protocol::admin::Setting;
use rightlink_protocol::proxy::REVOCATIONS_MAX_AGE;
use rightlink_protocol::roster::Roster;

use super::changes::Changes;
use crate::archive::revocations::Revoked;
use crate::archive::view::Backup;
use crate::commands::set;
use crate::failure::Result;
use crate::output::{list, note};
use crate::target::Target;

/// Revokes the backup's names that this cluster still admits. The backup's own cluster has a newer list.
pub async fn carry_over(backup: &Backup, roster: &Roster, target: &Target, changes: &Changes) -> Result {
    let Some(credentials) = target.credentials()?.filter(|_| backup.origin().cluster != roster.cluster)
    else {
        return Ok(());
    };
    let Revoked { names: all, of_other_authority, is_known } = backup.revoked(&credentials)?;
    if !is_known {
        note(
            "Warning: the backup has no list of revoked names, since its cluster had no TLS or an earlier release has made or pruned \
             it. If that cluster had this one's authority, revoke its names here too.",
        );
    }
    let others = &(&of_other_authority - &all) - &roster.settings.revoked;
    if !others.is_empty() {
        note(format!(
            "Warning: the backup's cluster had revoked {} under another authority's key, so that is not done here. If the names are \
             the same people's, run `rightlink cert revoke` for each.",
            list(&others)
        ));
    }
    let mut names = &all - &roster.settings.revoked;
    // Nobody may change their own standing.
    if let Some(own) = names.take(&credentials.certificate().identity.name) {
        note(format!(
            "Warning: the backup's cluster had revoked `{own}`, which is you. Have another admin revoke that name."
        ));
    }
    let listed = list(&names);
    for name in &names {
        changes.note_setting(set::change(target, Setting::Revoke(name.clone())).await).map_err(|failure| {
            failure.and(&format!(
                "The backup's cluster had revoked {listed}, so no record is restored until this one has. Have an admin who \
                 reaches the machines run `rightlink cert revoke` for each, and run this command again."
            ))
        })?;
    }
    if !names.is_empty() {
        note(format!(
            "Revoked {listed}, as the backup's cluster had. `rightlink cert reinstate` undoes that."
        ));
    }
    // A proxy may go by its last list for so long, also if another share or an interrupted run has just revoked them.
    if !all.is_empty() {
        tokio::time::sleep(REVOCATIONS_MAX_AGE).await;
    }
    Ok(())
}
