//! The old site's part in a forced cut-over. Its backup is where it learns of one, and what saves its last writes.

use rightlink_protocol::ClusterId;
use rightlink_protocol::roster::{Role, SiteChange};

use crate::archive::Archive;
use crate::archive::view::Backup;
use crate::failure::Result;
use crate::output::note;
use crate::site::Site;

/// Returns the cluster that has taken over from this one, if this one does not know of that yet.
pub fn successor(root: &Archive, site: &Site) -> Result<Option<ClusterId>> {
    let may_serve = matches!(site.roster.site().role, Role::Primary(_) | Role::Paused { .. });
    if may_serve { root.successor(site.roster.site().generation()) } else { Ok(None) }
}

/// Retires the cluster.
pub async fn give_way(to: ClusterId, site: &mut Site) -> Result {
    site.change(SiteChange::Retire { to }).await.map_err(|failure| {
        failure.and(&format!(
            "Cluster {to} has taken over, and this one could not be told to stop taking writes."
        ))
    })?;
    if matches!(site.roster.site().role, Role::Retired { .. }) {
        note(format!("Cluster {to} has taken over, so this one refuses its clients from now on."));
    }
    Ok(())
}

/// Tells a retired cluster once every share of the backup has its last writes. Only then may it become a standby.
pub async fn note_if_saved(root: &Archive, site: &mut Site) -> Result {
    if !matches!(site.roster.site().role, Role::Retired { is_saved: false, .. }) {
        return Ok(());
    }
    let mut backup = Backup::glance(root)?;
    for chain in &mut backup.0 {
        chain.find_end()?;
        if chain.link(chain.last)?.site.is_none_or(|note| note.closed_in != Some(site.roster.turn())) {
            return Ok(());
        }
    }
    if backup.gaps().is_empty() {
        site.change(SiteChange::Saved).await?;
        note(format!(
            "The backup has every write that this cluster acknowledged. `rightlink standby late-writes {}` prints those that its \
             successor lacks.",
            root.show()
        ));
    }
    Ok(())
}
