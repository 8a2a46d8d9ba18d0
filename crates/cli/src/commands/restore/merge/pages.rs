//! Reading the cluster's side of a merge.

use std::time::{Duration, Instant};

use rightlink_client::{Client, Error, Scan};
use rightlink_protocol::admin::merge::MergePage;
use rightlink_protocol::recovery::{GroupRequest, Listing, RecoveryReply};
use rightlink_tree::{Fences, GroupId, High, Record, Records};

use super::Merge;
use crate::crew::Crew;
use crate::failure::Result;

/// A handoff has ended by then.
const PAUSE: Duration = Duration::from_millis(20);

/// Asks the group that has the first of `keys` what it knows of them. That takes an admin, a machine and format 10.
pub async fn ask_owner(
    keys: &Fences,
    with_records: bool,
    client: &Client,
    crew: &Crew<'_>,
) -> std::result::Result<(MergePage, GroupId), Error> {
    let (listing, deadline) =
        (Listing::ForMerge { keys: keys.clone(), with_records }, Instant::now() + crew.patience());
    let attempt = async || {
        let group = client.locate(keys.low.clone()).await?.route.group;
        Ok((client.ask_group(group, GroupRequest::List(listing.clone())).await?, group))
    };
    loop {
        match crew.retry(attempt).await? {
            (RecoveryReply::ForMerge(page), group) => return Ok((*page, group)),
            _ if Instant::now() < deadline => tokio::time::sleep(PAUSE).await,
            _ => {
                return Err(Error::Refused {
                    kind: None,
                    reason: "the keys keep moving between groups".into(),
                });
            }
        }
    }
}

impl Merge<'_> {
    /// Reads the first of `keys`. It also returns their group, if that knows what a recovery has left of them.
    pub(super) async fn read(&self, keys: &Fences, client: &Client) -> Result<(MergePage, Option<GroupId>)> {
        let (crew, mut keys) = (self.restore.crew, keys.clone());
        if self.plan.asks_groups {
            match ask_owner(&keys, true, client, crew).await.map_err(Crew::failure)? {
                (page @ MergePage { rebuilt: Some(_), .. }, group) => return Ok((page, Some(group))),
                (page, _) => keys = page.keys,
            }
        }
        let page = crew.insist(async || client.scan_page(Scan::of(&keys)).await).await?;
        let mut records = Records::default();
        page.rows.iter().for_each(|(key, value)| _ = records.push(Record::new(key, Some(value))));
        keys.high = page.cursor.map_or(keys.high, |cursor| High::Key(cursor[..].into()));
        Ok((MergePage { records, ..MergePage::empty(keys) }, None))
    }

    pub(super) async fn ask(
        &self,
        group: GroupId,
        request: GroupRequest,
        client: &Client,
    ) -> Result<RecoveryReply> {
        self.restore.crew.insist(async || client.ask_group(group, request.clone()).await).await
    }
}
