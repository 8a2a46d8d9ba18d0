//! Reading the tree's nodes from their homes.

use rightlink_census::Fleet;
use rightlink_check::Page;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_tree::{GroupId, Key, Level};

use crate::failure::{Result, unexpected};

/// All that one machine's replica of a group has on one level.
pub async fn read_level(fleet: &Fleet, address: &str, group: GroupId, level: Level) -> Result<Vec<Page>> {
    let (mut pages, mut cursor) = (Vec::new(), Some(Key::first()));
    while let Some(from) = cursor {
        let request = AdminRequest::Nodes { group, level, from };
        let AdminReply::Nodes { applied, nodes, next } = fleet.ask(address, request).await? else {
            return Err(unexpected(address));
        };
        pages.push(Page { applied, nodes });
        cursor = next;
    }
    Ok(pages)
}
