//! Asking leaders for the terms that show a backup's [provenance](crate::archive::provenance).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use rightlink_census::Fleet;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::client::feed::Cursor;
use rightlink_tree::GroupId;

use crate::archive::provenance::Terms;

/// Records wait to be stored meanwhile. Without a group's terms, a merge only replaces none of its values.
const PATIENCE: Duration = Duration::from_secs(2);
const MACHINES_AT_ONCE: usize = 64;

/// Returns the terms of the groups that have served `cursor` in another term than the cursor `before` it.
pub async fn ask(cursor: &[u8], before: Option<&[u8]>, fleet: &Fleet) -> Terms {
    let (named, known) = (terms_named(cursor), before.map(terms_named).unwrap_or_default());
    let mut wanted = BTreeSet::from_iter(named.difference(&known).map(|&(group, _)| group));
    let mut terms = Terms::new();
    if wanted.is_empty() {
        return terms;
    }
    let gather = async {
        let Ok(roster) = fleet.any_roster().await else { return };
        let members = BTreeSet::from_iter(wanted.iter().flat_map(|&group| roster.members_of(group)));
        let mut replies = stream::iter(members.into_iter().filter_map(|&member| roster.address_of(member)))
            .map(|address| fleet.ask(address, AdminRequest::Status))
            .buffer_unordered(MACHINES_AT_ONCE);
        while !wanted.is_empty()
            && let Some(reply) = replies.next().await
        {
            let Ok(AdminReply::Status(status)) = reply else { continue };
            let leaders = status.replicas.into_iter().filter(|it| it.serving && wanted.remove(&it.group));
            terms.extend(leaders.filter_map(|leader| Some((leader.group, leader.ending?))));
        }
    };
    _ = tokio::time::timeout(PATIENCE, gather).await;
    terms
}

/// The lower half of a receipt's hash stands for its term.
fn terms_named(cursor: &[u8]) -> BTreeSet<(GroupId, u32)> {
    let cursor = Cursor::decode(cursor);
    cursor.iter().flat_map(Cursor::receipts).map(|receipt| (receipt.group, receipt.hash as u32)).collect()
}
