//! Cutting the key space into ranges of about equal size, without knowing what the keys look like.
//!
//! The tree has already done it: a node on level 1 has up to 512 leaves of 32 KiB below it. Its fences come from
//! copies that may be stale. That makes some ranges uneven, but they always tile what they were cut from.

use bytes::Bytes;
use rightlink_client::Client;
use rightlink_tree::{Fact, Fences, Key, Level};

use crate::crew::Crew;
use crate::failure::Result;

/// A level at a time from the root down, so that no worker has more than one node's children to walk along.
pub fn divide(mut ranges: Vec<Fences>, crew: &Crew) -> Result<Vec<Fences>> {
    let path = crew.work(&[Key::first()], async |client, key| path_to(key, client, crew).await)?.concat();
    let root = path.iter().map(|fact| fact.level.0).max().unwrap_or(0);
    for level in (1..root).rev().map(Level) {
        ranges = crew.work(&ranges, async |client, range| cut(range, level, client, crew).await)?.concat();
    }
    Ok(ranges)
}

/// At the high key of each node on that level.
async fn cut(range: &Fences, level: Level, client: &Client, crew: &Crew<'_>) -> Result<Vec<Fences>> {
    let (mut pieces, mut rest) = (Vec::new(), range.clone());
    loop {
        let path = path_to(&rest.low, client, crew).await?;
        let node = path.iter().rfind(|fact| fact.level >= level && fact.fences.contains(&rest.low));
        let Some(high) = node.and_then(|fact| fact.fences.high.key()).filter(|high| rest.contains(high))
        else {
            pieces.push(rest);
            return Ok(pieces);
        };
        pieces.push(Fences::new(&rest.low, Some(high)));
        rest.low = high.clone();
    }
}

async fn path_to(key: &[u8], client: &Client, crew: &Crew<'_>) -> Result<Vec<Fact>> {
    Ok(crew.insist(async || client.locate(Bytes::copy_from_slice(key)).await).await?.path)
}
