//! Reading the tree's nodes from their homes.

use rightlink_check::Page;
use rightlink_client::AdminConnection;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_tree::{Fences, GroupId, Level};

use crate::failure::{Result, unexpected};

/// The nodes over these keys that one machine's replica of a group has on one level.
pub async fn read_level(
    connection: &mut AdminConnection,
    group: GroupId,
    level: Level,
    keys: Fences,
) -> Result<Vec<Page>> {
    let (mut pages, mut rest) = (Vec::new(), Some(keys));
    while let Some(keys) = rest {
        let request = AdminRequest::Nodes { group, level, keys: keys.clone() };
        let AdminReply::Nodes { applied, nodes, next } = connection.call(request).await? else {
            return Err(unexpected(connection.address()));
        };
        pages.push(Page { applied, nodes });
        rest = next.map(|low| Fences { low, ..keys });
    }
    Ok(pages)
}
