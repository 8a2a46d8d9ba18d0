//! The settings that a standby takes from its backup: tables, retentions, the parcel index and revoked names.

use std::collections::BTreeSet;

use rightlink_protocol::Retention;
use rightlink_protocol::admin::Setting;
use rightlink_protocol::roster::{Catalogue, Roster};

use crate::archive::chain::Link;
use crate::commands::set::retention::anchored;
use crate::failure::Result;
use crate::target::Target;

/// Returns what gives the cluster the settings of this link. Of the names that it has revoked, only those are reinstated that the
/// `earlier` link has too, since its own admins may have revoked others.
pub async fn to_match(
    link: &Link,
    earlier: impl FnOnce() -> Option<Link>,
    roster: &Roster,
    target: &Target,
) -> Result<(Vec<Setting>, Catalogue)> {
    let (note, mut settings) = (link.site.as_ref().expect("a point has one"), Vec::new());
    let mut tables = link.tables.as_ref().map(|tables| tables.catalogue.clone()).unwrap_or_default();
    let mut retention = note.retention.clone();
    // An anchor ties a retention to the clock of its own cluster.
    for theirs in retention.iter_mut().chain(tables.retentions_mut()) {
        *theirs = match roster.retentions().find(|own| own.keeps_same(theirs)) {
            Some(own) => own.clone(),
            None => {
                let (own, ..) =
                    anchored(target, (theirs.span, theirs.span_text()), theirs.depots.clone()).await?;
                Retention { anchor: own.anchor, ..theirs.clone() }
            }
        };
    }
    settings.extend((retention != roster.settings.retention).then_some(Setting::Retention(retention)));
    settings.extend(
        (note.has_index != roster.parcel_index().is_on()).then_some(Setting::ParcelIndex(note.has_index)),
    );
    if let Some(credentials) = target.credentials()?
        && let Some(revoked) = link.revocations.names_under(&credentials)
    {
        let surplus = &roster.settings.revoked - revoked;
        let earlier = (!surplus.is_empty()).then(earlier).flatten();
        let lifted = earlier.as_ref().and_then(|link| link.revocations.names_under(&credentials));
        settings.extend(
            lifted.map_or_else(BTreeSet::new, |names| names & &surplus).into_iter().map(Setting::Reinstate),
        );
        settings.extend((revoked - &roster.settings.revoked).into_iter().map(Setting::Revoke));
    }
    Ok((settings, tables))
}
